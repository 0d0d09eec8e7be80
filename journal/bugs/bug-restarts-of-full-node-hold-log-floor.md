# The restarts of a full node held the log floor and delayed the repair

**Found by** an independent model test of full disks. Six minutes after a node was left with 24 MiB, the log was not truncated and
its partitions were not rebuilt.

**Cause.** A restart needed 16 MiB, and applying the log needs 32 MiB. Each futile restart cleared `down_since`.

**Fix.** The node records the free bytes for lack of which it stopped. While it still lacks them, it restarts twice, which removes unused
files, and then waits 10 minutes, or until it gains 16 MiB. Raising the 16 MiB for all restarts was rejected: a full group needs them to
answer queries again. Never restarting was rejected too: only a restart removes the stores of moved partitions and dropped datasets.

**Cost.** Such a node may take 10 minutes instead of 5 to profit from a deletion, unless it is restarted by hand.
A repair that takes over 5 minutes still meets a restart.

**Tests.** `restarts_of_full_node_hold_log_floor` and `a_node_without_space_for_a_larger_copy_stops_and_records_the_required_bytes`.
