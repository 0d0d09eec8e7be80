# Merging before the commit of a load

**Problem.** A nightly load replaces a third of the day's live events. Until the deltas are merged, their masks make each scan 1.6 times as costly. The merge takes a node about 12 s of CPU, and every node needs it
at the same moment. [On 48 machines](time-on-48-machines.md), 41 of 2,118 queries failed at 6.2/s, all within a minute of the commit.

## Options

Only the last was built.

| option | why not |
|---|---|
| Merge within the budget | The masked scans alone fill the cores at 6/s, so the merge gets a tenth, and that state lasts minutes. This was [tried](night-and-overload.md#the-night). |
| The replicas take turns, and shares follow | A share that moves is not cached, which costs more than its masks. |
| Split each delta in advance into the rows that the load replaces and the others | It writes half as much again, scans read one more layer until the commit, and the load must probe both outputs. |
| **Build the merge's output while the load is prepared** | |

A prepared load knows which rows it replaces, so the merge runs on its inputs with those masks added. Nothing is in a hurry then, so it runs within the budget, and only in stores of the share.

- **It checks itself.** The output is published only if its inputs have exactly the masks that it assumed. Otherwise it is dropped, and the merge after the commit remains.
- **It holds no claim.** A claim would stop purges until the load ends. Ordinary merges skip the inputs, and any other merge discards the output.
- **It is published 2 s after the load is visible,** not when the load is applied. Publishing replaces a cached input by its hundreds of files, which the queries of earlier snapshots would have to read.
- **It leaves room for the load.** A tester showed that the first stores' outputs could take the disk space that the others needed for the load itself (`test_load_that_fits_commits_after_queries`).
- **The commit waits longer for slow replicas,** since preparing takes longer, and the scans of an unprepared replica move to peers that have not cached them.
  The simulation's `a_commit_waits_for_a_slow_replica_as_long_as_the_others_have_needed` tests it.

## Result

[On 300 machines](full-size-0.6.0.md) at 10 queries a second, no query failed while the load was prepared, which took 90 s. In the two minutes after the commit and the expiry, 189 of 1,220 failed. There is no run of the same cluster without
prepared merges, so **their gain alone is unmeasured.** Release 0.5.0 failed 30% for four minutes at half that rate.
