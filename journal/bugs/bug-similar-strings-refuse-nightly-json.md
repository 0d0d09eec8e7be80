# A nightly NDJSON file with `"red"` and `"red "` was refused

**Found by** an independent model test of the reload check, before a release. The feed had delivered only the first of those two events of one second.

**Cause.** The check took the stored `red` for what a CSV file had made of `"red "`, although no CSV was ever written.

**Fix.** What an unquoted CSV field loses is no second reading. That reopens [the duplicate across formats](bug-empty-string-doubles-across-formats.md).

**Tests.** `similar_strings_refuse_nightly_json`; `ordinary_rows_need_no_lookup` in `crates/formats`.
