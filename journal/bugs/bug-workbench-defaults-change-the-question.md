# Controls and defaults changed the question unasked

Found by a model that used the workbench as a new user would. A maximum of 2 purchases gave 1,697 users for 524, Frequency opened with 22,929 exposures for 29,472, Enter in a picker took its first entry, and a model's toggle reset its half-life. A dashboard showed one advertiser's total under "Default", and ranked a limited attribution otherwise than its report.

**Cause.** The page sent, or added, fields whose effect it did not show: `min_count` defaults to 0 beside a maximum, a conversion ends a user's exposures, and `rank_by` changes what a limit keeps.

**Fix.** The first maximum states the minimum 1, and the placeholder is the minimum in effect. Frequency starts without a conversion, and has a note with one. A picker has no active entry until a key chooses one. A dashboard prints each argument, and adds no field that changes the rows.

**Test.** `test_defaults.py` and `test_dashboards.py` in `crates/workbench/tests`.
