# `append` that is declared after an upgrade does not apply to old rows of standard input (open)

**Found by** an independent test of the changes to generated ids.

**How it shows.** Identical rows of two streams count once if they lie before the [bound](../generated-event-ids.md#changing-a-stored-function) of a dataset that lacked `append` at its upgrade from 0.5.0.

**Cause.** Those rows keep the ids that 0.5.0 gave them without `append`, which do not depend on the stream.

**Why it is open.** A client cannot tell such a row from a repetition of one that 0.5.0 has stored. [The old bug](bug-append-changes-ids-of-standard-input.md) was worse: it doubled a whole input in any dataset, whereas this drops only rows that equal a stored one in every value.

**Test.** `test_append_after_upgrade.py` (xfail).
