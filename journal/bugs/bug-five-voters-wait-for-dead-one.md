# Four of five voters waited for the dead one after a power loss

A documented exception to the promise that one lost replica stops nothing.

**How it showed.** If a cluster restarted and one voter did not return, writes failed with `no_quorum` until an operator overrode the quorum.

**Cause.** A restarted voter asked every other one, since any of them may be collecting a quorum that includes an acknowledgement which it has forgotten.

**Fix.** The four durably supersede the fifth. [Restarted voters](../catalog-voter-recovery.md#continuing-without-a-voter) has the argument, and the proof that three voters cannot continue.

**Tests.** `crates/catalog/tests/cluster/exclusion.rs`, `acknowledged_commits_survive_restarts_beside_a_silent_voter`, and
`five_voters_restart_without_the_leader_and_with_an_old_disk` in the simulation.
