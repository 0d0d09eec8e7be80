# complete_until omitted the first commits after an outage

Found by the simulation. It showed in 1 of 300 seeds of a scripted case, once other changes had shifted
the schedules.

**Cause.** A commit records its latest event that is not in the future, and the present was at most a minute after the
watermark. After an outage the watermark is old until the next epoch.

**Fix.** A node that has a reading of another clock uses the corrected time without that bound.

**Test.** `complete_until_counts_the_events_of_the_first_writes_after_a_long_outage` in the simulation, at seed 1.
