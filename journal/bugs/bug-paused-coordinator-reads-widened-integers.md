# A paused coordinator read widened integers

Found by an independent model test of recorded histories. It sent its old snapshot and schema to replicas that had
merged past them. The scan now refuses that; see [the shared fix and its
test](bug-queued-query-reads-widened-integers.md).
