# A table upload that was cancelled as it began left its load open

**Found by** an independent model test of the workbench. The load stayed until its idle timeout.

**Cause.** The guard that aborts a load needs its id, and the request was dropped while the proposal was in flight.

**Fix.** A task that outlives the request makes the proposal, and returns the guard with the load.

**Test.** `a_request_that_is_cancelled_as_its_load_begins_leaves_no_load` in `crates/cluster/tests/data_plane/tables.rs`.
