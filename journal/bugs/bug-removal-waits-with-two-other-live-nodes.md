# `remove-node` of a live node waited without a message while a node was down and only two others ran

**Found by** an independent model test of the fixes of release 0.4.0.

**How it showed.** The command did not return, and the node stayed `draining`, until the dead node returned or was removed.

**Cause.** The leaving node had taken the dead node's vote. `choose_voters` keeps a draining voter while no third node is up, and the
command did not say so.

**Why the removal must wait.** The cluster is to have three members, so the guarantees promise that it survives an empty disk. That takes three
voters, because one of two is no majority. The leaving node's vote has three possible outcomes:

| outcome | consequence |
|---|---|
| A live node takes it | There is none: the other two vote already. |
| It lapses | Two voters remain. If either loses its disk, commits need `override-quorum`, even after the dead node has returned. |
| The dead node takes it | It gets a new Raft log, which only the boot that was made a learner may create, so that an emptied disk cannot vote twice. A node that is down cannot, which leaves the same two voters. |

**Failed attempt.** a7a00a8 let the vote lapse after 20 s, which contradicts the guarantees. It was undone.

**Fix.** Once the other members have been down for 10 s, the command fails with 409 and names them. The node keeps draining, and is removed
unaided when they return or a new node joins. An operator who wants a cluster of two removes the dead node.

**Tests.** `a_removal_that_would_leave_two_voters_names_the_node_that_it_waits_for` in `crates/cluster/tests/data_plane/membership.rs`, and
`removal_waits_with_two_other_live_nodes`. That script demanded the unsafe success. It now demands three voters, the message, and the
completion of the removal after the dead node's return.
