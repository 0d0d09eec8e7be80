# The repeated commit of a replaced table got 404

**Found by** an independent model test of repeated requests.

**Cause.** `authorize_load` found a load's owner only through its storage dataset, which is dropped with the last snapshot that has it.

**Fix.** The catalog records the owner with the load when it drops the storage. The list of loads had the same mistake.

**Cost.** One optional id per load, in the checkpoint.

**Test.** `cluster/repeated_commit_of_replaced_table_is_not_found`.
