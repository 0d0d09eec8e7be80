# Format 3: encodings and indexes for wide logs

**Problem.** On ad logs with 25 columns, UUIDs, 200,000 campaigns and mostly tiny users, format 2 took 95 bytes per event
against ClickHouse's 50, and as much CPU to load. Its dictionaries were unsorted plain text, so the first look-up of one
auction id hashed 55 million strings (35 CPU seconds), and a query about one advertiser visited every user.

**Roofline.** Two random version 4 UUIDs per event take 29.3 bytes whatever the encoding. Timestamps in microseconds take
5.25 at fixed width, and the values that vary by row about 14. That is 48.5 before any dictionary, per-user table or
index, so ClickHouse's 50 (with hand-made integer keys, delta-coded timestamps and no index) is out of reach while scans
keep fixed-width random access.

**Method.** `write_path load` and `live`, and `userseq load` into one node with 4 threads, on 12 and 60 million events.
The machine was oversubscribed three to six times throughout, and two runs of one executable differ by up to 10% even
side by side. Sizes are exact; CPU figures are comparable only within a row.

## Size

Bytes per event in a run of 728,000 events, from its footer. "Before" is computed for format 2 unless it says measured.

| Data | Encoding | Before | After |
|---|---|---|---|
| Auction id | Sorted binary dictionary with Elias-Fano prefixes (12.0), and codes (2.3) | 38 (measured) | 14.3 |
| URL | FSST (3.4), and codes | 9 (measured) | 3.6 |
| Six values that are constant per user | One slot per entry (0.3), and FSST (0.4) | 7 (measured) | 0.7 |
| Site domain | Run lengths; the codes alone | 1.8 | 0.4 |
| User id | Binary UUID | 2.0 | 0.8 |
| Event id | The version nibble rotated to where packing removes it | 15.75 | 15.25 |
| Seven indexes | Elias-Fano lists | 0 | 1.6 |
| **All, 12 million events** (measured) | | **96.2** | **56.5** |

At 60 million events it is 56.3. Other shapes, all measured:

| Shape | Format 2 | Format 3 |
|---|---|---|
| Narrow, 40 million events; staged | 9.58; 15.6 | 9.54; 11.8 |
| App analytics, 8 million: 150 event types, MD5 user ids, uppercase session UUIDs, 64-bit tenant ids, text event ids | 57.3 | 32.8, of which zstd on the event ids gave 18.9 |
| 10 of 1,000 properties set, a million events in 16 runs | 1,412 | 73 |
| The same in one run, against 19.9 for 10 dense properties | | 38.8 |

A sparse value needs about 9 bits for its row, 11 bytes per event here, of which 10 are entropy. The rest is 500
dictionaries, which a larger run amortizes. Loading such data was slow (11 µs per event), because a batch held every
property densely until it became a slice; [load-speed.md](load-speed.md) continues from there.

## Decisions

- **Unique values are an ordinary sorted dictionary.** The first plan was a plain UUID column with a plane of 16-bit
  fingerprints: no extra bytes, but every look-up reads 110 MB, and grouping and `hold_constant` need a second path. Sorting
  lets Elias-Fano coding drop about as many bits as the codes add, removes repeats such as session ids, and needs no engine
  code. The look-up takes 9 ms, and 18 the first time.
- **FSST, not zstd blocks**, although zstd should store URLs a third smaller. A group key or a step of a binary search needs
  one string, which would decompress a block, and `contains` would need a cache of 550 MB to beat ClickHouse. Compressing
  each string with a terminator also allows bulk decoding: 128 strings per call, then one `memmem` over the buffer.
- **Compact layouts are expanded into the cache** instead of being taught to each kernel. The engine did not change.
- **An index is one ascending list** of `key * entries + entry`. A table of offsets would cost as much as the lists for
  campaigns, whose mean list has four entries, and would need a hash table for integers. Advertiser queries went from 319,
  83 and 187 ms to 28, 8 and 30 ms together with the scan that uses the lists.
- **Dictionaries are merged before the rows are read.** Codes must be final when a block is written. The alternative, to keep
  a run's codes until the end, takes 500 MB; the extra pass takes about 1 ns per value, and leaves one dictionary in
  memory at a time.

Not built, with estimated gains: per-user dictionaries of codes (3.7 bytes), columns derived from another, such as the
advertiser from the campaign (2 to 3), and delta-coded timestamps (1.5). Together they would reach 50, but each makes the
first query of a hot column expand it, about 100 ms per 60 million rows, where the whole query now takes 30.

## CPU

| ns per event, side by side | Before | After |
|---|---|---|
| Wide load, first version of format 3 against the changes below | 3,422 | 2,047 |
| Wide load through a node: ClickHouse 4,850; 0.2.0 (run just after) against format 3 | 3,969 | 2,575, 2,619 |
| Wide live feed: slice, apply, merge and flush | 8,250 | 3,777 |
| Wide base swap | 1,174 | 445 |
| Narrow load | 450 | 430 |
| Narrow live feed, two pairs | 1,256; 789 | 1,190; 910 |
| Narrow base swap, three pairs | 82; 45; 68 | 125; 92; 88 |

The first row also changed slices from a million rows to 250,000, which is what the loader makes of wide rows. Its changes
were not measured apart; these are their shares of the profile before:

| Change | Share before |
|---|---|
| Intern in batches, loading slots and then strings in loops without dependent loads; keep the hash in the slot | 19% of the node, now 6% |
| Do not intern mostly distinct strings while reading | 12% of the loader |
| Gather event ids in a loop without branches | 9% of the loader |
| Give the rows of one session one word, so that sorting need not compare their text | 6% of the loader |

SIMD parsing of UUIDs then saved 55 ns alone. The profile is now flat, except for the kernel's zeroing of fresh pages
(15 to 30% of the node), which is mostly staged files and the cache being read into new memory.

**What failed.**

- The first version made the narrow live feed 25 to 50% slower. Choosing a layout took five scalar passes, and entries of two
  rows were stored per entry and decoded with a mispredicted branch each. One vectorized pass and a minimum of 4 rows per
  slot removed most of that. The base swap remains slower: it marks codes, tests layouts and tries indexes.
- Dropping the largest index first let 40 sparse properties crowd out the one dense integer. Indexes are now ranked by bytes
  per value.
- Compressing with four interleaved FSST cursors saved 12 ns per event, which is within the noise.
- Reading only the pages of candidate users would not speed up a first query: they are 1% of the entries but the largest
  ones, and are spread over nearly every page. Caching a load's columns, dictionaries and indexes does.
