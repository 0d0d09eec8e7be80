# An escaped file without nulls is read as quoted

**Found by** a tester.

**How it showed.** A file in PostgreSQL's text format had the value `"shoes, red"`, with its quotes, and `\n` in another. It loaded without the quotes and with a literal backslash. A value `""` became null. 0.5.0 has it too.

**Cause.** `choose_unquoted` takes a quoted field that is empty or has a comma for proof of quoting, before it considers that `\n` and `\t` may be escapes.

**Fix.** The rule for `\N` holds for every escape: if each backslash starts a valid one, only a quoted timestamp, or a quoted value with a tab or a line end, proves the quoting. No file gets another reading; some get the error that asks for `--quoting`.

**Cost.** A quoted file whose only backslashes are like those of `C:\temp`, or of `\n` in JSON, needs `--quoting standard`. The same file without quotes needed the option before.

**Test.** `input/test_escaped_tsv_with_quoted_phrase.py`.
