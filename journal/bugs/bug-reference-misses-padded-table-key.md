# `reference` missed padded and escaped table keys

**Found by** an independent model test of recent input fixes.
The cluster matched the CSV keys `fall ` and `"'+red"`, and `reference --table` did not.

**Cause.** The command read lookup keys as user ids, without the type of their property, and so added no marker column.

**Fix.** It passes that type, as `table put` does. The reference engine is unchanged.

**Cost.** An ambiguous key, such as `01/03/2026`, needs an option as in `table put`. A table file that is invalid without options is
read again with the command's `--date-order`, `--decimal-separator` and `--float-labels`.

**Test.** `reference_misses_padded_table_key`.
