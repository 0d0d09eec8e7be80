# `--rejected-rows` dropped hundreds of valid rows as "1 invalid row"

Found by an independent model test of the connectors. One unclosed quote took 998 rows with it, and a file that was cut within its 101st row loaded. With
`--replace-from`, both deleted the stored day.

**Cause.** Any malformed record could be skipped, whether or not it was one whole row.

**Fix.** A record fails the load if its quotes are in doubt and it has several lines, or if it ends the input without a line end.

**Tests.** `test_stray_quote_rejects_valid_rows.py` and `test_rejected_rows_accept_truncation.py` in `checks/regressions/input`.
