# Recipes of the cookbook failed or misled

**Found by** an independent model that worked as an analyst.

**How it showed.** Assists were empty without event ids, and one paused campaign failed the whole ROAS. Purchases on days without a rate vanished, as did `utm_source=google#top`, and items of one order counted as later purchases.

**Cause.** The test's data had none of these cases.

**Fix.** The recipes handle them. Those for lift and for revenue by product state what they need and leave out.

**Test.** `test_cookbook_assists_without_ids.py`, `test_cookbook_roas_zero_spend.py`, `test_cookbook.py`.
