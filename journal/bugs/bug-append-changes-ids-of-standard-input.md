# The same standard input counted twice after `append` had changed

**Found by** an independent model test of the clients.

**How it showed.** Piping 100 rows, declaring or withdrawing `append`, and piping them again gave 200 events.

**Cause.** The ids included the hash of the first row only with `append`. Without it, every stored row of a stream counted as the new stream's own.

**Fix.** The ids always include that hash, and the replicas tell streams apart by their sources. See [the migration](../generated-event-ids.md#changing-a-stored-function).

**Cost.** Without `append`, the overlap of two streams is found by values and no longer by ids.

**Test.** `test_stdin_resend_after_append.py`, `test_upgraded_ids.py`.
