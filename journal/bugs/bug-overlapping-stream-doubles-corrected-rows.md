# An overlapping standard input doubles rows that a load has corrected (open)

**Found by** an independent test of the changes to generated ids.

**How it shows.** A log is streamed, corrected through an export with `_generated_id`, and streamed again from another first row. 100 purchases count as 199.

**Cause.** Since [this fix](bug-append-changes-ids-of-standard-input.md), an id includes the stream's first row. Only values link two streams, and the load has changed them.

**Why it is open.** A fix needs ids that keep the hash of the row apart from that of the stream. Three ways were traced through the code, and none was built:

| Option | Why not |
|---|---|
| The stream's hash in the number | Numbers grow from about no bits to 32 or more in every section with two streams, beside a source of 8 bytes for each row. |
| 37 bits of the source for the row, and 24 for the stream | Large ties are searched by an index of values, which replicas use or not by the size of a step. They would differ, unless a second index is built. A bot with 100,000 ties would lose an event in about one of 14 inputs. |
| No stream in the id without `append` | That is the old bug. |

The old bug was worse: any change of `append` doubled a repeated input, with no correction or other first row.

**Test.** `test_overlapping_streams.py` (xfail).
