# A `string` column made a load refuse `1.125`

**Found by** an independent model test of the fixes to the input. The sizes `38,40` in one file made the decimals of another ambiguous.

The cause, the fix and the test are those of [the hidden separator](bug-string-column-hides-opposite-separator.md).
