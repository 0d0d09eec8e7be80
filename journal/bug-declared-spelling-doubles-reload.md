# A property with a column's own spelling doubles its reloaded file

**Found by** a model test of upgrades. Open; release 0.3.0 has it too.

**How it shows.** A file with `User ID` and `Cost ($)` fills `cost`. The dataset then gets a property `Cost ($)`, by a declaration or
from `--add-columns` of 0.3.0. The file now fills that property, so loading it again doubles its events.

**Cause.** `find_property` prefers the exact spelling, and the reload check has no reading for a value in another property.

**Design, not built.** Add such an `OldValue` where a restyled column fills its exact spelling and the dataset also has its snake case.
It must match both properties at once: two separate respellings would refuse a row whose stored twin merely lacks the value.

**Test.** `declared_spelling_doubles_reload` is expected to fail.
