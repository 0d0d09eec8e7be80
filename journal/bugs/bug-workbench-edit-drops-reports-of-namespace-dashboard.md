# An admin's edit of a row filter's dashboard dropped its reports

Found by a tester. An admin renamed `Main@advertiser=acme`, which listed `first` and `second`, and it then listed only `first`, since the admin had a report of that name too. Without such a report the save failed.

**Cause.** The dialog compared the dashboard's names, which have no suffix, with the admin's names of the reports, which have one.

**Fix.** It lists the reports of the dashboard's namespace, under their local names.

**Test.** `crates/workbench/tests/test_namespace_renames.py`.
