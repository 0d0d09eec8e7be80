# Batches that differed only in `N/A`, `null` or null counted once

**Found by** an independent model test of the clients.

**How it showed.** Three acknowledged batches of one row stored one event.

**Cause.** The hash of a batch ignored five words in every `string` property.

**Fix.** It [ignores them](bug-widening-changes-ids-of-batch.md) only in the properties that have been `unknown`.

**Cost.** None.

**Limit.** In those properties, such batches still count once.

**Test.** `test_null_words_in_batch_identity.py`.
