# A lookup key of an untyped property missed its events

**Found by** an independent model test of the core. A table with the keys `1.10` and `2.0` was put while its key property was
`unknown`. The property became a `string`, and events with exactly those values got null.

**Cause.** The keys were stored as the numbers 1.1 and 2, although the property did not take that type.

**Fix.** While the property is `unknown`, a key that is spelled differently as a string and in the type of its column is
refused, with the advice to declare the type. Keeping the text would miss the decimal 1.1 instead.

**Cost.** Such a table needs `dataset put` first. Tables that were put before keep their keys.

**Test.** `a_lookup_key_whose_spelling_depends_on_an_undecided_type_is_refused`.
