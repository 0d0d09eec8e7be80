# A restarted node refused batches for a shortage that had ended

**Found by** an independent model test of [the stored reports of full disks](bug-restarted-node-forgets-full-replica.md), which caused it. A node that
was down while other disks were cleaned up answered 429 for 15 s.

**Cause.** A node withdraws its report once, and a stored report gets a new lifetime at a restart.

**Fix.** Once it is ready, a node asks each node of its stored reports whether it has room. A report of one that does not answer stays.

**Test.** `restarted_node_refuses_batches_for_former_shortage`.
