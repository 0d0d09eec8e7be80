# EUCLEAN or EBADMSG on a run file took the node out of service

A lead of an independent model test, confirmed by reading the code and not reproduced on a damaged file system.

**Cause.** Only EIO counted as damage. Any other error takes the node out of service, and its restart meets the same file.

**Fix.** Both errors count as damage, so the store is replaced by a copy. A directory that cannot be listed or removed for
the same reason is logged once and left in place.

**Test.** `damage_that_the_file_system_reports_is_corruption_and_a_limit_is_not`.
