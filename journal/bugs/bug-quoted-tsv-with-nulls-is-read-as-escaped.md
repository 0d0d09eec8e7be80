# A quoted TSV file with `\N` was read as `escaped`

**Found by** a tester.

**How it showed.** With a value of several lines in its first or last column, it was refused, or stored wrong values under `--rejected-rows`. No release has that case. Without such a value, its quotes became part of its values.

**Cause.** [The previous fix](bug-one-quote-changes-quoting-of-tsv.md) wanted both quotes in lines with a wrong number of fields, but one line of such a value has the right number. And `\N` alone counted as proof of escapes.

**Fix.** An opening quote is matched with its closing one, and either may be in the irregular line. If only `\N` speaks for escapes, or a field has doubled quotes, and a writer could have added every quote, the error asks for `--quoting`.

**Cost.** So does a file of ClickHouse with `\N` whose only quotes enclose whole values.

**Test.** `test_quoted_tsv_with_nulls.py`.
