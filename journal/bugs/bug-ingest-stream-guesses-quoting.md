# A stream's quoting depended on its speed

**Found by** an independent model test of connectors. Three rows, sent twice, gave five events.

**Cause.** The first read with a quote or a backslash fixed the quoting.

**Fix.** A row of a stream that depends on the quoting is an error that asks for `--quoting`.

**Cost.** Such streams need the option.

**Test.** `a_stream_refuses_what_only_its_other_rows_could_settle`.
