# A CSV batch of one row took a node beyond its memory limit

**Found by** an independent model test of the reload check. The user `anonymous` had a million events at one timestamp, and the new row had an empty field.
The same lookups halved the rate of a CSV feed with empty fields.

**Cause.** An empty field had a second reading, so the write fetched every stored event of its user and timestamp. `StoredEvents::add_rows` kept two
maps and a set for each, outside any budget. Every other second reading, such as that of a date in a property, could do the same.

**Fix.** An empty field has no second reading, which reopens [the duplicate across formats](bug-empty-string-doubles-across-formats.md).
`add_rows` keeps two 64-bit hashes and a reference for each row, and the check rebuilds the identities of the candidates.

A row with a second reading still fetches every event of its user and timestamp, [within a limit](bug-concurrent-reload-checks-exceed-memory-limit.md).

**Tests.** `empty_csv_field_exceeds_memory_limit`; `ordinary_rows_need_no_lookup` in `crates/formats`.
