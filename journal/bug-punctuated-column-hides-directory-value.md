# Punctuated column hides directory value

**Found by** an independent model test of input. Open.

**How it shows:** `userId` and `$os` below `os=ios/`: the directory's value is dropped.

**Cause:** `add_partition_candidates` compares snake-case names.

**Test.** `punctuated_column_hides_directory_value` is expected to fail.
