# One seeded mix of writes stores an event twice

**Found by** the test of true events, in one of the seeds 0 to 99. It repeated in four of four runs.

**How it shows.** The dataset has a key and `append`. After a replacement, a second read of a topic and a reloaded export, a refused load runs beside a batch whose rows have ids, some without the key.
One user, time and type then has five events instead of four.

**Open.** The cause is unknown, and the expected count has not been checked against `docs/identity.md`. It was not run on 0.5.0.

**Test.** Seed 94 of `test_true_events.py`, an expected failure.
