# A download of a standalone table has no order, and loses null rows on upload

Found by a tester. A file of 12 rows came back shuffled, and without `_row_number` its order cannot be restored. A row of only nulls is written as `,`, which a put skips: 2 rows became 1.

**Cause.** An export follows the partitions, and `omit_metadata` removed the row number, which was the only order and the only field of a null row.

**Fix.** That option, which no release had, is removed. A download reads back whole, and sorting it by `_row_number` gives the order of the file. It still is not
in that order, which would need a sort of the whole table; that test is expected to fail.

**Cost.** A download has the columns `_row_number` and `_is_date:NAME`, as any export has. Two tests that expected none now expect them.

**Test.** `crates/workbench/tests/test_uploads.py`.
