# `CREATE VIEW` disclosed the datasets and tables outside a token's scope

**Found by** an independent model's reading of the code.

**How it showed.** It answered 409 for their names. `DROP VIEW` likewise answered 403 for a view that the token could not see.

**Cause.** The check of names covered all datasets, so that a view would hide no table.

**Fix.** It covers the readable ones. A view whose name an unseen table has is marked, and tables hide it. `DROP VIEW` of an unseen view is 404.

**Cost.** Views share one set of names, so `CREATE VIEW` still shows that one is taken.

**Test.** `test_view_name_discloses_relations.py`, `test_view_guards.py`.
