# A load under a new key lost or doubled its rows after a load without the key

**Found by** an independent model test of the core.

**How it showed.** A backfill that was matched by a new key was prepared before an earlier replacement was applied, as on any replica that catches up. Of its 1,000 rows the dataset then had 0 or 2,000, and replicas differed.

**Cause.** A prepared load follows later commits incrementally, and looked for its combined rows by the identities of the other load. It also ignored a row that turned out to be combined twice.

**Fix.** In both cases it combines its rows again from the newest snapshot.

**Cost.** That repeats a part of the preparation, once for each declaration of a key.

**Test.** `test_keyed_load_after_replacement.py`.
