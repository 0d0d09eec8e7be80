# A slow replica applied a load under a key that was declared after it

**Found by** an independent model test of the core.

**How it showed.** A load corrected `auction_id` by `event_id`, and `auction_id` then became the key. A replica that was paused during its preparation added the corrected rows instead of replacing the stored ones: 200,000 events counted as 266,864.

**Cause.** The preparation took the load's status from an old catalog state and the key from the current one. A load that seemed sealed got the newest rules.

**Fix.** The status, the schema and the rules come from one state.

**Cost.** None.

**Test.** `test_key_after_slow_load.py`.
