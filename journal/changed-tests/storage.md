- storage identity_precision.rs (4 tests) -> migrated_ids.rs (same 4 outcomes for replayed old logs, plus equal ids on a compacting replica): precision now applies only to old slices.
- storage identity_precision::the_scan_covers_exactly_... -> none: the range scan is removed.
- storage model.rs: identity by values -> by generated id, rank and declared key (histories also declare a key midway).
- storage large_users::loads_bound_...: a repeated id-less row was kept twice -> a repeated generated id counts once; the old numbering is still checked by loads_divide_the_copies_*.
- storage compatibility: "rewritten as format 3" -> "no run of format 1 or 2 is left", plus equal exported ids after compaction; the unsupported version is 6. expected.txt of formats 1-4 is unchanged.
- testkit random events: rows without an id draw a generated id (one more random draw per such row, so seeds give other data); edge_cases drops a column from a third of commits.
- testkit history exports: ids that the cluster assigned to rows sent without one are not compared (was: occurrence numbers); sent generated ids are compared exactly.
- checker under an earlier release: id-less rows are no longer repeated across commits (the reference no longer merges equal values); they still repeat within a commit.
