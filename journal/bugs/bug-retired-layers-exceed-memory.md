# Loads beside a dead node filled the survivors' memory

**Found by** an independent test of the limits.

**How it showed.** With one node down, a feed and a small load every 7 s took the others to 650 MB under a limit of 400 MB.

**Cause.** A merge after a load retires its inputs until no snapshot reads them, which takes five times longer while a node is down. Cached layers
stayed in memory meanwhile, and the limit on cached layers counted only those of one merge.

**Fix.** A cached layer that is retired is replaced by its files, as it would be by a restart. The limit counts all cached layers of a store.

**Cost.** A query of a snapshot from before the load reads more, smaller files.

**Tests.** `resources/test_dead_node_grows_memory.py`, and `a_retired_cached_layer_leaves_memory_and_its_snapshots_stay_readable`.
