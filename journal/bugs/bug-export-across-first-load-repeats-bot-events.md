# An export across the first load after an upgrade repeated or omitted a bot's events

**Found by** an independent model test of the [rounded ranges](bug-seventh-decimal-merges-events.md).

**Showed:** complete downloads had 1,251,743 or 251,743 of a bot's 1,000,000 rows.

**Cause:** a page can end between two rows of one timestamp, so its position has their values. Those were in millionths under the provisional
precision, and in trillionths under the exact one, which a merge brought into the snapshot between two pages.

**Fix:** an `IdKey` has trillionths under both. `IdentityPrecision::to_key` keeps its units, because fingerprints hash its result.

**Tests:** `export_across_first_load_repeats_bot_events` and `a_number_of_up_to_six_places_has_one_key_at_both_precisions`. The script sends its
first batch before the upgrade, since a later one starts the scan before the export.
