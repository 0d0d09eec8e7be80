# A token with the new name of its filter's property saw none of the advertiser's reports

Found by a model that used the workbench as a new user would.

**Cause.** The namespace is the text of the row filter.

**Fix.** A token whose own namespace is empty uses that of another spelling of its filter, if that has objects. Always using the stored name was simpler, but
would have hidden what tokens with the new name have saved, and a rename belongs to one dataset while a token and its views span several.

**Limit.** If both spellings already have objects, each keeps its own.

**Test.** `checks/regressions/access/test_renamed_row_filter.py`.
