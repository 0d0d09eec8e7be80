# Snake case merged the columns of two loads

**Found by** an independent model test of the Python client.

**How it showed.** `load` put `Cost (€)` into the property that an earlier load had named `cost` after `Cost ($)`, and `Clicks %`
into `clicks`.

**Cause.** Snake case drops punctuation, and a dataset did not record the column that a property has the values of.

**Options.**

- Keep punctuation in new names (2bd5e1a). It [doubled events](bug-punctuated-names-change-property.md) and was undone.
- Match without punctuation only in datasets of earlier releases. Not built: `Price (USD)` would no longer give `price_usd`, and a
  file that is loaded again after its dataset was moved by an export would fill other properties and double.
- Leave every match as it is, and refuse the second column. A refusal cannot double events, so this was chosen.

**Fix.** Under a header such as `User ID`, a batch lists the column of each property that it has values for. The check before each
write, which all paths share, records the first such column in the catalog (`RecordSourceColumns`) and refuses one that differs in
more than case and word separators. Renamed columns and other headers, such as those of exports, name their property exactly and are
not compared. `add_columns` also refuses a new property named like a recorded column, which would take that column from then on.

**Cost.** One catalog command per new column, and one request per slice or batch of the command line, for such headers only. The
checkpoint has another map. A file whose `Cost ($)` becomes `Cost` needs `--rename`.

**Plain columns** (`column_joins_unrecorded_property`, found by an independent model test of input). A load under `user_id` recorded nothing,
so `Clicks %` still joined its `clicks`. It now marks each property that no column has filled, and a later load with a punctuated column is
refused. The command line makes one more request per slice of such a load. A history with `cost`, followed by sheets with `Cost ($)`, needs
`--rename` from the first sheet on.

**No fix exists** for the rest (`column_joins_property_of_export`). A dataset that `Cost ($)` has filled has the same export, backup and 0.3.0
catalog as one that `cost` has filled, and its daily file must still load. Keeping the columns in backups and Parquet exports would narrow that, and
was not built. Live batches neither set nor obey the mark: a feed beside files with other names is the usual setup, and cannot pass `--rename`.

**A dry run** accepted such a column, since only a write compared it. It now sends its columns with `dry_run`, which needs the role `read` and
records nothing (`a_dry_run_compares_source_columns_and_records_none`).

**Limits.** A batch of `ingest` or `consume` that fails after the check leaves its record. The refusal
[exempts running feeds](bug-feed-is-refused-its-own-property.md).

**Tests.** `columns_of_two_writes_never_share_a_property` in `crates/server`,
`a_punctuated_column_fills_the_property_of_an_export_but_not_of_a_plain_column` in `crates/userseq`,
`column_with_punctuation_joins_plain_property` and `column_joins_unrecorded_property`.
