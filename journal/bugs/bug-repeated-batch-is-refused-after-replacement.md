# The repeat of a committed batch was refused after a replacement

**Found by** an independent model test of the core. A replacement respelled a time in one row of a keyed batch, and the batch's repeat got 400.

**Cause.** The reload check ran before the key was looked up. After a refusal, only body hashes were looked up, which most batches do not record.

**Fix.** A keyed batch that the reload check refuses is looked up by its key and the fingerprint of its events, and gets its first reply.

**Test.** `repeated_batch_is_refused_after_replacement`.
