# Partition values depended on the working directory

**Found by** an independent model test of public reports. A file that was loaded again from inside `country=de` counted
twice.

**Cause.** The values came from the path as typed.

**Fix.** They come from the absolute path, without `..`.

**Cost.** A `NAME=VALUE` directory above the working directory now gives a property too.

**Test.** `partition_values_come_from_the_resolved_path`.
