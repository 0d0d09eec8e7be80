# The next `ingest FILE` was refused after a restore or an upgrade

**Found by** an independent test of recent fixes. No release had it.

**How it showed.** Daily files had an `event_id` in every row and a sometimes-null key. The next one got `ambiguous_identity`.

**Cause.** A backup did not record that a series of files was running. Release 0.5.0 recorded such files as a feed, with which a file is compared.

**Fix.** A backup records the series.

**Open.** After an upgrade, files within 48 hours of the last one of 0.5.0 are still refused, unless `append` is declared.

**Test.** `identity/test_next_file_refused_after_move.py`.
