# Two overlapping load-add commands both succeeded

**Found by** an independent model test of the write path.

**How it showed.** Two `load-add` of one part, with different files of as many rows, both exited with 0. One file was dropped.

**Cause.** The command compared its fingerprint with the finished part only when it started.

**Fix.** It compares again after it has finished the part. The server cannot: the attempts of other clients are random, and
their retries must succeed. `load-commit` now also checks `--parts` against a load that is already committed.

**Cost.** One more request for each part.

**Test.** `of_two_concurrent_attempts_with_other_files_only_one_finishes_a_part` in `crates/userseq/tests/commands/load.rs`.
