# A file counts twice if `ingest` reads it with other values of the key while its load commits

Found by a tester. Open; 0.5.0 has it too.

**How it shows.** `load FILE` and `ingest FILE` run at once, with `--rename` options that give the key other values. Both succeed, and each row counts twice.
One after the other, the second is refused. So is one of two concurrent loads, and of two concurrent `ingest`s.

**Cause.** `find_reason_for_load` looks for the file only in the committed history. Of a sealed load it compares only the kinds of ids, which are equal.
The replicas have probed that load before the batch, and its commit does not compare files with those of later batches.

**Possible fix.** Send the file as a load if a sealed load has it and a row has only the key.

**Test.** `checks/regressions/identity/test_ingest_beside_load_of_its_file.py`.
