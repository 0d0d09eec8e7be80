# A restore lowered complete_until

**Found by** an independent model test of the operator's tools.

**How it showed.** Once its latest event was erased, a dataset and its restored backup marked different periods as complete.

**Cause.** The manifest's value was only an upper bound on the latest restored timestamp.

**Fix.** The commit also takes it as `min_complete_until`, bounded by the corrected clock.

**Cost.** None measured.

**Test.** `complete_until_follows_the_commits_and_ignores_their_future_events` in
`crates/userseq/tests/commands/completeness.rs`.
