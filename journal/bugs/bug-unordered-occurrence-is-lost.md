# A row with `_occurrence` was lost if a higher number arrived first

**Found by** an independent test of the changes to generated ids.

**How it showed.** Standard input had sent one of three identical rows. Batches then sent the numbers 0, 2 and 1, and 2 events remained.

**Cause.** The rule for two streams took all stored rows of the row's own stream for rows with lower numbers.

**Fix.** It leaves out those with a higher number.

**Cost.** 24 bytes for each new tie of a stream while its group is compared. A row that arrives out of order reads the numbers of its higher ties.

**Test.** `test_occurrence_beside_stream.py`.
