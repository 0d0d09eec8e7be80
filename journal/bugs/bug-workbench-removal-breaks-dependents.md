# Deleting, renaming and dropping broke other items without a word

Found by a model that used the workbench as a new user would. Schedules, dashboards and views failed later, and a broken view vanished from the SQL page. Editing a dashboard's name made a copy, and an interrupted rename left two reports. Errors appeared off the screen, in place of a dashboard's form, or as XML.

**Cause.** Items refer to each other by name, and only the replacement of a report looked for references.

**Fix.** `lib/dependents.js` finds them for every such action, transitively. It reads views from `information_schema`, since `GET D/views`, whose bindings would be exact, refuses a row filter. A rename remains two requests, because one would need a new command of the catalog; a failure of either says what remains to do.

**Test.** `test_dependents.py`, `test_dashboards.py` and `test_deployments.py` in `crates/workbench/tests`.
