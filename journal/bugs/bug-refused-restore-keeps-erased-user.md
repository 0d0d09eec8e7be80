# A refused restore keeps an erased user in its audiences

Found by a tester.

**How it shows.** A user is erased from `ads` while its backup is restored as `copy`. The restore is refused, but an audience of `copy` has that user, and the message does not say to drop the dataset.

**Cause.** Tables are committed before the second check of erasures, and nothing removed them.

**Fix.** Either check, when it refuses, drops the tables with the key `user_id` that an unfinished restore of this backup has put. A resumed restore now puts a
dropped table again, under a load key that has the sequence of the earlier commit, so `--with-erased-users` keeps the staged events. Dropping the whole dataset
was rejected: it needs the role `admin`, and loses hours of staging.

**Cost.** Those tables are sent again. The staged events of the refused restore stay on disk, unreadable, until its load has been idle for an hour.

**Tests.** `test_refused_restore_leaves_no_erased_user` and `test_refused_resumption_drops_only_user_tables_of_unfinished_restore`.
