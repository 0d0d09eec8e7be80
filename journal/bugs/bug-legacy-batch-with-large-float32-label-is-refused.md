# A repeated batch of 0.3.0 with a large float32 label is refused

Open. **Found by** an independent model test of the repeats of such batches.

**Cause.** The reading that recognises a repeat still refuses a float32 that has lost digits. No fix was tried.

**Test.** `legacy_batch_with_large_float32_label_is_refused` is expected to fail.
