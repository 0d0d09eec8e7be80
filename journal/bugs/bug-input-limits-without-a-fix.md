# Input limits that have no fix

**Found by** a model's review of the project's records. In each case the bytes lack the information that a fix would need.

- **A date has two spellings after an upgrade from 0.2.0.** That release stored a Parquet date as `2026-03-01T00:00:00Z`. A zoned midnight
  and that literal text are stored as the same string, so a rewrite or a looser comparison would merge distinct values. The reload check
  refuses the old rows in the new spelling, and replacing their time range corrects them.
- **A plain text file that is cut between rows, or in an unquoted last value, loads.** It equals a complete file, and RFC 4180 makes the
  last line end optional. Every other cut is an error, as is any cut of a gzip or zstd file.
- **A Parquet `event_id` of `null` or `NA` is no id.** A cast to text writes these words. As an id, one of them would drop all but one
  event of a user and time; as none, the rows are numbered and all are kept. Exports keep such an id.
- **`1.234` without any other evidence is a fraction.** A program's output of a decimal is the same text, and refusing it would refuse
  ordinary files. A contrary number in the load, or semicolons, prevent that reading. One in another load or HTTP body does not, since
  that may have another writer.
- **An existing dataset ignores a directory `NAME=VALUE` that is none of its properties.** Any ancestor of a file may have such a name.
  `--add-columns` adds it.
- **Some files of the Apache Parquet test corpus are refused.** Apart from wrong checksums and binary columns, which `--rename` drops, there
  are four that pyarrow reads, and each has an invalid footer or page: `dict-page-offset-zero` (a list of the wrong type),
  `int32_with_uuid_logical_type`, `nation.dict-malformed`, and `repeated_no_annotation` (two different row counts). The errors say so.
  Reading past such faults would also let damaged files lose rows silently.

**Tests.** `file_cut_between_rows_loads` is expected to fail. These pass and pin the chosen reading.

| case | test |
|---|---|
| The reload check finds a date's former spelling | `every_other_reading_of_a_value_is_found` in `crates/formats` |
| A cut that leaves an invalid last value is an error | `a_cut_off_last_line_is_an_error_that_names_the_row` in `crates/userseq` |
| A word for null is no `event_id` | `files_of_other_writers_give_the_clean_result_and_reload_as_the_same_events` in `crates/userseq` |
| `1.234` | `other_values_settle_the_decimal_separator` and `an_ambiguous_number_needs_the_option` in `crates/formats` |

The Parquet corpus is not in the repository, so no test reads its four files.
