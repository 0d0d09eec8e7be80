# The next `ingest FILE` was refused after a restore or an upgrade

**Found by** an independent test of recent fixes. No release had it.

**How it showed.** Daily files had an `event_id` in every row and a sometimes-null key. The next one got `ambiguous_identity`.

**Cause.** A backup did not record that a series of files was running. Release 0.5.0 recorded such files as a feed, with which a file is compared.

**Fix.** [A file](../ingested-files.md) is compared with earlier files by its ids, or else row by row, so no series needs a record. If each of its rows has an id or a key, it is not refused for
the hours of such live rows before the upgrade.

**Test.** `identity/test_next_file_refused_after_move.py`.
