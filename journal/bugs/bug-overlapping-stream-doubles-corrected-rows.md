# An overlapping standard input doubles rows that a load has corrected (open)

**Found by** an independent test of the changes to generated ids.

**How it shows.** A log is streamed, corrected through an export with `_generated_id`, and streamed again from another first row. 100 purchases count as 199.

**Cause.** Since [this fix](bug-append-changes-ids-of-standard-input.md), an id includes the stream's first row. Only values link two streams, and the load has changed them.

**Why it is open.** A fix needs ids that keep the hash of the row apart from that of the stream. The old bug was worse: any change of `append` doubled a repeated input, with no correction or other first row.

**Test.** `test_overlapping_streams.py` (xfail).
