# After a day, `abandon-data` refused an old copy that lacked only an expiry

**Found by** an independent model test of the operator's tools. The error told the operator to delete the last copy.

**Cause.** `may_lack_deletion` needed the list of deletions to be complete since the copy, and could show that only in the
catalog's first day or by an older listed deletion. The list keeps a day, so each daily expiry outlasted its predecessor.

**Fix.** `will_repeat_deletions` follows the dataset's own chain of deletions. That alone would still refuse a copy that lacks two
daily expiries, so the catalog also keeps each dataset's latest series of consecutive expiries, with its greatest cutoff. It still
refuses what it cannot prove: unlisted expiries from before the upgrade, or from before that series.

**Cost.** Three numbers per dataset with a time to live, in the checkpoint.

**Tests.** `availability/abandon_data_refuses_expiry_after_one_day` and `only_expiries_are_repeated_after_the_deletions_have_left_the_list`.
