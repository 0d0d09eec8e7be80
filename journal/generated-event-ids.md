# Storing generated event ids

A row without an `event_id` is identified by a source (a 61-bit hash and its kind) and a number. Storing both must keep a narrow event under
12 bytes, and ties must stay sorted by their values.

## Size

`write_path` on 30 million loaded events in 39 files, or 10 million live events after compaction. Integer ids take 9.5 bytes
per event, and format 4 took 6.3 without ids.

| Option | Bytes per event |
|---|---:|
| A hash in each row (2 million batches of one row) | 14.3 |
| Load: a dictionary per section, and the rank among ties | 6.9 |
| Feed: the dictionary, and the row number in batches of 10,000, 1,000, 100 and 10 rows | 9.3, 9.7, 11.4, 14.6 |
| Kafka: 16 sources, and the offset, without the [checksum](bugs/bug-topics-of-one-name-share-ids.md) of old brokers | 9.1 |

Positions make staged slices 2.5 bytes larger (11.1 against 8.6), which is about what ranking saves in a run.
**Batches of 10 rows miss the 12 bytes,** and so will a store of over a million batches. A 40-bit source would fit, but two of a
bot's batches would then collide and lose events. A dictionary per run was not built: it could have 32 million entries.

## CPU, in ns per event without ids

Single runs on a busy machine.

| Step | Load | Live, one replica |
|---|---:|---:|
| Format 4 | 312 to 340 | 630 to 670 |
| A pooled (source, number) for each row | 444 | 926 |
| The number in the word, one pooled entry per source, and cuts that copy bits | 365 | 788 |
| One hash look-up per pooled source in place of one per row | 359 | 720 |

The guess that a pooled entry per row would cost 10 ns was wrong: every cut and merge pays it again.
Through `userseq load` on one node, three alternating runs gave 2.59 to 2.79 million events per CPU second without ids (0.4.0: 3.14
to 3.33), and 2.09 to 2.19 with ids (2.45 to 2.80). The stages of `write_path` explain little of the second loss (361 against 351).

## Bots

Copies of one id may have other values, and so lie in other time slices. A write therefore ranks and deduplicates a large
timestamp first, in up to 12 passes. For 10 million rows with one integer property, a load took 1.8 µs per row (1.3 before) and a
reload 2.3 (7.2), with a peak of 416 MB (214). With unique 84-byte strings and a limit of 400 MB, a test build took 372 s for the load.

## Migration

The first plan was to replay old logs up to an upgrade sequence, and then to rewrite each store with ranks. It needs every replica,
split and retained snapshot to agree on that moment. Instead, an old row's source is a hash of its values and its number is its
occurrence, so ids are equal exactly if the old identities were. Nothing is rewritten, and no crash can interrupt it.

The first version hashed integers as millionths in exports, but not in probes. Loading each sample's export back found it.

## Changing a stored function

In 0.5.0 four sources depended on something other than the input: a stream's on `append`, a batch's on the types of its properties, a frame's on
bytes that Arrow leaves undefined, and a message's on too little, the name of its topic. Each correction changes ids, so an input of 0.5.0 would count twice.

| Migration | Outcome |
|---|---|
| None: keep the old source as a prefix, and let the replicas compare values | Two keyed batches have no rule, and a feed without ids would compare all its ties. |
| A version for each dataset, fixed at its creation | It has no gap, but a dataset of 0.5.0 would lose events for good. |
| For Kafka, the first topic id of a name keeps the old source | The first consumer after an upgrade may be of the second cluster. |
| **Rows before the end of the dataset's recorded hours keep the old functions** | Chosen. The first registration of a newer node fixes the bound, and a backup carries or implies it. |

Backfills before the bound keep the old bugs, and one event with a wrong clock raises it. A CSV or NDJSON export has no bound, so a dataset that is created from one does
not recognise the frames and messages of 0.5.0. The same registration records the last commit under the old rules of repeats, since one replica may have flushed a commit that another replays.

Null words could not be decided from the input alone. Hashing the word even where it is read as null makes R's CSV differ from the same rows in Parquet. Ignoring
only bare CSV fields makes `none` and null one value in every CSV feed. The catalog therefore records which `string` properties were `unknown`.

## The main job, with ids and with a key

Three local nodes, each with two threads and 1.5 GB, ran these steps once with ids and once with `--declared-key`:

```sh
userseq bench evening --events 30e6
userseq bench mix --rate 5 --feed-rate 3750 --duration 30s
userseq bench nightly --rate 5 --feed-rate 3750 --duration 45s --expire
userseq bench mix --rate 5 --feed-rate 3750 --duration 20s
```

| | Queries | Errors | Answers and snapshots' event counts that were compared with the reference | Differences |
|---|---|---|---|---|
| Ids | 525 | 0 | 64 and 106 | 0 |
| Key | 644 | 0 | 64 and 134 | 0 |

The nightly file had a million events. `campaign` and the key were [renamed](schema-changes.md) as the third step began. The base swaps are spread over hours, and had not all ended.
The machine's load average was up to 120, so the times say nothing: the history's commit took 64 and 120 s.
