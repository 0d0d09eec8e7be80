# Replacing a table by upload does not name its dependents

Reproduced by a tester. A file without the column `plan` replaced the table `plans`, and the dialog did not name the report that uses it.

**Cause.** Only Drop calls `describeDependents` for a table.

**Fix.** Open.

**Test.** `crates/workbench/tests/test_dependents.py`.
