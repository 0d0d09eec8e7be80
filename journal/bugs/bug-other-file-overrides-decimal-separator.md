# Another file changed a file's decimal separator

Found by an independent model test of the fixes to the input. Beside a file with decimal commas, `1.125` in a file that
proves points was stored as 1125. Joining the evidence of a load's files had introduced this.

**Cause.** A column's proof won although it came from a file of another locale.

**Fix.** If two files prove opposite separators, an ambiguous number is an error that names `--decimal-separator`.

**Cost.** Such files need separate loads if they have an ambiguous number.

**Test.** `files_that_prove_opposite_separators_settle_no_value` in `crates/formats/tests/formats/readings.rs`.
