# A transient fault in the last request of a multipart upload failed an export

**Found by** an independent model's test of recent fixes.

**How it showed.** 0.5.0 repeated its single PUT after the same faults. Shown on a mock server.

**Cause.** S3 reports an internal error of that request with status 200, and answers its repetition after a lost reply with `NoSuchUpload`.

**Fix.** The first is transient, and after the second the object is uploaded once more.

**Test.** `test_multipart_completion.py`.
