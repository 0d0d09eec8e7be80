# A view read other relations than it was saved with

**Found by** an independent model test of SQL.

**How it showed.** A view of a namespace read the root's table of the same name. A token of another dataset supplied a view's rows by reusing the name of a dropped view, or, as an administrator, by replacing a view of constants.

**Cause.** Names were resolved in the reader's namespace and by name alone, and every token covers an empty list of datasets.

**Fix.** A view resolves names in its own namespace, and records the owner of each view that it reads. Another owner's view of constants needs an administrator of the cluster. See [the design](../view-binding.md).

**Cost.** A handed view can no longer be saved over the root's tables, which its recipient could not read.

**Test.** `test_view_guards.py`.
