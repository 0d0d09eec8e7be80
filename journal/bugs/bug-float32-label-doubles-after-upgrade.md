# A float32 label doubled its event after an upgrade from 0.2.0

**Found by** an independent model test of the operator's tools (`float32_label_doubles_after_upgrade`). In a `string` property, 0.2.0 stored
`0.00005` and `1e13`, later releases store `5e-5` and `1E+13`, and loading the file again doubled the events.

**Cause.** 0.2.0 stored the result of Arrow's cast to text. Only ties were recorded as other spellings.

**Fix.** For a label or an event type, `list_float_respellings` records the cast's text wherever it differs, so the reload is refused.
That also covers float16, and NaN, which was the text `NaN` and is now null. Ties are now found in float16, dictionary and run-end columns
too. Returning to the old spelling would have doubled the files of 0.3.0 instead.

**Cost.** A narrow float column that is stored as text is formatted three times instead of once, and its changed rows are looked up.

**Test.** `a_narrow_float_label_is_found_in_the_spelling_of_release_0_2_0`.
