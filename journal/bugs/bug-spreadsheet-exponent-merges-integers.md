# A spreadsheet's `1.23457E+11` was stored as an integer

**Found by** an independent model test of the input formats. Two ad groups of 12 digits became 123457000000, in events and in a lookup key.

**Cause.** An `integer` refused an exponent only from 2^53, but a spreadsheet cuts every number of 12 digits. The byte patterns for ids and labels
also missed `1E+17`, `1.2E+20`, negative numbers and exponents of three digits.

**Fix.** `formats/src/parse/exponent.rs` parses the notation once for all three. An `integer` refuses `E+11` and above unless every digit is
written. It still takes R's `1.2e+11` and Java's `1.2E11`, which omit only zeros.

**Cost.** An exact `1.2E+11` is refused in an `integer` too, since a spreadsheet writes 120000012345 that way. A `decimal` takes it as written, and
that is the type which a new column with an exponent gets.

**Tests.** `spreadsheet_exponent_merges_integers`; `lost_digits` in `crates/formats`.

**Regression.** The first version refused every exponent up to 308 in a `string`, and so the search term `6.022e23`
(`scientific_text_refuses_csv`). Above 19, only the `E+` of a spreadsheet is refused.
