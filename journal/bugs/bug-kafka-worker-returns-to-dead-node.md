# A worker tried a paused node before every batch

Found by an independent model test of connectors.

**How it showed.** With one of three nodes paused, 100,000 messages took 35 s.

**Cause.** Each batch made a new client, which forgot the previous failover.

**Fix.** Each worker keeps one client, also across restarts after a conflict. The same script then took 8.9 s, in a debug
build on a shared machine.

**Cost.** A worker does not move back to a node that has recovered.

**Test.** `a_worker_does_not_return_to_a_failed_node` in `crates/userseq/tests/commands/consume/faults.rs`.
