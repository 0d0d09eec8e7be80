# A restore took a view that was saved again for that of its backup

**Found by** an independent model test of the operator's tools.

**How it showed.** A `SELECT *` view was saved again after a new property. After a drop and a restore it failed for the lack of that column, and the restore had not warned.

**Cause.** A stored view with the same text counted as restored, whatever its columns and zone.

**Fix.** The bindings must be equal too. Otherwise the view is skipped with the usual warning.

**Test.** `sql/test_restore_keeps_later_view_binding.py`.
