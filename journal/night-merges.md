# The merges of a night

**Problem.** With 30 days of history, every store swapped its base three minutes after the night's load, and all nodes did so at once. Nine
one-core nodes took 438 s for that, and a query cost 0.93 s of CPU meanwhile, against 0.73 s in the evening (`production-day.md`).

**Method.** One store with 30 million narrow events and a day of the feed, which is 10.8% of them. The snapshots of five states were kept,
each with an engine of its own, and 100 queries of the analyst mix ran on them in turn, after 100 to build the projections. Figures are
ns of thread CPU per event in three rounds, on a busy machine.

| state | rounds | against the evening |
|---|---|--:|
| evening | 0.69, 0.70, 0.64 | 1 |
| after the load, which masks a third of the delta | 0.87, 0.87, 0.83 | 1.27 |
| after the expiry too, which masks the base | 0.87, 0.88, 0.83 | 1.27 |
| after a merge of the deltas alone: 0.24 s, 30 MB | 0.70, 0.70, 0.68 | 1.03 |
| after the swap: 2.5 s, 304 MB | 0.60, 0.63, 0.57 | 0.89 |

**The wrong guess** was that the rewrite makes the night slow. It is the masks of the *delta*, and a tenth of the swap's work removes them.

**Design.**
- The replaced deltas are merged when the load commits.
- Expired rows precede all others of their entry, so a scan cuts them off and reads the rest unfiltered. The table has that change
  in every row; it was not timed alone. The count of a snapshot's events no longer reads the masks of whole blocks.
- Nothing is then urgent about the swap, so each replica starts it at a random time within half the purge delay. At the density of the
  production test that is 30 minutes, of which the swaps take about 2% of the CPU.

| not built | why |
|---|---|
| Windows for 30 days | They save at most 60% of the writes, which is about 20 s of CPU per core and day. They cost every query a fifth more (`time-windows.md`), which is hours. |
| Keep the expired rows masked for days | The purge promises to begin within 12 hours, and a night's erasures reach most large runs anyway. |
