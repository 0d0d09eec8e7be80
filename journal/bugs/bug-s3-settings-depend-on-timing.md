# The user ids of an S3 load depend on which object is read first

Found by an independent model test of the connectors. One object has the id `7.0` and another `"7.0"`. A local load refuses them, and a load from S3 stored `7` or `7.0`.

**Cause.** An object was read with the settings of the parts that had finished, which took precedence over its own inference.

**Fix.** An object of a load of several is read only with the stored settings and the survey of all objects. If it contradicts a finished one, the load fails in either order.

**Test.** `checks/regressions/input/test_s3_settings_depend_on_timing.py`.
