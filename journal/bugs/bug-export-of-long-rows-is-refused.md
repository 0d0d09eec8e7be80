# A CSV or NDJSON export with a row over 1 MiB does not load again

Open. Found by a tester.

**How it shows.** An event with 17 strings of 64 KiB loads from Parquet. A load refuses its export as CSV or NDJSON, with an error that names the limit.

**Cause.** `MAX_ROW_BYTES` is 1 MiB, and an event may have about 1,000 strings of 64 KiB, each longer once escaped.

**Why it stays.** A limit that admits every event would exceed 64 MiB. It also bounds what a reader buffers after an unclosed quote, so a lower one only moves the
failure, and that one costs memory under a small `--memory-limit`. Neither was built. Parquet and Arrow exports load again.

**Test.** `checks/regressions/input/test_export_of_long_rows.py` is expected to fail.
