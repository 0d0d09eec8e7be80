# A rejected row of a file changes the reading of its valid rows

Open. **Found by** the search for other cases of [the same fault in streams](bug-rejected-row-types-stream-property.md), and
reproduced in a model review. 0.3.0 has it too.

**How it shows**, with `load --rejected-rows`:

| skipped row | effect on the valid rows | warning |
|---|---|---|
| A repeated header line, or a total such as `4 EUR` | A new numeric property becomes a `string`, which no later write can change. | Yes |
| A repeated header line | The date `13/03/2026` in a property keeps its text instead of becoming `2026-03-13`. | No |
| A bad timestamp and `3,5` | `1.250` is 1250 instead of 1.25. | No |
| A bad timestamp and `1.10` | The label `120.0` keeps its text instead of becoming `120`. | No |

The last two are right if the skipped row has the same writer, and `docs/loading.md` lets "the other rows" settle a value.

**Cause.** The survey and the inference of types observe each cell without validating its row.

**No fix has been attempted.** A row's validity can depend on the survey, but that of a missing required value, or of a timestamp
that is invalid in every reading, does not. Leaving out such rows changes the values of files that a release has loaded, so the
reload check must find them.

**Test.** `rejected_row_types_file_property` is expected to fail.
