# A repeated batch of 0.3.0 with a leading zero and two decimal separators was refused

**Found by** an independent model test of upgrades. A keyed batch with `01067;19,99;51.05` got 400 after the upgrade, although it was stored.

**Cause.** `list_legacy_readings` accepted the leading zero only with an explicit separator, under which another column is invalid.

**Fix.** `has_legacy_numbers` reads such a code as a number, as 0.3.0 did. That reading only identifies a repeat, and is never stored.

**Tests.** `legacy_batch_with_code_and_two_separators` and `legacy_numbers_are_read_as_by_release_0_3_0`.
