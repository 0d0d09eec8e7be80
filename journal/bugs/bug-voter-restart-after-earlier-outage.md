# A process restart beside a dead voter waited after an earlier outage

Found by an independent model test of a recorded history. B restarted while A was down, and A returned. Later C died and A's
process restarted: commits stopped until C returned.

**Cause.** Voters keep each other's lineages in memory. A names its own only once it is confirmed, and a voter that resumed
made no further call after that, so B never learned it and could not confirm it.

**Fix.** A resumed voter announces its lineage until every voter has answered, as a new one does.

**Cost.** While a voter is dead, a resumed one repeats a status request every 2 s.

**A restart of the machine must still wait.** Take three voters, where L is dead and V has restarted without its record. In
one history V's disk is current, and the third voter W has every commit. In another, L and V committed an entry that W lacks, and V
was then restored from an earlier copy. V and W hold the same bytes in both. If they continue in the first, they lose an
acknowledged commit in the second, which is within the fault model. Only a commit on all three voters would separate the two, and
then no voter could fail. For five voters, an exclusion of the dead one was [built and undone](../catalog-voter-recovery.md#continuing-without-a-voter).

**Test.** `a_process_restarts_beside_a_dead_voter_after_it_missed_the_restart_of_the_third` in the simulation.
