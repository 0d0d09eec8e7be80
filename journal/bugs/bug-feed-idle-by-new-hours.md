# A running feed counted as idle, and an idle one as running

**Found by** an independent model test of earlier leads.

**How it showed.** One event 30 days ahead, among 32 other scattered hours, made the feed's late batch get 409 a week later. The restored copy of a dataset with an idle feed accepted a batch that its source refused.

**Cause.** A feed counted as running while its recorded hours grew, and joined intervals covered the coming days. A restore counted as growth.

**Fix.** A feed is running if it has committed a row in the last week. A backup records whether it was idle.

**Cost.** None.

**Test.** `test_running_feed_after_week.py`, `a_feed_runs_while_it_commits_rows_of_any_hour` and `a_restored_dataset_has_the_rules_and_the_feed_of_its_source`.
