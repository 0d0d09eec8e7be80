# An error document ended an S3 listing

**Found by** an independent model test of the clients and connectors. A load committed 2 of 5 objects.

**Cause.** The S3 library reads any XML body with status 200 as a last page.

**Fix.** A body that is no `ListBucketResult` is a transient failure.

**Test.** The script, and `a_listing_with_another_document_is_a_transient_failure` in `crates/s3/src/transport.rs`.
