# Reading event files

A bulk load may spend 200 to 500 ns of CPU per event, so Parquet decoding got a budget of 60 ns. Live text batches have
to parse at millions of events per CPU second. And no file may be misread silently.

All figures come from `cargo run --release -p userseq-formats --example read_speed -- FILE` on a 5-million-event file of
the comparison dataset (nine columns, zstd), on one thread of a 32-core machine that others kept at a load of 15 to 75.
Runs on a busy hyperthread took up to 1.8 times as long; the tables give the typical quiet runs.

## One conversion for every format

Derived event ids depend on typed values, so `0.1234565` must give the same decimal from CSV, JSON and a Parquet double.
Every format therefore yields the same `Cell` enum, and the rules exist once. Arrow batches are converted column by
column, and only a batch that fails is converted again row by row, to name or reject its rows.

| Parquet, cumulative | ns per event |
|---|---|
| `Cell` loop for every column but dictionaries; 128k-row batches; glibc allocator | 94 to 101 |
| Vectorisable loops for null masks, integer ids and timestamps; nulls of numbers skipped; 64k-row batches | 70 to 80 |
| The same with mimalloc, as in the binary | 38 to 41 (first run 50 to 68) |

The second row's changes were measured only together; the first profile charged about 7 ns to the null masks and 3 to
the ids. I expected the conversion to be the main cost. It was page faults: glibc returned each batch's megabyte buffers
to the kernel. Raising its mmap and trim thresholds gave the same 42 ns as changing the allocator. zstd is now about half
of what remains, so there is little headroom.

## Text

| 1,000-event bodies | ns per event |
|---|---|
| Arrow stream | 58 to 73 |
| CSV | 302 to 346 |
| Parquet (mostly set-up per file) | 324 to 370 |
| NDJSON through serde_json with raw values | 590 to 640 |
| NDJSON with a fast path for flat objects without escapes | 420 to 430 |
| The same with `memchr` for the end of a string | 345 to 410 |

`memchr3` for the end of a CSV field gained nothing (333 against 329 ns): fields are about ten bytes. Reverted.

CSV is split by our own code, not the `csv` crate, which was not measured. That crate does not report whether a field
was quoted, which decides whether spaces and `\N` are data, and it reads `a, "b"` with the quotes as part of the value.
Cutting a file for parallel parsing needed a quote scanner anyway.

One thread cuts a text at row ends and others parse the pieces. Seeking to offsets would parallelise the cutting too,
but cannot know whether an offset is inside quotes, and does not work for gzip or pipes.

## Ambiguity

Inference from a sample fails on the first late value, after the dataset exists with the wrong type. So it reads the
whole file, collecting a set of bits per column whose union does not depend on order. The same pass settles `01/02/2026`
and `1.234`; for an existing dataset it runs only when such a value turns up.

The header is the first line that names the required columns under some delimiter. That replaces delimiter statistics and
title detection with a test that cannot be wrong silently.

A checker that re-saves a sample in about a hundred ways found one silent fault: a single stray value made `revenue` a
string for good. The load now warns. Event types that differ in case or punctuation stay distinct, since names are
compared bytewise; a dry run points them out. Our own tests found that a cut-off `2024-03-1` and `…+0` parsed.

## Corrupt bodies

Changing one to three random bytes of small bodies made the Parquet library panic in 88 of 60,000 uncompressed files and
18 of 60,000 with Snappy, and never Arrow IPC, CSV or NDJSON. With `panic = "abort"` one such request would have stopped a
node, and the client's retries the others. Release builds now unwind, and a hook aborts on every panic outside a decoder.

The sizes that a Parquet footer and Arrow buffers declare are checked before decoding. A Parquet page header can still
claim up to 2 GiB more than its footer says.

## Quoting

Three rows of an unquoted TSV file with `"red shoes`, `hats` and `tv 55"` are also one valid row of RFC 4180. No row can tell,
so the whole file decides, in a pass that starts only at the first backslash, or the first quote of a tab-separated file.
If every line has the header's number of fields, quotes have protected nothing. Spark's `\"` is settled by parsing the file
both ways.

Comma-separated files are usually quoted, so they get no such pass, only a check of fields that span lines. Its first
version counted the delimiters of the inner lines, which free text in a large file would have matched by chance. It now
needs a timestamp in the right field, and in the first line too: the round-trip test found a quoted id that ended in a line break.

The same test found that `"a\\"` is well-formed both ways, so only an odd run of backslashes counts as Spark's. It also
pins a JSON `event_id` of `"null"` as an id. In Parquet that string is null, because `astype(str)` writes it.

## Changed readings

Reading `101.0` as `101` changes an event's identity, so a file that 0.2.0 loaded would be added again. Considered:

- Reading old datasets the old way keeps the misread for good.
- Refusing such rows if they are older than the upgrade also refuses every backfill.
- Matching both spellings in storage makes identity intransitive.

Readers record the changed values, and the writer [looks their events up](bugs/bug-known-13-reload-sample-misses-old-rows.md).

## Wide logs

CPU seconds of `load --dry-run` on four cores of a machine at a load of 90, as the median and range of five alternating
runs. The files have 25 columns, with UUIDs, URLs and user agents.

| Input | 0.2.0 | Now |
|---|---|---|
| Parquet, 3 million events | 2.68 (2.13 to 3.93) | 1.71 (1.68 to 1.92) |
| CSV, 300,000 events | 1.31 (1.09 to 1.34) | 1.16 (1.00 to 1.22) |
| NDJSON, 200,000 events | 0.96 (0.80 to 1.20) | 1.11 (0.89 to 1.20) |

A quarter of the Parquet time went to interning strings that hardly repeat, mostly in growing the hash table. A column now
stops that if half of its first 1,024 values are distinct, which alone gave 2.00 against 2.87. Reserving the text buffers gave
the rest. The text readers gained an eight-byte search for delimiters and a shortcut in the survey, measured only together
with the new checks of each value. Their differences are within the noise: an earlier series had NDJSON at 1.19 and 1.08.

## Maps in Parquet and Arrow

A file's schema does not list the keys of a map, and in Google Analytics one key is an `int_value` in one row and a `double_value` in the next.
Expanding the keys into Arrow columns would need a pass before the header is known, which a stream cannot give, a common type for each key, and memory
for rows times keys. So an input with a map is read by row, with a header that grows, through the code that reads NDJSON. A test compares the two formats.
Its speed was not measured. Dropping the map with `--rename` restores the conversion by column.
