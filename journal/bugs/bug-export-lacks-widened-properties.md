# A repeated batch doubles in a dataset that was created from an export (open)

**Found by** an independent test of the changes to generated ids.

**How it shows.** A batch has one `N/A` in a property that was `unknown`. The dataset is moved by `export` and `load`, the feed goes on, and the batch is sent again. Its 100 rows count twice.

**Cause.** Since [this fix](bug-widening-changes-ids-of-batch.md), ids depend on which properties were `unknown`. A backup has that record, but an export does not.

**Why it is open.** Exports and the creation of a dataset would both need a new field. The old bugs were worse: without any export, a batch with `NA` doubled, and one that differed from another only in `N/A` was dropped.

**Test.** `test_export_loses_widening.py` (xfail).
