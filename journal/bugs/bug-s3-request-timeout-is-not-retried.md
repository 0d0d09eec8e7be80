# S3's `RequestTimeout` failed an upload

**Found by** an independent model test of the clients and connectors. It was a lead from reading the code, and was shown only
against a scripted service.

**Cause.** S3 reports a stalled upload with status 400, which was final.

**Fix.** That code counts as status 408.

**Test.** `status_400_is_retried_only_for_a_request_timeout` in `crates/s3/src/transport.rs`.
