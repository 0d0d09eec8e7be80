# From 33 nodes, a load could not commit while two other zones could not reach each other

**Found by** a tester, on 48 and 66 local nodes.

**How it showed.** The commit got 503 for as long as the fault lasted, on a node that reached all others.

**Cause.** The caller accepted the failed calls of its relays as those of the targets, and always chose the same relays, in any zone.

**Fix.** A node chooses relays in its own zone. Repeating a relay's failed calls was rejected: the wait for a paused target would double, and the caller would then abandon the relay's whole subtree. A single relay that is cut off can still fail
requests until it is declared down.

**Test.** `test_load_commits_while_two_zones_cannot_reach_each_other`.
