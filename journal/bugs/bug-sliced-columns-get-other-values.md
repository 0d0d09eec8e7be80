# Python stored other rows' values for a run-end-encoded column

**Found by** an independent model test of the clients.

**How it showed.** 43,123 of 149,987 rows of a table with several chunks had the values of the column's start. A struct with a member that is always null raised `ArrowInvalid`.

**Cause.** The client cast the whole table to remove view types, and pyarrow's cast ignores the offset of those types, even to their own type.

**Fix.** Only columns with a view type are cast. One that also contains such a type is first copied, which removes its offset.

**What the first fix got wrong.** It copied every column with a view type. That changed unused bytes, on which the ids of 0.5.0 depend, and a tester's Polars frame doubled after the upgrade.

**Test.** `python_client/test_sliced_columns.py`.
