# A property silently hid the column of a reader's table

**Found by** a tester.

**How it showed.** After a writer added `geo.city`, a saved query of the table `geo` returned other values.

**Cause.** A reader's table reserves no name, so that it cannot block a write.

**Fix.** The precedence stays, and the answer has a warning.

**Test.** `crates/server/tests/http/owners.rs`.
