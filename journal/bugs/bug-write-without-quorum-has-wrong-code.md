# A write without a quorum failed with `partition_unavailable`

Seen in an independent model test, with two of three nodes dead. The documented code is `no_quorum`.

**Cause.** A batch is stored before its commit is proposed, so the lack of holders was noticed first.

**Fix.** After that error the entry node reads from the catalog, and reports `no_quorum` if that fails too. The error comes up to 3 s later.

**Test.** `a_batch_fails_with_no_quorum_while_two_of_three_nodes_are_dead`.
