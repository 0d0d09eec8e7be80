# A second S3 load doubled events

**Found by** an independent model test. Once a property was declared, loading the same objects again gave 100 events
for 50 rows.

**Cause.** A node checked only datasets of release 0.2.0, although a new type changes readings in any.

**Fix.** It checks every dataset. See [the reload check](bug-known-13-reload-sample-misses-old-rows.md).

**Cost.** That of the reload check.

**Test.** `every_path_finds_one_old_row_and_a_replacement_corrects_it`, which runs the same check of a node over HTTP.
