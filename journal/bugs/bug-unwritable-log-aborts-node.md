# A log record that could not be written aborted the node

Found by an independent model test of the operator's tools. A full disk ended all nodes of `cluster start` for good, since their logs are in the data
directory. With a closed pipe, `cluster launch` aborted in place of restarting a node. The tests of full disks had kept their logs elsewhere.

**Cause.** `eprintln!` panics if its write fails, `tracing` reports its own failed write with it, and a panic ends the process.

**Fix.** The executable has its own `eprintln!`, which ignores the error, and the subscriber reports none.

**Cost.** Records, also those of the audit, are lost while the log cannot be written.

**Test.** `checks/regressions/faults/test_unwritable_log.py`.
