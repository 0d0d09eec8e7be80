# When to merge delta layers

**Problem.** A scan pays for each (user, run) pair (see `storage-layout.md`), which asks for frequent merges. The limit
on bytes written, eight times the stored delta, asks for few.

**Method.** `write_path live`, one store, one flush per 60 epochs, on a shared machine; the counts do not depend on load.
Amplification is bytes written by the store (not the log) over the size of the same events in the base.

- *Sparse*: a whole day at production density, 72 events per user per day:
  `live 117 86400 '{"event_count":93000000,"live_batch_size":117}'`.
- *Dense*: a sixteenth of 1.5 million events/s for ten minutes:
  `live 94000 600 '{"event_count":5000000,"events_per_user":60}'`.

A layer is merged with all smaller ones when they hold *ratio* times its rows. Means are over the whole run, base included.

| Policy | Sparse: amplification | layers | runs per user | Dense: amplification | layers | runs per user |
|---|---|---|---|---|---|---|
| Ratio 2.5, every merge on disk | 15.8 | 10.8 | 3.13 | 1.8 | 8.1 | 6.15 |
| + cached merges, + eager merges of tiny unflushed layers | 6.1 | 9.2 | 3.13 | 1.8 | 8.1 | 6.15 |
| ratio 0.9 | 6.5 | 8.9 | 3.08 | 2.6 | 7.4 | 5.44 |
| ratio 0.5 | 6.2 | 8.7 | 3.04 | 3.1 | 7.1 | 5.14 |
| **ratio 0.5, and 0.125 for cached layers** | 5.8 | 7.8 | 2.81 | 3.1 | 7.1 | 5.14 |

Lower ratios for the large layers were tried afterwards, with two more feeds: a day replayed in 42 flushes
(`live 4000 2500 '{"event_count":93000000}'`) and 100 flushes into a nearly empty store
(`live 4000 6000 '{"event_count":1000000,"events_per_user":28}'`). Each cell is amplification / runs per user.

| Ratio | Sparse | Dense | Replayed day | Empty store |
|---|---|---|---|---|
| **0.5** | 5.8 / 2.81 | 3.1 / 5.14 | 3.5 / 3.08 | 6.1 / 3.83 |
| 0.25 | 7.4 / 2.68 | 3.9 / 4.94 | 4.7 / 2.97 | 7.5 / 3.43 |
| 0.15 | 9.1 / 2.59 | 4.5 / 4.83 | 6.6 / 2.89 | 9.7 / 3.19 |

A ratio of 0.25 saves about a tenth of a run per user and leaves no room under 8x for the log, whose slices add about 2x.

**The wrong guess** was that amplification equals the number of tiers, about five. The dense test, run first, seemed to
confirm that there was no problem. But a minute of production traffic has about one event per user, so each row carries a
user hash, a user id, a first and a last timestamp and its share of a dictionary: about 40 bytes instead of 10. The small
tiers cost three to four times their nominal share.

**Cached merges** separate durability from layout. Each flush is written once. Small flushed layers are merged in
memory, where queries read them, while the manifest keeps listing the original files; a real merge happens at 256 files
or 1/32 of the store. Since these merges write nothing they can be eager. The price is memory (at most that 1/32), a
merge after a restart, and CPU: merging rose from 0.8 to 1.5 µs per event in the sparse test, which at that rate is far
below 1% of a core, and from 170 to 230 ns in the dense one.

**Not reached:** 4x in the sparse case. The first write of each flush is about 4x by itself. Omitting the derivable
columns (hash, first and last timestamp) from small runs would save about a third of it, by estimate; it was not built.
