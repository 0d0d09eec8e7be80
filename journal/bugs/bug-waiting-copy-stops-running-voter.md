# A copy that never voted stopped the running voter

**Found by** an independent model test of voter generations (5fb327ae), which caused it.

**How it showed.** Beside a dead voter, a copy of another voter's disk ran for three seconds. The original went out of service, and commits
stayed stopped.

**Cause.** `announce_generation` sent the copy's generation before it knew that every voter answers.

**Fix.** It first awaits a complete round of statuses. That costs one more round at a start without a restart record. A voter that dies
between the two rounds still causes the wait.

**Tests.** `waiting_copy_stops_running_voter`, and `copy_that_awaits_a_dead_voter_leaves_the_original_in_service`.
