# Python's add_columns added a second spelling

**Found by** an independent model test of an analyst's week of work.

**How it showed.** `load(add_columns=True)` added `Ad Group` beside `ad_group`, and doubled the events.

**Cause.** The client compared exact names.

**Fix.** The server matches the names in the `dataset` of a load. See `bug-concurrent-add-columns-splits-property.md`.

**Cost.** None measured.

**Test.** `a_load_adds_no_property_that_the_dataset_has_in_another_spelling` in `crates/server/tests/http/events.rs`.
