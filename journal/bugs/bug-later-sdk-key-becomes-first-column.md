# A later `$os` became the first column of a property

**Found by** an independent model test of the source columns. A feed's first batch had `os`, `os` and `$os`. The property recorded `$os`,
so a file with `User ID` and `OS` was refused.

**Cause.** Since [live batches ignore that prefix](bug-kafka-order-decides-punctuated-column.md), `list_new_columns` accepted both names in
one batch, and recorded the alphabetically first.

**Fix.** While a property awaits its first column, the columns of one batch are compared with their prefixes. The consumer then
splits the batch, and the earliest message decides.

**Test.** `later_sdk_key_becomes_first_column`.
