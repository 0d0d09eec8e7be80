# A stream respelled labels from one value

**Found by** an independent model test of connectors. Standard input stored `120.0` as `120`, and the load of the file
doubled the event.

**Cause.** A single cell stood for its column.

**Fix.** A stream has no evidence, so such a label or date is an error that names the option.

**Cost.** Such streams need `--float-labels` or `--date-order`, or quotes.

**Test.** `a_stream_refuses_what_only_its_other_rows_could_settle`.
