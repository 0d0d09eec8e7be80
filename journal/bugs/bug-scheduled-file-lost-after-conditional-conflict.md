# A scheduled file was missing after S3's 409

Found by an independent model test of the clients. The run counted as a success.

**Cause.** `object_store` reports `ConditionalRequestConflict`, for which nothing was stored, as an object that exists. Its own retries, which handle it, are off.

**Fix.** That response is transient.

**Test.** `checks/regressions/operations/test_schedule_conditional_conflict.py`.
