# `append` that is declared after an upgrade does not apply to old rows of standard input (open)

**Found by** an independent test of the changes to generated ids.

**How it shows.** Identical rows of two streams count once if they lie in an hour that had events when the dataset, without `append`, was [upgraded](../generated-event-ids.md#changing-a-stored-function) from 0.5.0.
At first that held for all times up to the last such hour, so one event with a wrong clock disabled `append` for years. The scheme now records the hours.

**Cause.** Those rows keep the ids that 0.5.0 gave them without `append`, which do not depend on the stream.

**Why it is open.** The rows cannot decide it. Suppose that 0.5.0 has stored a row from a stream, without the stream's first row. If that row arrives after `append` is declared, the same stream again must add
nothing and another stream must add it, yet the stored data and the input can be equal in both cases. Only rows that 0.5.0 has not stored could be told apart, by a comparison on the replicas. [The old bug](bug-append-changes-ids-of-standard-input.md) was worse: it doubled a whole input in any dataset, whereas this drops only rows that equal a stored one in every value.

**Test.** `test_append_after_upgrade.py` (xfail).
