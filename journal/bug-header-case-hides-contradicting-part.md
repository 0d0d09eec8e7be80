# Header case hides contradicting part

**Found by** an independent model test of the clients. Open.

**How it shows:** `load-add` parts with `Cost` and `cost`: 1.250 is stored as 1.25 beside 1.250,50.

**Cause:** `list_part_readings` keys readings by the file's spelling.

**Test.** `header_case_hides_contradicting_part` is expected to fail.
