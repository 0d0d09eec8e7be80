# Time windows for long histories

**Problem.** A swap rewrote the whole base every night: 3,669 bytes per nightly event with 390 days of narrow data, against 583 with
60. A cold 7-day query read 122 MB from the long history, and a sixth of that per daily event from the short one. But every further run that holds a user
costs a scan about 10 ns and a search for each event type, so dividing the base by time can slow the main job.

**Design.** The store as it was becomes the *open* part, with the same merge policy. A swap gets several outputs, which tile the
time line, and the old ones are *sealed*. Each output is built from the same inputs under a mask of the other times, so the build, the
visibility rule and the probes for duplicates do not know about windows, and a wrong plan costs only time. A layout has three
lengths in days: *window*, *step* (by which the newest window grows and an expiring one is cut) and *open*.

**Method.** `crates/bench/examples/long_history.rs` runs one store per layout through 35 days, each with 24 live commits, a load of the
same events and an expiry. Every third night, 20 queries of the analyst mix that end then run on each layout in turn, and all
answers must be equal. Times are warm thread CPU, without projections, on a machine with a load average of 60 to 200. Each row is one
run of 220 queries; none was repeated, and the ratios of two scales differ by up to 0.06. The data is small: 86,400 to 518,400 events a day.

## Layouts at 60 days

The cells are bytes written per nightly event, and the CPU of the mix against the single base.

| window/step/open | narrow, 518,400 a day | narrow, 259,200 | wide, 20 events per user, 172,800 | the same, 86,400 | wide, 667 per user, 86,400 |
|---|---|---|---|---|---|
| single base | 583; 18.2 ms | 577; 9.4 ms | 3,291; 20.2 ms | 3,332; 10.0 ms | 3,028; 6.6 ms |
| 28/7/2 | 132; 1.22 | 131; 1.19 | 829; 1.31 | 837; 1.25 | 736; 0.91 |
| 56/14/2 | | 201; 1.11 | | 1,256; 1.16 | 1,126; 0.87 |
| 28/7/9 | 201; 1.16 | | 1,241; 1.12 | | |
| **28/7/16** | **279; 1.09** | **276; 1.07** | **1,674; 0.91** | **1,712; 0.85** | **1,497; 0.75** |
| 28/7/30 | | 409; 0.89 | | 2,471; 0.87 | 2,173; 0.90 |

Before scans numbered the users of a unit from cached merges, the same was worse:

| | single | 28/7/2 | 14/14/2 | 56/14/2 | 7/7/2 |
|---|---|---|---|---|---|
| narrow, 259,200 a day | 577; 8.3 ms | 131; 1.30 | 159; 1.28 | 201; 1.21 | 101; 1.52 |
| wide, 20 per user, 86,400 | 3,332; 10.7 ms | 837; 1.46 | 1,017; 1.51 | 1,256; 1.29 | |

**No layout met both targets**, which were a quarter of the writes and at most 1.15 times the CPU. 28/7/2 meets the first. The main job
comes first, so the default is 28/7/16, which halves the writes. `WindowLayout` keeps all the others, and `open_length` should fall
when pieces get cheaper.

**A short history stays one base** (`night-merges.md`). With 30 narrow days, 28/7/16 wrote 248 bytes against 299 and took 1.21 times the CPU, and 28/7/2
wrote 132 for 1.36. So windows begin at 45 days. That limit was not tuned.

## 390 days against 60, at 86,400 events a day

| | bytes per nightly event | 7-day queries: ms | MB read when cold |
|---|---|---|---|
| narrow, single base, 390 days (7 nights) | 3,669 | 4.7 | 122 |
| narrow, 28/7/16 | 335 against 271 | 3.5 against 3.3 | 9.6 against 8.3 |
| narrow, 28/7/2 | 163 against 130 | 3.8 against 3.5 | 8.6 against 7.6 |
| wide, 28/7/16 | 2,124 against 1,712 | 11.9 against 8.0 | 16.0 against 13.1 |
| wide, 28/7/2 | 1,004 against 837 | 8.6 against 6.7 | 15.7 against 13.4 |

The writes differ because the two histories begin at other days of a window: 35 nights do not average a cycle of 28. In the same phase
they are equal, which a test asserts. The wide queries probably paid for the plan, which then translated the dictionaries of runs
outside their times. It no longer does, but they were not measured again. These runs were not simultaneous, so their times are noisier.

## Erasure

A purge skips the files without a hidden row, and each sealed run is a layer of its own so that it can be rewritten alone. But a
run of 32 million rows has about 50,000 users, and a night that erases 0.003% of them finds one in three quarters of the runs.

| option | verdict |
|---|---|
| Batch the purges of a week or a month | Weekly erasures wrote 785 bytes per nightly event and nightly ones 3,542, against 335 without. But the purge promises to begin within 12 hours. Not built. |
| Overwrite the user's bytes in place | Sorted and compressed dictionaries, checksums, hard links and crashes would each need a design. Not built. |
| Runs that are few users wide and a year long | Adding and expiring a month would rewrite all of them. Not built. |
| **Sealed runs of one block, about 1,700 users** | Chosen. One in twenty has an erased user. |

The benchmark changed for this. Queries now run in the evening, with projections, in three alternating rounds. Both histories are cut
from the same events. `scale` divides the runs and multiplies the erased share, which overstates the cost of a run to scans. The load average was 25 to 150.

| 35 nights with erasure | days | runs | bytes per nightly event | mix, ms | 7 days, ms | MB when cold |
|---|--:|--:|--:|---|---|--:|
| narrow, scale 8: small runs | 60 | 76 | 360 | 11.0, 9.5, 9.8 | 6.1, 5.8, 5.9 | 20.1 |
| | 390 | 587 | 439 | 11.5, 9.9, 10.1 | 6.4, 6.2, 6.3 | 20.1 |
| large runs | 390 | 24 | 2,010 | 9.5, 8.2, 8.3 | 5.5, 5.3, 5.4 | 20.0 |
| wide, scale 16: single base | 60 | 3 | 3,193 | 7.1, 6.9, 7.1 | 5.4, 5.3, 5.5 | 25.6 |
| small runs | 60 | 60 | 1,598 | 7.9, 7.3, 7.5 | 5.1, 5.0, 5.1 | 10.8 |
| | 390 | 639 | 1,976 | 8.4, 7.9, 8.2 | 5.5, 5.4, 5.6 | 10.8 |
| narrow, scale 8, generated for 60 days: single base | 60 | 3 | 572 | 9.1, 8.7, 8.8 | 6.7, 6.4, 6.6 | 37.3 |
| small runs | 60 | 61 | 291 | 11.5, 9.6, 10.3 | 6.5, 6.2, 6.7 | 16.3 |
| the same with 28/7/2 | 60 | 85 | 157 | 13.7, 12.0, 12.6 | 7.2, 6.9, 7.0 | 13.0 |
| narrow, scale 1, 9 nights: single base | 60 | 2 | 580 | 37.7, 38.7, 39.2 | 27.4, 27.9, 28.1 | 224 |
| large runs | 60 | 4 | 475 | 37.9, 38.2, 37.9 | 23.4, 24.3, 24.5 | 104 |
| small runs | 60 | 37 | 324 | 38.5, 37.8, 37.0 | 23.8, 24.8, 24.6 | 104 |

- **Small runs write 4.6 times less at 390 days,** and at their real size cost scans nothing measurable. At an eighth of it they cost a fifth.
- **A quarter of the single base's writes is still not reached.** The default writes half, and 28/7/2 writes 3.6 times less. With the larger runs of
  scale 1, and before the scans' latest changes, 28/7/2 took 1.13 times the default's CPU, so the default stays.
- The generator makes both ends of a history denser. That is probably why 60 days cut from 390 write more than 60 generated days.
- **Plans paid for every old run.** Seven-day queries took 1.20 times as long at 390 days, since snapshots cloned each layer, plans numbered each run's
  types, and projections translated its dictionaries. They now skip old runs, which gave 1.06. The changes were not timed apart.
- **A scan of a year could evict the recent columns.** Several units read each block, so it counted as used repeatedly, and its bytes made
  all else stale. The columns of old windows now do neither. This was found by reading; projections of old windows are not covered.
- **Not measured:** a store with the 17,000 runs of production, the memory of its footers, and users with few events. With 20 a month a small run
  has 50,000 users, and is no better than a large one.

## What failed

- *Equal windows, with the last one open.* 14/14 lost to 28/7 on writes at the same CPU: a short step into a long window costs less
  than a long step, and expiry needs the same trick at the other end.
- *Three runs for 30 days are few enough.* That was the first default, 28/7/2, and it cost up to 1.31 times. On the other hand a single base of 60 days also pays
  for the rows outside the range, which is why windows can beat it on wide data.
- *Masks alone cannot split a base.* The build sized its chunks by all rows, so a window of a 390-day base would have had blocks of a fourteenth
  of the size. It now counts visible rows, and keeps only one input block in memory.
