# An escaped file without nulls is read as quoted

**Found by** a tester.

**How it showed.** A file in PostgreSQL's text format had the value `"shoes, red"`, with its quotes, and `\n` in another. It loaded without the quotes and with a literal backslash. A value `""` became null. 0.5.0 has it too.

**Cause.** `choose_unquoted` takes a quoted field that is empty or has a comma for proof of quoting, before it considers that `\n` and `\t` may be escapes.

**Fix.** None yet.

**Test.** `input/test_escaped_tsv_with_quoted_phrase.py`.
