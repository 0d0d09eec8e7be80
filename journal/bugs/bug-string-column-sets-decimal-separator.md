# A string column multiplied another by 1,000

**Found by** an independent model test of public reports. `1.125` was stored as 1125 beside the `string` `"3,7"`.

**Cause.** Every column that looked numeric was evidence of the separator, and overrode the usual reading.

**Fix.** A `string` property is no evidence. A comma in another numeric column makes `1.125` an error, and never 1125,
unless the file has semicolons. The reload check knows both readings of such a number.

**Cost.** Such a file needs `--decimal-separator comma`.

**Test.** `another_column_never_turns_a_fraction_into_thousands`.
