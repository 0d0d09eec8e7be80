# `ingest FILE` ignored Ctrl-C

**Found by** an independent model test of the connectors.

**How it showed.** After SIGINT the command sent the remaining 2 million rows and exited with 0.

**Cause.** The load of its first pass installed signal handlers, on which the second pass did not wait.

**Fix.** A file is [either one load or live batches](../ingested-files.md), and only the load installs handlers.

**Cost.** None.

**Test.** `test_ingest_file_ignores_signals.py`.
