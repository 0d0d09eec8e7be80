# A padded table key lost its other reading

**Found by** an independent model test of recent input fixes.
The value `120.0` missed the CSV key `120 ` in a table with `_key_was_float`.

**Cause.** The key kept its space, and a converted value is looked up only among the stored keys.

**Fix.** The key is [stored without its spaces](bug-padded-keys-escape-conflict-check.md).

**Test.** `padded_key_loses_other_reading`.
