# A backup or export to S3 failed for a file above 5 GiB

**Found by** an independent model test of leads, by reading. It was not reproduced.

**Cause.** Each file was one `PUT`, which S3 limits to 5 GiB.

**Fix.** A file above 64 MiB is a multipart upload. Each part is retried by itself, and a failed upload is aborted.

**Cost.** A killed command leaves its parts to the bucket's lifecycle rule. If the reply to the completion is lost, the command may fail, and its repetition finishes.

**Test.** `a_large_object_is_uploaded_in_parts`, with two parts, against SeaweedFS.
