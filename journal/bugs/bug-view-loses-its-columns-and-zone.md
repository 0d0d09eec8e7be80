# A new property or the reader's zone changed the rows of a view

**Found by** an independent model's reading of the code.

**How it showed.** A new property captured a name of an outer query, and `timestamp >= '2025-03-01'` counted other events in New York.

**Cause.** Only the text was stored.

**Fix.** A view stores the columns of its relations and its zone. See [the design](../view-binding.md).

**Cost.** As in PostgreSQL, `SELECT *` in a view no longer gains new properties. Views of earlier releases are bound only once they are replaced.

**Test.** `test_view_binding.py`.
