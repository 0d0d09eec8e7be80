# A queued query read widened integers as millionths

Found by an independent model test of the query path. A property widened from `integer` to `decimal` while a query
waited for admission, and its sums were a million times too large.

**Cause.** The query kept the type that it was parsed with. The replica merged the snapshot's layers with later ones
into a run of decimals, and a scan converts only from a stored integer to a requested decimal.

**Fix.** A scan refuses a run that stores any property in a type that the request's does not hold. The coordinator
parses the query again with the wider types. Such a restart has no delay and is not counted, since types widen only so
often.

Parsing after admission would leave the race to later rounds, hedges and stale coordinators. Narrowing in the scan would
have to reach indexes, dictionaries and derived columns too.

**Cost.** A widening restarts the dataset's running queries. A coordinator that cannot learn the wider type, and finds
no replica without it, answers 503.

**Test.** `a_query_that_a_widening_overtakes_reads_the_same_values` in `crates/cluster/tests/data_plane/snapshots.rs`.
