# A stream read `1.250` as a fraction beside `12.750.000`

**Found by** an independent model test of the file readers. Standard input to `ingest` stored 1.25 and 12750000, and exited with 0.
In `consume`, which has the same reader, the bug [is open](bug-batch-reads-thousands-as-fraction.md).

**Cause.** A stream assumed a decimal point for each ambiguous number, and kept no record of that or of contrary numbers.

**Fix.** `StreamEvidence` records the evidence of each numeric column row by row, and applies the rule of a file to it. A stream
that completes therefore has the events of its file, at any speed.

| Order | Result |
|---|---|
| `3,5`, then `1.250` | The second row is invalid, and the error names `--decimal-separator`. |
| `1.250` and `0.75`, then `3,5` | The last row is invalid. |
| `1.250`, then `3,5` | The command stops, even with `--rejected-rows`, since the earlier rows may be wrong. |

**Options that were not built.** Refusing every `1.250` refuses a feed of prices that 0.3.0 accepted. Holding such rows until a proof
arrives never sends a feed whose prices all have three places. Reading 1250 after a proof makes a value depend on where a feed restarts.

**Cost and limits.** A stream that mixes both conventions stops. Rows that were committed before the contrary number keep their
fractions, and the error says so: they equal the start of an ordinary feed, which must be sent as it arrives. The evidence lasts for
one process. Each HTTP body is an input of its own, as each run of `load` is.

**Tests.** `a_stream_reads_no_fraction_beside_a_decimal_comma`, `a_stream_fails_or_has_the_events_of_its_file`,
and `checks/regressions/input/stream_reads_thousands_as_fraction.py`.
