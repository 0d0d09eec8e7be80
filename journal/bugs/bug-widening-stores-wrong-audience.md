# A widening during a save dropped members of an audience

Found by an independent model test of the leads of earlier tests. The save succeeded without some users.

**Cause.** All pages used one parsed request, so they [misread widened
values](bug-queued-query-reads-widened-integers.md).

**Fix.** Scans refuse such runs. Each page is read with the current types, and again if they widen meanwhile. Its
tables, its relative times and its set of properties stay those of the start.

**Cost.** The pages in progress are read twice.

**Test.** `an_audience_that_a_widening_overtakes_has_the_same_users` in `crates/cluster/tests/data_plane/snapshots.rs`.
