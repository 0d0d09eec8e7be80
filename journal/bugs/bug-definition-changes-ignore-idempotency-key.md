# Declarations, renames and parse settings ignored `Idempotency-Key`

**Found by** an independent model test of the write history.

**How it showed.** A delayed copy of a request undid a later change. It declared `append` again, so a file that repeated the feed counted twice.

**Cause.** Their handlers proposed their commands without `ApplyOnce`, and the clients sent no key.

**Fix.** All three go through `ApplyOnce`, and the command line and Python send a key. A key and `append` in one request take effect together.

**Cost.** None.

**Test.** `test_repeated_definition_changes.py`, `test_python_parse_settings_key.py`.
