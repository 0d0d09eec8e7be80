# A backup with a `--dataset` token silently lacked the views that read two datasets

**Found by** a tester.

**Cause.** A token does not see a view that reads a dataset outside its list, and `backup` took the list as complete.

**Fix.** `backup` warns whenever its token has such a list. A warning only if a view is hidden would disclose that there is one.

**Test.** `operations/test_backup_omits_view_of_two_datasets.py`.
