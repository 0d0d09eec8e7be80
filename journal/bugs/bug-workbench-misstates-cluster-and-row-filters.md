# The pages misstated the cluster's health and the effect of a row filter

Found by a model that used the workbench as a new user would. A frozen node was "up" with 0 events, writes were "Accepted" while loads were refused, and a row filter got repeated 403s and "the dataset has no events". A report's link got 403 when it was clicked in another page. The editor ran a namespace's report with its own token's tables.

**Cause.** The status gave zeros for a node without a report. The pages took every token for one without a filter. The check of origins also covered links, which have their own secret.

**Fix.** The status has `is_unresponsive`. A panel repeats a failed request, but not a forbidden one. The editor asks the server whether it may run an unedited report of a namespace, and warns that its numbers are not that namespace's. A link needs only a local `Host`.

**Test.** `test_cluster_faults.py`, `test_row_filters.py` and `test_a_link_can_be_clicked_in_another_page` in `crates/workbench/tests`.
