# A load that expired left the empty dataset that it had created

**Found by** a model's reading of the catalog, and then reproduced on the catalog's state; the timeout of an hour has no option.

**Cause.** Unlike `AbortLoad`, `ExpireLoads` did not drop a provisional dataset, so the load's types and event order stayed.

**Fix.** The leader proposes the new command `AbortIdleLoads`. A drop takes a sequence, so `ExpireLoads` keeps its meaning for old Raft logs.

**Test.** `an_idle_load_is_aborted_with_the_dataset_that_it_created`, which applies both commands.
