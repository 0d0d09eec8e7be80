# Replacing a table by upload does not name its dependents

Reproduced by a tester. A file without the column `plan` replaced the table `plans`, and the dialog did not name the report that uses it.

**Cause.** Only Drop called `describeDependents` for a table.

**Fix.** Replace asks first if anything uses the table.

**Cost.** Four more requests, and a question also when the columns stay the same.

**Test.** `crates/workbench/tests/test_dependents.py`.
