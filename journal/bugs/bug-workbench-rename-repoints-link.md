# Renaming a report onto another gave that one's link other data

Found by a model that used the workbench as a new user would. One advertiser's link then served the revenue of all. Saving under the other's name did the same.

**Cause.** A replacement is an edit for the server, and an edit keeps the link.

**Fix.** Before the workbench replaces a report with another query, it names the link, parameters and schedules that this affects, and the save itself revokes the link. Revoking it first lost
the link when the save was refused (`test_refused_replacement.py`).

**Test.** `test_a_link_does_not_serve_the_query_that_replaces_its_report` in `crates/workbench/tests/test_reports.py`.
