# An export without the key doubled after a load by key had changed its event ids

**Found by** a tester who read the changes to event identity.

**How it showed.** Events with the key and an `event_id` were exported with `--columns cost`, replaced by a file with other event ids, and corrected from the export. 10 events counted as 20.

**Cause.** [This fix](bug-load-refuses-tie-with-other-event-id.md) took any two ties with different event ids for distinct, although a load by key changes those. It is safe only if the row's key is known to be null.

**Fix.** The replicas report such ties apart, and the load is refused if one of its files lacks a column of the key. Such a file is no live batch in hours in which its types have the key. A part that was uploaded before the key's declaration counts as lacking it, also for the [check of generated ids](bug-generated-id-beside-key-doubles-event.md), which had skipped it.

**Still open.** With `append`, such a load doubles. An export of event ids looks like any other file, and a refusal would leave no way to load distinct ties. Refusing only files
with the column `_generated_id` would pass the test, but `--columns` omits that column by default, so it would miss the usual export. It was not built.

**Test.** `identity/test_stale_export_without_key.py` (xfail with `append`).
