# The workbench showed one advertiser's campaigns, drafts and pages to the next

Found by a model that used it as a new user would.

**Cause.** Only signing out reloaded the page, so an expired or revoked token left its suggestions and drafts. The URL and the pages behind Back outlasted both.

**Fix.** Every change of the token reloads the page. Each history entry has the id of the token that opened it, and is cleared under any other.

**Cost.** Whoever replaces an expired token loses the query on screen. A page cannot clear the browser's own list of visited URLs.

**Test.** `crates/workbench/tests/test_token_changes.py`.
