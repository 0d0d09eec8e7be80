# A sample with `minus` omitted users

Found by an independent model test of a recorded history. "Returned on day 1 and not on day 2" saved 92 of 260 users.

**Cause.** The search skips a set of users whose summed difference is not positive, which is right only if `minus`
counts a subset of `cell`. Nothing checked that.

**Fix.** The difference prunes only for a later step of a funnel. Otherwise `cell` alone prunes, and the difference is
tested for each user.

**Cost.** Such a sample may analyse every user whose `cell` is positive.

**Test.** `a_difference_of_overlapping_counts_has_all_its_users` in `crates/userseq/tests/commands/samples.rs`.
