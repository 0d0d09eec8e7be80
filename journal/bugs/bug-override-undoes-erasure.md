# An override or a restore brought erased users back

Found by an independent model test. Both commands only warned, even where the cluster knew of the erasure.

**Cause.** The catalog forgot an erasure after a day, or with its dataset, and `restore` did not ask. An override read only the voters' logs, although
a node without a vote may have received more commits than the surviving voter.

| option for a restore | outcome |
|---|---|
| Keep the erased ids, or their hashes, and filter the backup | Rejected. A hash of an id still identifies the user, so no purge would be complete, and every node would hold the list for good. |
| Compare the times of the backup and the erasure | Rejected. A command has no wall time, and the watermark trails it, so a backup just after an erasure would be refused. |
| **Keep the sequence of the last erasure under each dataset name, and refuse an earlier snapshot** | Chosen. It takes 16 bytes for each name, of which it stores a hash. `--with-erased-users` keeps such backups usable. |

**Fix.** `restore` checks the name of the backup and of its target, before it writes and again before it commits. A backup now names its cluster. Sequences of two
clusters cannot be compared, so any erasure refuses a backup of another one. A backup of an earlier release was first taken for one of this cluster. A tester restored one
into a new cluster, whose sequences were lower, and an erased user returned. It now counts as one of another cluster.

`override-quorum` first reads the erasures in the newest state of any reachable node, and the survivor [appends them](bug-interrupted-override-forgets-erasures.md) again with their keys. Those that survived change nothing.

**What cannot be known.**

- An erasure that only destroyed or stopped nodes have seen. It is acknowledged once a majority of the voters has it, and the survivor's disk is then the same as if it
  had never been sent. Waiting for every member would make each erasure fail while any node is down. A purge is complete only when every member has the deletion, so no
  override loses it afterwards, unless a voter also has an old disk.
- An erasure in another cluster. A backup is immutable, and a new cluster has no other input.
- An erasure from before the upgrade. Recording those of a replayed log failed the test of replays: voters have checkpoints at different positions, and would disagree.

**Not covered, though it could be known.** An erasure in a copy of the dataset under a third name. One whose reissued sequence, after an override, is below the snapshot of a backup of the
lost history. Both commands therefore keep their warnings.

**Tests.** `checks/regressions/deletion/test_restore_after_erasure.py`, `override_repeats_an_erasure_that_only_a_node_without_a_vote_has_seen`, and for the first limit
`test_override_quorum_warns_of_lost_erasure_that_can_be_repeated`.
