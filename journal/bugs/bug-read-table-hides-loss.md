# Python's `read_table` did not warn of abandoned rows

**Found by** an independent model test of the clients.

**How it showed.** After `abandon-data` it returned the remaining rows silently, where `table export` warns.

**Cause.** The transport returned only the body, and the warning is a header.

**Fix.** Every download raises its `Userseq-Warning` headers as warnings.

**Test.** `python_client/test_read_of_incomplete_table.py`.
