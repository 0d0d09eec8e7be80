# The lookup keys `1` and `01` conflicted

**Found by** the promise check, whose random tables have the key `01`. It failed only in runs that also drew `1` for a numeric property.

**Cause.** The put read each key as a number of the property's type, so both became `1` and the table was refused. Release 0.3.0 accepted
it, and the manual says that `07` matches no number beside `7`.

**Fix.** Digits with a leading zero keep their spelling. A query matches them with their number unless the table has that key too.

**Cost.** Such a key is exported as written.

**Test.** `a_padded_key_of_a_numeric_property_stays_distinct`.
