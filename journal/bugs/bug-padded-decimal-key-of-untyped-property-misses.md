# A lookup key missed its events once its property got a type

**Found by** an independent model test of input.

**Showed:** a table with the key `03.5` was put while its property was `unknown`. That became a `decimal`, and the event `03.5` had no
label. So did `1` and `yes` in a `boolean`, and the JSON string `"1.10"` in a `decimal`.

**Cause:** the key was spelled once, at the put, and compared as text with values of a type that was decided later. Two earlier
fixes refused the keys whose spelling depends on the type. That cannot be complete, since `1` is such a key.

**Fix:** a query reads the keys in the type that the property has then (`KeyReading`). A value matches the key with its spelling, or
else one that is read as that value. A node indexes those other keys when it fetches the table. The put now refuses only a number
with separators, such as `1,5`, whose reading needs the file. So `1.10` beside `2.0.1` is accepted again. The reference engine and
its exhaustive search have the same rule, since the definition changed.

Two keys can turn out to be one value, as the versions `1.1` and `1.10` do in a `decimal`. If their rows differ, a query of the table
fails and names them, as a put with that type would have. `7` beside `07` is exempt, because 0.3.0 documented that it matches `7`.

**Cost:** a fetch makes further passes over the keys, and takes one more index entry for each key that has another reading. In a table
of 0.3.0, `07` or `19.50` now matches a number that has no exact key, and `1.1` beside `1.10` fails for a numeric property.

**Tests:** `a_key_matches_the_events_that_have_its_text_whatever_type_they_get`,
`a_key_of_an_untyped_property_is_refused_only_if_a_query_cannot_read_its_number`, and `padded_decimal_key_of_untyped_property_misses`.
