# A fractional epoch and RFC 3339 text of one instant were two events

**Found by** an independent model test of the input formats. A feed sent `1793527200.1234567`, the nightly file had
`2026-11-01T10:00:00.1234567Z`, and each event whose seventh digit was 5 or more counted twice, even with an id.

**Cause.** A fractional epoch is rounded to microseconds, and every other form is truncated.

**Rejected.** One rule for all forms. Python's `datetime.fromtimestamp` rounds, and a computed float such as `….1229999` means `….123`.
So truncating floats would double a feed whose nightly file has rounded microseconds, and no lookup would notice, since that file has no
second reading. Rounding nanoseconds would do the same beside a file that has truncated them.

**Fix.** Both readings stay, so no earlier file or feed changes. A time whose rounding and truncation differ has the other microsecond
as its second reading (`OldValue::ShiftedTimestamp`), in text, epoch numbers and Arrow nanoseconds. The reload check refuses the duplicate.

**Cost.** Half of the rows with real nanoseconds are looked up, even with ids, so their live batches fail while a partition of their users is
unavailable. A file in the other form than its feed needs `--replace-from`. Of two equal rows without ids in adjacent microseconds and different
commits, the second can be refused.

**Tests.** `fractional_epoch_doubles_across_formats`; `an_instant_between_two_microseconds_is_found_in_every_form` in `crates/formats`.
