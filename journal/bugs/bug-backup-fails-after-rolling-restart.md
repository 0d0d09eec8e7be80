# A backup had to start again after a rolling restart

A documented limit, examined by a model.

**Cause.** A pin lived only in the memory of the replicas, so each restart or move released its snapshot there.

**Fix.** The catalog also records the pins of clients, up to 64 for each dataset, and every replica retains their snapshots. A pin
that a replica refuses because it blocks a purge leaves the catalog.

**Cost.** One catalog command for each creation, renewal and release. Without a quorum, each waits for the RPC timeout and then
succeeds as before.

**Test.** `a_pin_survives_a_rolling_restart_and_the_moves_of_its_partitions` in `crates/cluster/tests/data_plane/purges/pins.rs`.
