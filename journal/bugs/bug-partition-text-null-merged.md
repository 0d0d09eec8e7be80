# The partition of the text NULL became null

**Found by** an independent model test of public reports. `coupon=NULL` merged with `coupon=__HIVE_DEFAULT_PARTITION__`.

**Cause.** Both were always null.

**Fix.** `NULL` is text if the load has Hive's marker for the same name. Without one it stays null.

**Cost.** None.

**Test.** `the_partition_null_is_text_beside_the_marker_of_hive`.
