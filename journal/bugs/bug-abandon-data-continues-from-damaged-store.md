# `abandon-data` continued from a former replica's damaged store

**Found by** an independent model test of [the stores of former replicas](bug-returning-member-deletes-last-copy.md).

**How it showed.** With one changed byte in a run, the command succeeded, queries got 503, and the node gained 20 directories per second.

**Cause.** The store was recorded as the source without a check of its runs, and the replica derived a new store from it after each failure.

**Fix.** Before it removes a node, the command has every released store scrubbed. If the best one is damaged, it refuses and names the directory.

**Cost.** The command reads those stores once. If that takes over two minutes, it fails, and a repetition skips the verified ones.

**Limit.** Damage that arises after that scrub is not found before the node restarts.

**Test.** `abandon_data_continues_from_damaged_store`.
