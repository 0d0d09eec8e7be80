# An empty parent column was refused

**Found by** an independent model test of public reports. An empty `geo` beside `geo.city` was an unknown column, also
in an export.

**Cause.** Inference dropped the column, but only NDJSON tolerated it.

**Fix.** Every format skips it while it is null.

**Cost.** None.

**Test.** `an_empty_column_may_be_the_parent_of_others`.
