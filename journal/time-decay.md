# Cheaper time decay, and sums without hashed groups

**Problem.** Time decay was the costliest shape of the analyst mix in the evening: 2.35 ns per event on narrow data and 4.0 on wide logs with realistic
purchases. The aim was 0.6, and 0.3 for first and last touch. **Both were missed.** Time decay became 1.3 to 1.4 times cheaper, and the others did not change on a node.

**Method.** 100 million events and 10.8 million live ones, on a Xeon whose other cores ran compilers (load 25 to 170). One build varied between 0.9 and 1.5 ns, so
two builds ran at once on one core, and only figures of one row compare. The harness has only storage and the engine, five delta layers and 16 queries per
shape. *Wide* has 667 events per user and a purchase rate of 0.017. Figures are CPU ns per stored event.

## Roofline

About a quarter of the events are touches of a user who converts, an estimate from the generator's rates. Each needs an exponential and a 16-byte addition
to its group. Alone, on that busy machine, those loops take 0.7 to 0.8 and 0.8 to 1.0 ns. With unpacking that is **about 0.5 ns per event**, not the 0.2 of
[the earlier estimate](many-runs.md#roofline). The two loops were 31% of the old profile. The rest was spread over spans, searches, lookups of groups and prefetches.

## What each change gained

| change | data | before | after | kept |
|---|---|--:|--:|---|
| In the general passes: running sums in place of a loop per span, a queue of prefetches, degree 10 (on two cores) | narrow; wide | 2.07; 2.95 | 1.72; 2.62 | the degree |
| Instead, a scanner of its own with one fused loop and tables by the codes of each run | narrow; wide | 2.06; 2.80 | 1.38; 2.22 | yes |
| That loop split in two, for shorter dependency chains | narrow | 1.53 | 1.52 | yes |
| Weighing 256 rows at a time, and reading codes only when they are credited, to stay in the first-level cache | narrow; wide | 1.43; 2.06 | 1.48; 2.10 | no |
| With that, a pass that prefetches the large table | wide | 2.10 | 2.03 | no |
| Edges found by a search without branches, and segments as increments | narrow; wide | 1.24; 1.90 | 1.24; 1.93 | no |
| Last touch sums by packed ids, and tables by id are ranked by their sizes alone | narrow; wide | 0.51; 0.68 | 0.50; 0.52 | yes |
| All that was kept, for time decay | narrow; wide | 1.79; 2.47 | 1.26; 1.82 | |

The parts of a row were not timed apart. With AVX2 forced, time decay on narrow data takes 11 to 13% longer. The general passes of the first row, the new
scanner and its AVX2 build gave the same bits.

On whole nodes with one thread and 2.1 GB, ten new queries per shape alternated between the builds, on data of the same seed. The later build also has other
changes of that day. Three rounds after the first, before and after:

| shape | narrow | wide |
|---|---|---|
| time decay | 2.77, 2.30, 2.17; 2.56, 1.61, 1.71 | 3.03, 3.09, 3.57; 2.36, 2.44, 2.84 |
| last touch | 0.78, 0.73, 0.63; 1.05, 0.72, 0.59 | 1.11, 1.08, 0.96; 1.00, 1.09, 1.10 |
| first touch | 0.42, 0.37, 0.31; 0.48, 0.45, 0.34 | 0.29, 0.31, 0.31; 0.39, 0.31, 0.33 |

So the harness's gain for last touch did not show on a node, and first touch was slower in every round. In the first round after the start, last touch cost the
later build two to three times as much. None of this was profiled.

## Design

- **Two scanners, one result.** Which scanner takes a user depends on the runs, so they share the weights, their exact sums, the order of the rates and the
  rounding. A weight now counts as at least one unit, in place of a count that was added to every sum.
- **Tables by code.** A touch needs no lookup. A run's table is translated once, when the scan leaves the run, and is allocated only when the rows so far pay for it.
- **Costs.** Up to 16 MB per run and thread, and 16 bytes per id in each shared table.

## Wrong guesses, and what was left

- **That the reading loop was bound by latency, by the second-level cache, or by mispredicted edges.** Three rewrites each removed one of those, and none changed the
  total. Memory bandwidth or the other hyperthread may be the limit. There were no hardware counters to tell.
- Adding straight to a float that holds the rounding offset would save an instruction, but leaves room for only 128 conversions in a group. Not built.
- One limb per weight is too imprecise for short half-lives, and a table for the exponential saves nothing with AVX2. Both were only estimated.
- Linear and position-based credit still use the general passes, at 1.7 and 2.3 ns where time decay took 1.4. Their 128-bit additions are 30% of the linear model.
- About a third of last touch is searches and their cache misses. A cached link from each conversion to its previous touch might halve the query. Not built.
