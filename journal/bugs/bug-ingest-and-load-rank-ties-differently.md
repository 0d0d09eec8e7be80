# `ingest FILE` and `load` of one file doubled a row

**Found by** an independent model test of the engine.

**How it showed.** With a key and `append`, a row without the key that followed a tie with it counted twice.

**Cause.** `ingest` removes the keyed rows before its load, so the other row had rank 0 there and rank 1 under `load`. `append` waived the overlap.

**Fix.** A load never adds a row beside a remaining tie of its own file or generated id, even with `append`. A first version did so for every source, and refused the partial exports of a feed that the simulation loads. Both ranks are stored, so neither can change.

A file is now [one load](../ingested-files.md) under both commands, so the ranks agree.

**Cost.** Such a file is refused if 0.5.0 has ingested it. The replicas read the sources of the ties that a load does not replace.

**Test.** `test_ingested_file_ranks.py`.
