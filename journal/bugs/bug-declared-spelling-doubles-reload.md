# A property with a column's own spelling doubled its reloaded file

**Found by** a model test of upgrades. Release 0.3.0 has it too.

**How it showed.** A file with `User ID` and `Cost ($)` fills `cost`. The dataset then gets a property `Cost ($)`, by a declaration or
from `--add-columns` of 0.3.0. The file now fills that property, so loading it again doubled its events.

**Cause.** `find_property` prefers the exact spelling, and the reload check had no reading for a value in another property.

**Fix.** Where a restyled column fills its exact spelling and the dataset also has its snake case, the rows have the reading
`OldValue::InProperty`. A write whose row is stored that way is refused, like any other reading. It matches both properties at once: two
separate respellings would refuse a row whose stored twin merely lacks the value.

**Cost.** Such a write waits for a lookup of its rows. A row that has in `Cost ($)` what an otherwise identical event has in `cost` is
refused even if it is a new event.

**Two types.** At first the two values were compared as text, so the decimal 5.5 in `cost` did not match the string `5.50`. Each is now
also read as a number under both separators, as a boolean and as a null word, and they match if one is a reading of the other. Converting
the cell while parsing would be exact, but needs the same code in the text and Arrow paths; a needless match only refuses a write.

**Tests.** `a_row_that_is_stored_with_its_column_in_the_snake_case_property_is_not_loaded_again` and
`a_row_that_is_stored_with_its_column_in_a_property_of_another_type_is_not_loaded_again` in `crates/formats`,
`declared_spelling_doubles_reload` and `declared_spelling_of_other_type_doubles_reload`.
