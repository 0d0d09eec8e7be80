# One short row changed the quoting of all others

Found by an independent model test of the connectors, with `--rejected-rows` and files of Spark and ClickHouse. `a,b\c` was stored with two backslashes.

**Cause.** Detection took any malformed row as proof of standard quoting.

**Fix.** The quoting under which fewer rows are malformed wins, and a tie is an error that asks for `--quoting`. A short line of a tab-separated file counts only if a field starts or ends with a quote.

**Cost.** A file that has `\"` is scanned to its end under both.

**Test.** `checks/regressions/input/test_rejected_row_changes_quoting.py`.
