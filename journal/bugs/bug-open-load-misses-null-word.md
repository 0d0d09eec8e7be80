# An open load misses a concurrent write that stores its `NULL` as text

**Found by** an independent model test of concurrent writes. A load reads the `NULL` of a CSV row without an id as null, since the property has
no type. A batch with the same row makes the property a `string` and stores the text. The load commits, and the event counts twice.

**Cause.** `RespellingLog::add_text` gives only the text a second reading, so the slice has none for the commit to compare.

**Open; no fix was tried.** A second reading for each null word of an untyped property should close it. Ordinary loads with such
columns would then pay for a lookup of these rows; that cost has not been measured.

**Test.** `open_load_misses_null_word`, an expected failure.
