# The reload check took `1.1` and `1.10` of two strings for one cell

**Found by** an independent model test of 7a88d59a, of which it was a regression.

**How it showed.** A row with `$version` 1.10 was refused as a duplicate of one with `version` 1.1, although both properties are strings.

**Cause.** `may_be_same_cell` compared the readings of all types.

**Fix.** No type but `unknown` widens to `string`. So two strings are one cell only if they are equal, or the row has that respelling.

**Test.** `equal_numbers_in_two_strings_refuse_load`.
