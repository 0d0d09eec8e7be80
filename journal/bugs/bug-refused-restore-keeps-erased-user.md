# A refused restore keeps an erased user in its audiences

Open. Found by a tester.

**How it shows.** A user is erased from `ads` while its backup is restored as `copy`. The restore is refused, but an audience of `copy` has that user, and the message does not say to drop the dataset.

**Cause.** Tables are committed before the second check of erasures, and nothing removes them. Dropping them would also prevent resuming with `--with-erased-users`.

**Test.** `test_refused_restore_leaves_no_erased_user` is expected to fail.
