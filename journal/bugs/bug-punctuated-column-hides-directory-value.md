# A punctuated column hid a directory's value

**Found by** an independent model test of input.

**How it showed.** With `userId` and `$os` below `os=ios/`, the directory's value was dropped.

**Cause.** `add_partition_candidates` compared snake-case names.

**Fix.** It compares spellings, and the check for two columns of one file that snake case would merge now covers its directories: the
load asks for `--rename`. If the dataset already has `os`, the [check of source columns](bug-snake-case-merges-columns-of-two-loads.md) does.

**Tests.** `a_punctuated_column_does_not_hide_the_value_of_a_directory` in `crates/formats`, and `punctuated_column_hides_directory_value`.
