# An S3 load makes a column of whole numbers a `decimal` if another object settles its thousands separator

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the values were right, but the property was a `decimal`, which cannot be changed.

**Cause:** `collect_type_evidence` (crates/formats/src/infer.rs) resolved each object without the survey of the load.

**Fix:** inference follows the protocol of loading. A node answers 409 for an object with a column that has `1.234` and no proof of its
own, and `load` repeats the request with the joined survey.

**Cost:** such a load into a new dataset downloads every object once more, and the unsettled ones twice more.

**Test:** `checks/regressions/clients/s3_load_infers_decimal_for_integers.py`, and `separate_readers_infer_the_types_of_one_load`.
