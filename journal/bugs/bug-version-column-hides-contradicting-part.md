# Version column hides contradicting part

**Found by** an independent model test of the clients.

**How it showed:** `load-add` parts have 1.250,50 and 1.250, beside a string column with 1.5: stored as 1.25.

**Cause:** `find_exclusive_separator` reported no reading if any other column proved one.

**Fix:** a part records each separator that it proves and the one that it applies to an ambiguous number, for the column and for all
numeric columns. `string` properties are no evidence. Parts with opposite separators conflict only if one has an ambiguous number.

**Cost:** a part with `1.250` and `0.5` is now refused beside one with `3,5`, as one `load` of both is.

**Test:** `parts_conflict_whatever_their_headers_formats_and_other_columns`, and the script `version_column_hides_contradicting_part`.
