# Two spellings of one lookup key gave events the wrong row

**Found by** an independent model test of tables. It was a regression of bda526cc and c2f40120.

**How it showed.** With the keys `13/03/2026` and `13/3/2026`, or `1` and `1.0`, an event with the second got the label of the first.

**Cause.** Queries ignored conflicts between dates, and exempted every other spelling of an integer key, where only `07` was meant.

**Fix.** Both are conflicts like `1.1` and `1.10`: a query of the table fails and names the keys. The put cannot decide it for an `unknown`
property, and would not cover stored tables.

**Cost.** For dates this broke tables of 0.3.0, so [the put refuses those keys instead](bug-date-spellings-break-string-lookup.md).

**Tests.** `a_key_matches_the_events_that_have_its_text_whatever_type_they_get`, and `lookup_accepts_conflicting_spellings`.
