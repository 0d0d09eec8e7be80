# A directory's value replaced a file's nulls

**Found by** an independent model test of public reports. 173,125 of 299,999 nulls became `de`.

**Cause.** A batch that was null throughout counted as lacking the column.

**Fix.** The file's columns decide: its header, or in NDJSON the keys of all its rows.

**Cost.** An NDJSON file below a partition directory is read twice.

**Test.** `a_column_of_the_file_takes_precedence_even_where_it_is_null`.
