# A bound ignored its zone

Found by an independent model test of the clients and connectors. `2026-11-02T00:00[Europe/Berlin]` was read as UTC, so
an erasure deleted an hour too much.

**Cause.** The fallback to a civil time parses the annotation and discards it.

**Fix.** A text with an annotation is parsed as a zoned time.

**Test.** `a_zone_in_brackets_applies` in `crates/model/src/time.rs`.
