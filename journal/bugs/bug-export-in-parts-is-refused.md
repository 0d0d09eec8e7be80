# The second part of an export was refused, even with a key or `append`

**Found by** an independent test of the changes to generated ids.

**How it showed.** An export was divided by a property, which separated two ties of one original file. The second load got 409.

**Cause.** The [check of a load against its own source](bug-ingest-and-load-rank-ties-differently.md) ignored every rank, although those of an export are fixed.

**Fix.** Two rows that both have the key must also have the same rank. Without a key, the check needs `--allow-reread`, since the digest refuses every other change of ranks.

**Limit.** With a key, such ties are still refused if one lacks it: the replicas cannot tell them from a file that was given to both `ingest` and `load`, which counted twice. One load of all parts succeeds.

**Test.** `test_export_loaded_in_parts.py`.
