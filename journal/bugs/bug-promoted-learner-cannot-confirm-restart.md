# A process restart beside a dead voter waited after a learner had restarted

**Found by** one seed of the random simulation. Unrelated changes to the schedule hide it, and it is not reproduced on real processes.

**How it showed.** A learner lost power together with the leader, and the next leader promoted it. Later one voter died and the process of
the third restarted. That one waited for the dead voter, although the guarantees let it resume.

**Cause.** A learner ignores the lineages that it hears. `run_voter` started `exchange_lineages` only for a new or resumed log, so a
learner that recovered without its record did not ask again after its promotion, and could not confirm another voter's restart.

**Fix.** A node that begins that recovery as a learner exchanges lineages once it is promoted. The rules for learning and confirming a
lineage are unchanged. It costs one more round of status requests.

**Test.** `a_voter_that_lost_power_as_a_learner_confirms_a_restart_beside_a_dead_voter` in the simulation fails on five of its six seeds
without the fix. The random seed passes with only this fix applied to the build in which it failed, but its schedule then differs.
In an experiment where learners keep every lineage, the seed has its original schedule up to that restart, and passes.
