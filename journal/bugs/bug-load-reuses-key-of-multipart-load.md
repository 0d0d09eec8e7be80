# A load adopted the commit of a multi-part load with its key

**Found by** an independent model test of the write path.

**How it showed.** `load --idempotency-key KEY` exited with 0 and stored nothing if `load-begin` had used KEY.

**Cause.** `BeginLoad` looks a key up by its name, and sees a conflict only if both keys have a fingerprint. It does not compare
datasets either.

**Fix.** The proposer compares the whole key and the dataset of the returned load with those of the request, and answers 409.
That covers every client. It also refuses the keys without a fingerprint that 0.2.0 stored for loads, which matched any input.

**Not chosen.** A stricter `conflicts_with` would change what old Raft entries do, and would discard the open multi-part load. A
reuse still goes unnoticed once in 2^32, and a live batch still matches a key that 0.2.0 stored, for an hour after that upgrade:
its content was never recorded.

**Cost.** One linearizable read to begin a load. A load that was begun with a fingerprint must be repeated with it, or found
with `?resume=true`.

**Test.** `a_key_returns_only_the_load_of_the_same_request` in `crates/cluster/tests/data_plane/loads.rs`.
