# A frame with a corrected date order counted twice in an upgraded dataset

**Found by** an independent test of the changes to generated ids.

**How it showed.** 100 clicks became 200, without a refusal, if only one of the two readings had a row beyond the [bound](../generated-event-ids.md#changing-a-stored-function).

**Cause.** The name of a slice's digest depended on the timestamps, whose change the digest must detect.

**Fix.** The digest is always recorded under the frame's name, and in a dataset of 0.5.0 also under the name of that release.

**Cost.** In such a dataset, each slice of a frame takes one of the 9,000 remembered files.

**Test.** `test_frame_reread_across_bound.py`.
