# A tagged encoding for the catalog

**Problem.** Postcard stores neither names nor tags, so a type in a Raft log or a checkpoint could never gain a field. Each
feature therefore added a side map or a wrapping command: `CatalogState` had 51 fields and 67 commands, checkpoints were
decoded by counting fields, and a manifest had two appendices.

## The candidates

`experiments/encodings` encodes the real types in a release build on one core, and takes the best of five rounds. Each cell is
bytes, µs to encode, and µs to decode. The state has 300 members, 1,200 partitions and 20 datasets of 100 properties.

| | commit of one batch | progress report, 12 ranges | idle state | with 9,000 segments |
|---|---|---|---|---|
| postcard | 54, 0.21, 0.19 | 440, 0.56, 0.41 | 112 k, 93, 264 | 539 k, 633, 1,896 |
| **MessagePack with names (`rmp-serde`)** | 197, 0.44, 0.40 | 1,604, 1.17, 1.63 | 246 k, 244, 407 | 1,568 k, 2,549, 3,765 |
| CBOR (`minicbor-serde`) | 197, 0.50, 0.47 | 1,604, 2.14, 1.87 | 247 k, 275, 518 | 1,573 k, 3,794, 3,906 |
| CBOR (`ciborium`) | 197, 0.45, 1.19 | 1,604, 1.60, 5.43 | 247 k, 266, 1,426 | 1,573 k, 3,777, 10,117 |
| Protocol Buffers (`prost`), one flat message | 50, 0.06, 0.06 | not built | not built | not built |

`prost` is the smallest and fastest, but needs a message and two conversions for each of about 140 types. With a serde format a
field is one line. `rmp-serde` is the fastest of those.

## What it costs

A feed of 1.5 million events a second is about 1,500 commits a second. Their Raft entries grow by 0.2 MB/s and cost 0.7 ms more
CPU a second on each of at most five voters. Whatever is multiplied by the number of nodes stays on postcard, since nodes of two
releases never talk: the changes that go down the tree to 300 nodes would grow by 64 MB/s in all. So do heartbeats, the state that
a lagging node copies, query rounds, and live batches with their relays. These figures are computed from the table, not measured on a cluster.

The files of idempotency keys stay on postcard too. Their type is fixed, they hold up to 130 MB, and MessagePack writes a
16-byte key in about 27 bytes.

## Reading the old files

| option | result |
|---|---|
| Today's types, with `#[serde(skip)]` on new fields | The fields would be missing in the new files too. |
| A frozen Rust copy of each released type | Chosen for manifests and staged files, which have seven types. The catalog's 140 would take about 900 lines. |
| A table of the released layouts, and an interpreter | Chosen for the catalog: 315 lines of JSON and 100 of code turn postcard into a value with names. |

The table was generated from the source of 0.4.0. Random values of it were converted into that release's types and encoded with
postcard again, and gave the same bytes.

## The side maps

Five maps became fields of `Load`, which ended the code that pruned them. Those of datasets became one `DatasetRecords`, and not
fields of `Dataset`: its latest timestamp changes with every batch, which would copy a schema of up to 1,000 properties on every node, and
its reports, up to 16 MiB, would travel in replies. Offsets and pins keep their maps, since they also serve older snapshots.

Precision and source columns could not simply be deleted. `BeginRangeScan` may take a sequence, and a batch with another source column
was rejected, so a replay needs both. A log of 12,000 random commands of all 67 kinds, with 60 checkpoints that 0.4.0 computed from it, checks that
a replay gives exactly the converted checkpoint.

## Wrong guesses

- The layouts of openraft's types were copied from their definitions. `SnapshotMeta` serializes a third field that it does not
  have, which only the sample of a real checkpoint showed.
- Epoch hashes seemed independent of the files' encoding. They covered the postcard bytes of whole structs, including the `Schema`
  of a deletion, so one new field would have made every store count as diverged. They now list their fields.
- Source columns first became aliases both during a replay and when a checkpoint was converted. The random log showed that the two
  orders can give different aliases, so voters would have diverged. They are now converted once, by the first registration of an upgraded node.
