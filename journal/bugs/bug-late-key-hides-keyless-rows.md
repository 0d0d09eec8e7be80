# A key that was declared late misclassified earlier rows

**Found by** two independent model tests, of the clients and of the write history.

**How it showed.** After `dataset put --key`, a new feed doubled a loaded purchase that had no value for the key, with no refusal and no warning. Conversely, a slice that was in flight during the declaration made a valid load or feed get 409.

**Cause.** The declaration counted every recorded row as one with the key, and did not reach the history of a slice that arrived after it.

**Fix.** The scan that checks a key also returns the hours of the rows whose key is null, and only the others are reclassified. The replicas do the same for a load whose history was computed without the key. A live batch that was read without it is void, and its node reads it again.

**Cost.** The declaration reads the key's columns a second time, and so does such a load.

**Test.** `test_key_declared_after_load.py`, `test_key_declared_during_upload.py`.
