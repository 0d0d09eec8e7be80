# Two spellings of a date failed every query of a lookup table

**Found by** an independent model test of input. It was a regression of [an earlier fix](bug-lookup-accepts-conflicting-spellings.md).

**How it showed.** A table of 0.3.0 with the `string` keys `2026-03-13` and `13.03.2026` got 400 after the upgrade, although each event had an exact key.

**Cause.** `LookupTable::index_aliases` took them for one value, like `1` and `1.0` of a number. In a `string` they are two.

**Fix.** Each key matches its own text, and a date that is no key matches neither of two differing rows. The reference engine has the same
rule; it had none for such a table, since the query failed. That alone would give null to CSV events of `13/3/2026`, which are stored as `2026-03-13`. So a put
whose key column has only unquoted dates, one of them in two spellings, converts the keys as 0.3.0 did and adds a marker column. Differing rows then fail the put.

**Cost.** If the key column has other text too, such converted events get null instead of an error, as in 0.3.0.

**Tests.** `date_spellings_break_string_lookup`, `two_spellings_of_a_date_are_one_key_only_in_a_column_of_dates`, and the conformance cases
`two_spellings_of_a_date_are_two_keys` and `a_marker_column_matches_both_spellings`.
