# One hung disk fills the other nodes' disks

**Found by** an independent model test of the core. Open; no fix has been attempted.

**How it shows.** One follower's `fsync` stops returning under a live feed. The two healthy disks of 165 MiB were full after about
400 s, and every batch then got 429. Release 0.3.0 does the same. With that node killed instead, writes continue.

**Cause.** The node goes on reporting, so it never counts as lost, and `plan_log_floor` waits for its `durable_sequence` without a bound.

**Untested design.** A node whose oldest sync has lasted longer than a timeout leaves service, as it does for a failed one.

**Test.** `hung_disk_fills_other_disks` is expected to fail.
