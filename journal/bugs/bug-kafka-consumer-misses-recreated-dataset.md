# A consumer left idle partitions unread after its dataset was recreated

Found by an independent model test of leads.

**How it showed.** After a drop and a new dataset of the same name, a running consumer stored 5 of 15 messages and printed
nothing.

**Cause.** A commit compares only the offsets that it advances.

**Fix.** Each worker compares all of its offsets every five seconds and at the end, and the workers restart at the stored
ones if they differ.

**Cost.** One linearizable read per worker every five seconds.

**Test.** `an_idle_consumer_notices_that_its_dataset_was_recreated` in `crates/userseq/tests/commands/consume/faults.rs`.
