# The repeat of a CSV slice leaves replicas with different events, so one snapshot has several answers

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the number of events with the string `NULL` depends on the replicas that answer.

**Cause:** `add_slice` (crates/server/src/http/loads.rs) parses each copy with the current schema, so one address gets two
contents. `Selection::new` (crates/cluster/src/load/staged/selection.rs) takes each node's first copy, and the commit compares
only row counts.

**Open.** No fix has been attempted.

**Test:** `checks/regressions/cluster/repeated_slice_makes_replicas_differ.py`, which is expected to fail.
