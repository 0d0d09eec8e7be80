# A load through a cut-off node dropped the values of its directories

**Found by** an independent model test of the clients and connectors. `country=de/` was stored as null.

**Cause.** The load parsed with a stale schema, and a dataset ignores the directories that it lacks.

**Fix.** That of [the consumer](bug-kafka-cut-off-node-dead-letters-valid-events.md).

**Test.** The script.
