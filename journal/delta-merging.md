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

## Merges that queries pay for

With those ratios a day of delta still cost queries 1.43 times the CPU of compacted data. By that figure a query spends
about 165 ns on each (user, layer) pair, and a merge 40 ns on each row, so a merge of the whole delta pays for itself
within a few dozen queries. Only the bytes written stood in the way.

| Option | Outcome |
|---|---|
| Fold the delta into the base during the day | Rejected on paper: one fold writes ten times the delta. |
| A very low ratio for cached layers | Rejected on paper: it spends the same CPU with no queries as with many, and at full ingest too. |
| **Cache up to an eighth of the store, and merge when scans have spent the merge's cost** | Built. |

Each layer sums the users that scans have read from the layers below it. Two things had to change for a cached layer to
be this large. A load or a deletion used to force it to disk, which would now stall the follower for a whole day's delta,
so they mask its backing files too. And reaching 256 files used to rewrite all of it; now only the small files are merged.

One query a second, one run each, on a quiet machine (Zen 3). The dense feed ran for 300 epochs.

| | Sparse, before | after | Dense, before | after |
|---|---|---|---|---|
| Runs per user | 2.81 | 2.05 | 4.83 | 3.85 |
| Layers | 7.8 | 5.7 | 6.8 | 5.3 |
| Amplification of runs | 5.83 | 4.80 | 2.91 | 2.91 |
| With the log | | 7.3 | | 5.2 |
| Merging, µs per event | 2.2 | 12.6 | 0.29 | 0.36 |

12.6 µs is 0.15% of a core for a store of 93 million events. In a real node with 500 million events, a day of delta then
cost 1.13 times the CPU of compacted data, and later, with a billion events and faster scans, 1.20 times.

**Not reached:** an amplification of 4. In the sparse case the log is 2.5 and the first write of each flush over 3.
Omitting the derivable columns (hash, first and last timestamp) from small runs would save about a third of the latter, and
storing only the non-null properties of slices about 0.4, both by estimate; neither was built. Over 900 million events
into a history of 300 million it is 6.2, because the base is rewritten three times. Caching several times the base would
bring that to about 4.5 by estimate, for 5 to 10 GB of heap per node and no gain at production's proportions.
