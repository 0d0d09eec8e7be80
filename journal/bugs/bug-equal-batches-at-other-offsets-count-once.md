# Equal batches at different offsets counted once

**Found by** a tester of the clients.

**How it showed.** Three batches of one equal row, at the offsets 0 to 3 of `Userseq-Offsets`, were acknowledged, and stored as one event.

**Cause.** Generated ids depended on the rows and the idempotency key, and the offsets make a key unnecessary.

**Fix.** Without a key, the source and the `to` of each partition are the batch's key. The rule for a batch with and without its key then matches
it with a copy that release 0.5.0 has stored, so no bound on the time is needed.

**Limit.** That rule [absorbed every later batch](bug-keyless-batch-absorbs-batches-with-offsets.md) with the same rows, and now applies only to a first one. A stream that is read again under another
source counts again; that cannot be told from a second stream.

**Test.** `test_equal_batches_with_offsets.py`.
