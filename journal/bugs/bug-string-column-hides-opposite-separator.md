# One file overrode the separator that another proved

**Found by** an independent model test of the fixes to the input. A version in a `string` column let a file with decimal commas turn
another file's `1.125` into 1125.

**Cause.** The guard against files with opposite separators took each file's proof from all its columns, without the dataset's types,
and ignored a file that proved both.

**Fix.** That guard is gone. If the numeric columns of a load prove both separators, a value is settled only if its own file gives
the same answer as the load (`formats/src/parse/conventions.rs`).

**Cost.** In such a load, a file without that proof needs `--decimal-separator`.

**Test.** `a_string_column_neither_hides_nor_causes_a_conflict_between_files`.
