# An unanswered upload of a backup was not repeated

Found by an independent model test of connectors.

**How it showed.** A backup failed after one unanswered `PUT` of 2 MB.

**Cause.** object_store counts its retry timeout from the start of the first attempt, and the timeout of that upload was
longer.

**Fix.** The HTTP layer below the library repeats uploads, and counts from their first failure.

**Test.** `the_retry_timeout_of_an_upload_starts_at_its_first_failure` in `crates/s3/src/transport.rs`.
