# A copy of a former sole voter mixed two histories

Found by an independent model test of disks and clocks. A directory that was copied while its node was the only voter started
while the two later nodes were down. It acknowledged writes, and after their return every node lacked parts of both histories.

**Cause.** A sole voter started even if no node of its join list answered. It then reissued the terms and indexes of the real
cluster under the same voter id, so Raft took the two logs for one.

**Fix.**
- A sole voter without a matching restart record waits for its learners and for most of its join list.
- If it has no list, it gives a running leader 3 s to call it. Raft's messages and status requests carry the sender's membership.
- Before it runs alone it saves the position of its membership. Only it can append the next one, so news of a newer one
  proves that it has diverged. It then stops, keeps its files and refuses to start until its directory is emptied.

**Failed attempt.** Awaiting the whole join list kept a cluster that had shrunk to one node down after a power loss, in 18
of the simulation's random seeds and two scripted tests. The voter now replays its log first, and does not await nodes that it removed.

**Rejected on paper.** A new voter id for each such start, as after an override: the copy's membership could then be newer than
the cluster's, which would adopt it.

This fix trusted a matching restart record; see
[the directory of a moved sole voter](bug-moved-sole-voter-resumes-on-former-machine.md).

**Limit.** A copy with no list, or only removed nodes on it, that no node calls has the same inputs as a real cluster of one
after a power loss. It must start, and what it acknowledges stays in its directory.

**Cost.** After a restart of its machine, a cluster of one starts 3 s later, and waits if its join list names absent nodes.
Each Raft message carries the membership. The check is conservative: a copy also stops if its node had restarted without a
restart record before it was copied.

**Tests.** The three tests of a sole voter's copy and join list in `crates/catalog/tests/cluster/recovery.rs`, and
`a_copy_of_a_former_sole_voter_waits_for_its_join_list` in the simulation.
