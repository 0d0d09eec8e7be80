# The repeat of a batch that release 0.3.0 committed gets 400 after the upgrade, if an `unknown` property has only `NA`

Found by an independent model test of the fixes of release 0.4.0.

**Result:** 400, which says that nothing was committed, although the events are stored.

**Cause:** `NA` is now an error in an `unknown` property, in the first parse and in each one of `find_first_reply`
(crates/server/src/http/events/repeats.rs), so the key is never looked up.

**Fix:** if 0.3.0 has recorded the key, `find_legacy_reply` reads the properties that may have been `unknown` as integers, in which
every null word is null, as it was for that release. A new batch with only `NA` is still an error. A failure of `?add_columns=true`
returned before that lookup, and now reaches it too.

**Cost:** one more lookup for a keyed batch that is refused.

**Tests:** `a_batch_of_an_earlier_release_is_recognised` in `crates/userseq/tests/commands/upgrade.rs`, and the script
`repeated_batch_with_na_fails_after_upgrade`.
