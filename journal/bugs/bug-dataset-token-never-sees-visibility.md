# A token with `--dataset` never saw its commit become visible

Found by an independent model test of tables and access.

**How it showed.** Every write command waited 10 s, warned falsely, and left about 350 refusals in the audit log.

**Cause.** The commands poll `GET /v1/cluster/snapshot`, which refused such a token.

**Fix.** Every valid token may read that endpoint. Query answers already show the snapshot and its lag.

**Test.** `a_dataset_token_can_poll_the_snapshot` in `crates/server/tests/http/security.rs`.
