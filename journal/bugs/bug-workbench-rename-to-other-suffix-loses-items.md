# A rename to another spelling of a row filter deleted a dashboard, or hid a namespace

Found by a tester. After `rename-property advertiser client`, an admin renamed `Main@advertiser=acme` to `Main@client=acme` and pressed Replace, and the dashboard was deleted. The same rename of a report hid all other saved items from tokens with the filter `client=acme`.

**Cause.** The server resolves both spellings to one name, so the page replaced the dashboard with itself and then deleted it. A report was copied with `is_unchecked`, for which the server resolves no name, and so started a second namespace.

**Fix.** The page compares the old name with the one in the response, and sends a checked request if the suffix changes.

**Test.** `crates/workbench/tests/test_namespace_renames.py`.
