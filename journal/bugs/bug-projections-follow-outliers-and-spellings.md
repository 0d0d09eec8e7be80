# One long query turned a projection off, a rename doubled it, and none ever expired

Found by a tester, from reading the code. One reach over 390 days made the next 31 over 30 days cost five times the CPU. After a rename of the
key, `projection_bytes` doubled, also after a restart.

**Causes.** A projection had to fit the largest of its last 32 requests, and background builds covered the earliest. Projections and the node's
dictionaries were keyed by the property's name in the query. Once admitted, a projection left only for a better one.

**Fix.** A request that does not fit leaves no trace. One with over twice the rows per user of seven eighths of the others scans the runs, and changes
no projection. Admitting it would be harmful even with room: its cells would replace the built ones. The names of a stored property give equal fields, and
dictionaries are keyed by dataset and index, so two datasets no longer share one either. A projection is dropped when its score falls below one request, which takes
6,000 scans after a burst of three, and 13,000 after a restart.

**Tests.** `checks/regressions/resources/test_projection_admission.py` and `crates/engine/src/projection/cache_tests.rs`.
