# A failed sync during a node's own restart ended the process

Found by an independent model test of disks and clocks. With half of its syncs failing, a node passed its test write, restarted
itself and exited with status 1.

**Cause.** A start syncs several files, and any error of the start ended the process.

**Fix.** A process that the node itself has started logs an error of its files, and restarts again with the usual backoff. A first
start still exits, so that an operator sees a wrong directory at once.

**Test.** `a_node_whose_own_restart_fails_tries_again` in `crates/userseq/tests/commands/disk_faults.rs`.
