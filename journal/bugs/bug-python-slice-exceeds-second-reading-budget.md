# A Python load got 413 on a small node

**Found by** an independent model test of the budget of second readings (fe48f5f7), which caused it. A million rows with a float id in a `string`
were refused under `--memory-limit 512MiB`.

**Cause.** The client sized its slices without those readings, which it cannot count.

**Fix.** After a 413 it stages the part again with at most 125,000 rows a slice, and then 15,625.

**Cost.** A load that gets 413 for another reason is sent up to three times.

**Test.** `python_slice_exceeds_second_reading_budget`.
