# Four of five voters wait for the dead one after a power loss

Open. A documented exception to the promise that one lost replica stops nothing.

**How it showed.** If a cluster restarts and one voter does not return, writes fail with `no_quorum` until it starts or an operator overrides the quorum.

**Cause.** A restarted voter asks every other one, since any of them may be collecting a quorum that includes an acknowledgement which it has forgotten.

**Failed attempt.** In 8226c1e3 the four excluded the fifth. A tester lost acknowledged commits with it in two ways, so it was undone before any release.
[Restarted voters](../catalog-voter-recovery.md#continuing-without-a-voter) has both, and what a safe design needs.

**Tests.** `test_cluster_restarts_without_its_leader` is expected to fail. `checks/regressions/faults/test_exclusion_of_silent_voter.py` has the two losses, and passes.
