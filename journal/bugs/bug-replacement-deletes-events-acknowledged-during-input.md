# A replacement deleted events that committed while it read its input

**Found by** an independent model test of recorded histories.

**How it showed.** `load - --replace-from` deleted a live event that was acknowledged after the command had started.

**Cause.** The base snapshot is fixed when the load begins, and that came after the input was spooled, fingerprinted and
inferred.

**Fix.** The command and the Python client first begin an empty replacement, which retains the base. The real load takes it over
with `base_load_id` (`InheritReplacement`). If the dataset is created meanwhile, the command fails.

**Not chosen.** A pin is lost when a node restarts, and a store without the base could not apply the commit.

**Cost.** Two or three more requests. Replicas retain the base from the start of the command.

**Test.** `a_replacement_keeps_the_events_that_commit_while_it_reads_its_input` in `crates/userseq/tests/commands/deletion.rs`.
