# Beside a dead voter, a slow link stopped all writes

**Found by** an independent test of recent fixes. No release had it.

**How it showed.** With one of three voters dead and a round trip of 0.62 s between the others, no batch was acknowledged in 45 s.

**Cause.** The leader stopped its heartbeats once answers took two thirds of its lease, although no other leader could do better.

**Fix.** An answer within the lease counts unless the other voters that answer are a majority.

**Test.** `faults/test_slow_link_beside_dead_voter.py`.
