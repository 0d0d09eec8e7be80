# An export of long strings ended the node

**Found by** an independent model test of stress.

**Symptom.** The Parquet export of a table with values of 40 KB panicked with "byte array offset overflow", and the node exited.

**Cause.** A batch had 65,536 rows whatever their size, and the writer copies the strings of a batch into one Arrow array
with 32-bit offsets. Pages were sized by rows too, and could not divide a user.

**Fix.** A page takes about 1/128 of the memory limit, and at most 64 MiB. A batch takes as much once every row has its own
copy of every string and null. A page may end within a user: its position is a hash and an event key, which is valid on
every replica whatever runs that has. A replica encodes only as many pages at a time as fit an eighth of its limit.
A panic in the writer now fails only the download, and the chunks of a query result's file are bounded by their text too.

**Cost.** Under a small limit a block spans several pages, each of which reads it again.

**Test.** `the_batches_of_an_export_follow_the_memory_limit`, and the tests of pages in
`crates/storage/tests/store/large_users.rs`.
