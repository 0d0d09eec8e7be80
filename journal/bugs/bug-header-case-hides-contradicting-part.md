# Header case hides contradicting part

**Found by** an independent model test of the clients.

**How it showed:** `load-add` parts with `Cost` and `cost`: 1.250 was stored as 1.25 beside 1.250,50.

**Cause:** `list_part_readings` keyed readings by the file's spelling.

**Fix:** the key has the name of the dataset's property, or of the reserved column.

**Test:** `parts_conflict_whatever_their_headers_formats_and_other_columns`, and the script `header_case_hides_contradicting_part`.
