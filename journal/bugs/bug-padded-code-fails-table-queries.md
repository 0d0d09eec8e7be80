# Padded codes failed the queries of a table

**Found by** an independent model test of recent input fixes.
With the CSV keys ` 7` and ` 07`, queries got 400 once the property became an `integer`.

**Cause.** The keys kept their spaces, so the exception for `07` beside `7` did not apply.

**Fix.** The key is [stored without its spaces](bug-padded-keys-escape-conflict-check.md).

**Test.** `padded_code_fails_table_queries`.
