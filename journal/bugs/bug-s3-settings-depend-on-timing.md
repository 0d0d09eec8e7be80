# The user ids of an S3 load depend on which object is read first (open)

Found by an independent model test of the connectors. One object has the id `7.0` and another `"7.0"`. A local load refuses them, and a load from S3 stores `7` or `7.0`.

**Cause.** An object is read with the settings of the parts that have finished, which take precedence over its own inference.

**Not attempted yet.** The nodes would have to survey all objects before they stage one, as they do for other ambiguous values.

**Test.** `checks/regressions/input/test_s3_settings_depend_on_timing.py`, expected to fail.
