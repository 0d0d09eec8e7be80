# CPU cost of loading and applying events

**Problem.** A bulk load should reach 5 million events per CPU second (200 ns per event), and three replicas should apply
5 million live events/s on a fraction of 32 cores.

**Design.** One build path serves live epochs, loads and merges: decode one block's worth of a hash range from every
source, group by user, sort by time, encode. There is no k-way merge heap; sorted inputs are detected and cost linear time.

**Roofline.** An event is about eight integers that are encoded twice, decoded once and sorted twice. At about 1 ns per
value and pass and 10 ns per sort, that is 45 ns, plus 45 ns to read Parquet. The rest is cache misses in the gathers and
page faults.

**Method.** `write_path load` on 40 million events of the peers dataset, and `write_path live 94000 180`, on tmpfs. CPU
ns per event, one replica, no network. The machine was shared and oversubscribed (load 35 to 110 on 32 cores), so
versions ran at the same time; single readings vary by 15% or more.

| Bulk load | read | slice | validate | cut | stage | build | total |
|---|---|---|---|---|---|---|---|
| First version, three runs | 54-65 | 114-149 | 9-11 | 61-71 | 12-14 | 86-126 | 337, 364, 436 |
| Final, three runs | 44-49 | 71-79 | 9 | 4-5 | 11-13 | 62-67 | 201, 215, 218 |
| Final, all 300 million events | 47 | 69 | 9 | 5 | 12 | 82 | 224 |

| Live | slice | apply | merge | flush | total |
|---|---|---|---|---|---|
| First version, three runs | 119-137 | 301-364 | 193-203 | 43-52 | 658, 677, 752 |
| Final, three runs | 70-75 | 228-253 | 157-177 | 38-40 | 492, 524, 541 |

The gain in `read` belongs to the Parquet reader. A nightly load takes 90 to 160 ns per event to prepare, and a base swap
35 to 50 ns per stored event.

| Change | Gain alone |
|---|---|
| Cut slices by copying bits and whole small dictionaries | cut 65 to 4; staged bytes 18.3 to 19.8 per event |
| Group users by a distribution sort of row spans instead of a hash table, together with packing several values per step | slice 122 to 80, apply 348 to 280, merge 172 to 138 (not measured apart) |
| Probe from the new layer unless it is four times denser | apply 298 to 234 |
| Intern a slice's small dictionary in order instead of on first use | build 80-103 to 68-71 |
| Align appends to 2 MB | In a separate test on ext4, the share of a file mapped in huge pages rose from 70% to 98%; the effect on scans was not measured |

**What did not help.**

- Smaller slices, to keep the gathers in cache: 250,000 rows cut the slice stage from 75 to 58, and added as much in cut,
  validate and build, because there are four times as many dictionaries.
- Checking UTF-8 once per dictionary instead of per string, skipping range checks that a column's packing implies, and
  turning off the allocator's purging: all within the noise. The first two were kept.
- The first probe read the sparser run and searched the denser. That is wrong for a live epoch: its late events give it
  a time range that rules nothing out, whereas the older run's range rules out nearly all of the new rows.

**In a real node** the cost is higher. 150 million events through the command line, on the loaded machine and under
`perf`, took 490 ns per event in loader and node together, before the last two changes; 28% of it was the kernel zeroing
fresh pages.

**Format 2 and a direct slice encoder.** These were measured together, in three alternating runs of `measure_load.py` on 200
million events (16 quiet Zen 3 cores, one replica, TLS):

- Columns are scattered from the batches into the packing buffer, with no table in between, and rows are sorted as 8-byte
  keys instead of 24-byte spans. `write_path live` shows this stage alone: 119 to 93 ns.
- Builds unpack 256 values at a time, several per load. The base swap shows it alone: 60 to 48 ns in the dense feed, but 41
  to 44 in the sparse one, so the gain is not established.
- Slices store no user hashes, and those of loads no batch indexes.

| | Loader CPU s | Node CPU s | Million events per CPU s | Loader memory | Peak bytes per event |
|---|---|---|---|---|---|
| Before | 61, 64, 65 | 49, 37, 36 | 1.81, 1.97, 1.99 | 2.5 GB | 26.6 |
| After | 49, 54, 54 | 33, 34, 32 | 2.44, 2.29, 2.32 | 1.7 GB | 24.6 |

I expected twice that gain, from a profile in which the kernel's page zeroing took 23%. That was an artefact of a crowded
host: on the quiet one it is under 1%, and the profile is flat (zstd 8%, ordering rows 10%, scattering 8%, packing 6%,
unpacking 6%, TLS 2%). The goal of 5 million would need each event to be encoded once instead of twice.

The peak on disk is still 2.6 times the stored size. Prepared runs do not survive a restart, so the staged slices must stay
until the commit is flushed. Freeing them sooner needs durable prepared loads; a load in several commits avoids the peak.

**UUID event ids** as two 64-bit columns cut a base with UUID ids from 44.8 to 22.1 bytes per event, and the bytes that
runs write from 87 to 43. Each merge now formats and parses them, so the live total rose from 1,199 to 1,330 ns. User ids
stay text, because scans borrow them and there are few.

**Other shapes** (live total, ns per event, one run each): a million pages 531, 200 event types 579, second-resolution
timestamps 519, two bots of 10 million events 423, 10 events per user 753, UUID ids 1,074.

**Size.** The peers dataset takes 9.64 bytes per event: 30 bits of timestamp, 29 of event id and about 18 of codes. The
goal of 9 is missed. Elias-Fano coding would save about 9 bits of a timestamp by estimate, but gives up the fixed-width
access that scans depend on, and predicting event ids from timestamps would only fit this one generator.
