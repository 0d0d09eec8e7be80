# The limit on event types refused stored data

**Found by** an independent model test of the upgrade.

**Symptom.** A backup with 12,000 event types succeeded, and its restore got 413. So did a second load of a file that the
dataset already stored.

**Cause.** The [limit](bug-many-event-types-exhaust-memory.md) applied to restores, and took every type that the catalog had
not recorded for a new one. The catalog lacks the types of earlier releases, and those before a deletion of selected events.

**Fix.** A restore is exempt. The node recognizes it by the prefix `restore-` of its idempotency key, which the commands of
earlier releases send too. Before a node refuses any other write, it asks the replicas whether their runs have the unrecorded
types. If they have all of them, it records them and accepts the write.

**The limit stays at 10,000.** Release 0.3.0 loaded 100,000 events with three properties into one node. After a restart it had
14 MB of anonymous memory with 4 types, and 238 MB with 100,000: 2.3 KB per type, which each block that has the type costs again.
A load of 1,000,000 events took 1.7 s with 4 types, and had not finished after 120 s with 100,000, on a busy machine.

**Cost.** A refusal waits until earlier commits are published, and for one call to each storing node. It is 503 instead of 413
while a partition cannot answer. A restore proposes one more command. It has since got [a higher limit](bug-stored-event-types-exhaust-memory.md) instead of none.

**Test.** `a_restore_may_exceed_the_limit_and_its_events_can_be_written_again`.
