# A directory's value was refused as a number

**Found by** an independent model test of public reports. `country=de` and `size=1%2C000` were "outside the range of a
decimal".

**Cause.** The value was applied to an empty column of the file, and was typed with separators but read without.

**Fix.** The file's column takes precedence, and a value with separators makes a `string`.

**Cost.** None.

**Test.** `partition_values_come_from_the_resolved_path`.
