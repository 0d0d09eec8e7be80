# A rejected row of a stream changed the reading of later rows

**Found by** an independent model test of cd53e17a.

**Result.** Under `ingest --rejected-rows`, a repeated header line made an `unknown` property a `string`. A row with a bad timestamp
and `3,5`, or the id `07`, invalidated later rows or stopped the command.

**Cause.** A stream recorded the type, the separator and the kind of id of each value before its row was known to be valid.
Earlier releases kept such a type for the rest of the chunk.

**Fix.** `StreamEvidence::add_row` is the last check of a row, and records it whole or not at all. `push_row` keeps a new type only
if the row is valid.

**Cost.** A stream parses a text number with a separator twice. An Arrow stream is converted by row if it has an `unknown`
property, or strings in a numeric one. Neither was measured.

**Limit.** A file is surveyed before its rows are validated, so there a rejected row [still counts as evidence](bug-rejected-row-types-file-property.md).

**Tests.** `a_rejected_row_changes_no_other_row_of_a_stream`, `a_rejected_row_of_an_arrow_stream_proves_no_separator`, and
`checks/regressions/input/rejected_row_types_stream_property.py`.
