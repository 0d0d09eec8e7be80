# The load of an export changed the ids under a running consumer

**Found by** a tester who read the changes to event identity.

**How it showed.** `consume` started on a new dataset before the `load` of an export. The same offsets under another name then counted 102 events as 202. A load of several exports also lost what only a later one had recorded.

**Cause.** [The load takes the export's scheme of ids](bug-export-lacks-widened-properties.md), which clients read only at their start. It also read only its first file.

**Fix.** A client reads the scheme again before the first row without an id or key that it commits, after which the scheme is final. A consumer then decodes its messages again, and `ingest` stops. A load merges the schemes of all its files.

**Still open.** The load can commit between that reading and the batch. To end that, a batch must name its scheme, so that the catalog can void it.
The client generates the ids of standard input, so that needs a new header and a new field in the segment's command. It was not built.

**Test.** `identity/test_scheme_of_export.py` (xfail for the batch in flight).
