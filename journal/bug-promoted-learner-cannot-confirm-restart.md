# A process restart beside a dead voter waited after a learner had restarted

**Found by** one seed of the random simulation. Unrelated changes to the schedule hide it, and it is not reproduced on real processes.

**How it showed.** A learner lost power together with the leader, and the next leader promoted it. Later one voter died and the process of
the third restarted. That one waited for the dead voter, although the guarantees let it resume.

**Probable cause.** A learner ignores the lineages that it hears. `run_voter` starts `exchange_lineages` only for a new or resumed log, so a
learner that recovered without its record does not ask again after its promotion, and cannot confirm another voter's restart.

**Open.** Starting `exchange_lineages` after that recovery too is untested.
