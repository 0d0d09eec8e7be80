# A blank file replaced a table

**Found by** an independent model test. An empty UTF-16 file gave a table without rows and columns.

**Cause.** The HTTP endpoint tested the bytes before decoding them, and the command line tested only for zero bytes.

**Fix.** The inference of a table's columns, which both use, refuses inputs that are blank after decoding.

**Cost.** None.

**Test.** `a_blank_file_is_no_table_in_any_encoding`.
