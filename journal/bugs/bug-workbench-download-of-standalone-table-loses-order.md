# A download of a standalone table has no order, and loses null rows on upload

Found by a tester. A file of 12 rows came back shuffled, and without `_row_number` its order cannot be restored. A row of only nulls is written as `,`, which a put skips: 2 rows became 1.

**Cause.** An export follows the partitions, and `omit_metadata` removes the row number, which was the only order and the only field of a null row.

**Fix.** Open. An export without `omit_metadata` has the row numbers, and reads back whole.

**Test.** `crates/workbench/tests/test_uploads.py`.
