# An S3 load makes a column of whole numbers a `decimal` if another object settles its thousands separator

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the values are right, but the property is a `decimal`, which cannot be changed.

**Cause:** `collect_type_evidence` (crates/formats/src/infer.rs) resolves each object without the survey of the load.

**Open.** No fix has been attempted. The evidence could flag a column whose type depends on an unsettled separator, and `load` could
then collect it again with `load_survey`, which the endpoint already accepts.

**Test:** `checks/regressions/clients/s3_load_infers_decimal_for_integers.py`, which is expected to fail.
