# Parallel downloads exhausted a node

**Found by** an independent model test of stress.

**Symptom.** The eight downloads of `userseq backup` took about 250 MB each on a node with `--memory-limit 1GB`.

**Cause.** Exports had no admission, and their [buffers](bug-export-of-long-strings-panics.md) did not follow the limit.

**Fix.** Each export reserves its pages, its row group and the writer's buffers from a quarter of the limit. Others wait in
order of arrival. They are refused only after five minutes, because clients stop retrying after 30 s, which one large
file can take. So that stalled clients cannot hold the budget, an export whose client reads nothing for 30 s is aborted
if another one waits.

**Cost.** Under a limit of up to 8 GB, a node runs at most five exports at a time, and fewer of wide datasets.

**Test.** `an_export_waits_until_earlier_ones_release_their_memory`.
