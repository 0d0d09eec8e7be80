# A purge removes the quote from a load's report (by design)

**Found by** the project's check of promises: a repeated commit lacked its `conflict` once in 9,600 commits.

**Why it stays.** The quote has a user id and values of a row. A deletion by time or by matcher may cover that row, and the catalog holds
only the text, on which it cannot evaluate a filter. Keeping the quote would [leave deleted values on disk](bug-purge-leaves-conflict-quote.md).
The sequence and the counts of the repeated commit are unchanged.

**Fixed in part.** The purge also removed the quote of a load that was not committed yet, although the deletion does not cover its rows.
`redact_load_reports` now spares it. Test: `a_deletion_keeps_the_quote_of_a_load_that_commits_after_it` in `crates/catalog/src/state/purges.rs`.
