# A purge was complete while a buffered download had the erased bytes

**Found by** an independent model test of [the fix](bug-large-http-1-0-download-is-refused.md) that caused it.

**Cause.** The export, and so its pin, has ended by the time that its file is sent.

**Fix.** The file is encrypted with a random key that stays in memory. So the disk has nothing readable, as with a response that is
buffered in memory, and a slow client delays no purge.

**Test.** `purge_ignores_buffered_download`.
