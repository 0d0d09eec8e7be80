# An abandoned table load blocked new properties with its prefix

**Found by** a model's reading of the catalog, and then reproduced: a batch got 400 for a clash with a table that did not exist.

**Cause.** `check_table_prefixes` counted uncommitted tables.

**Fix.** `ExtendDataset` and the commit of a load's properties ignore them, and the commit of a table repeats the check. `PutDataset`
keeps the old rule, so old Raft logs replay alike and never reach the new rejection.

**Cost.** A table's commit gets 409 if such a property was added during its load.

**Test.** `cluster/open_table_load_blocks_property`.
