# Stored parse settings and aliases

## The problem

Up to 0.4.0 the other rows of a write decided what `1.250`, `01/03/2026` and `120.0` meant. Each write was consistent, but two were not:
one batch stored the browser version `120.0` as `120`, and the next, which also had `17.2`, as `120.0`. Likewise the first row of NDJSON
decided whether `eventId` was the id. Sixteen known issues had one of these causes. The patches had been a lookup of every other reading of
a row, a record of readings per load, a survey passed between the slices of a frame, and a record of each property's first column.

## The design

A dataset stores its settings, and a value depends only on those, its cell and its type. A row *claims* the settings that it used. Claims
count once the whole row is valid, travel with the batch, and are merged by the catalog command that commits it. One function,
`ParseSettings::merge`, finds the contradictions between rows, files, parts and concurrent writes. A batch whose settings are already stored
takes the ordinary commit path.

| Question | Rejected | Chosen |
|---|---|---|
| When to infer | Survey every write while a setting is absent: a dataset of ISO dates never gets a date order, and would read each file twice forever. | `0.5` proves its own setting. Only `1.250` starts a survey. |
| A contradiction under `--rejected-rows` | Skip the row: a German file would lose `3,5`, and keep `1.250` as a fraction. Which rows are skipped would also depend on the order of threads. | Fail the write. |
| Is an option stored? | Never: after `--decimal-separator comma`, the next batch would infer a point. | If the write needed it and the dataset has none. |
| Dates in a `string` | Always convert, which refuses a JSON feed with `01/03/2026`. Never convert, which splits existing values. | A sixth setting, per property. |
| Types of unfinished parts | Share them, so that parallel parts agree: an attempt that never finished decided a type. | Only finished parts and the samples of `load-begin` count. Parts that disagree are refused. |
| `07` and `7.0` in different parts | Let `07` store the float labels `text`: a later `456.0` from pandas would silently become another user. Compare only within a load, as 0.4.0 did, which needs a second record beside the settings. | A setting, `id_spelling`, so that the same merge refuses them in any two writes. |
| Settings of a table | The dataset's as options, which turns `0.5` into text under a comma; or as stored settings, which reads `0.5` beside `1.250` as 0.5 and 1250, since a table claims nothing. | Its own proof, then the dataset's, then the usual reading. |
| Serial dates in a property | Convert them: the file does not show whether it counts from 1900 or 1904. Refuse every column of such numbers, which ids and amounts are too. | Refuse them where the name or the setting says date. |
| Invalid rows in the survey | Validate every row, which parses each timestamp twice. | Validate only a row that has a new observation. |

## Wrong guesses

- I assumed that any proof of a separator could decide all columns. A semicolon file with the price `1.250` and the latitude `52.52` then
  stored 1.25. One column now never overturns the usual reading of another; the write is refused instead.
- I left an ambiguous value an invalid row. Once a repeated header no longer made a column text, every `11/02/2026` in it was skipped, and a
  replacing load emptied its range. A missing setting now fails the write.
- I made the JSON string `"null"` no `event_id`, as in Arrow. NDJSON exports then did not read back unchanged, so I undid that.

## The speed of CSV

0.4.0 [seemed to load CSV half as fast](cost-of-fixes.md) as 0.3.0, but each had read its own generator's files, and those of 0.4.0 quote every
string. These are the client's CPU seconds for `userseq load` into a new dataset on one node. The release builds ran alternately on two cores
of a busy 32-core machine.

| Files of `userseq generate --file-format csv` | 0.3.0 | 0.4.0 | now |
|---|---|---|---|
| 6 million narrow events from 0.3.0, 477 MiB | 7.38, 6.98, 8.24 | 9.44, 9.08, 8.84 | 7.57, 6.82, 6.42 |
| The same from 0.4.0, 520 MiB | 9.34, 9.23, 9.00 | 12.18, 11.78, 11.28 | 7.67, 8.60, 7.52 |
| 2 million wide events from 0.3.0, 678 MiB | 8.87, 9.44, 9.39 | 11.23, 11.10, 10.90 | 7.38, 7.52, 7.58 |

So quotes cost a factor of 1.25, and the reader of 0.4.0 another 1.2 to 1.3; together 1.6. The node took 0.9 to 1.5 s for narrow files and 1.7 to 2.2 s
for wide ones with every build. "Now" precedes the hashing of files for generated ids.

Removing second readings, with a fast path for short integers, took one run of the narrow files from 8.68 s to 6.56 s, and of the wide ones
from 10.86 s to 9.53 s. The rest came from three changes that were measured only together:

- A quoted field is split by one word-wise scan in place of two calls of `memchr`.
- The survey skips words in columns that are known to be text.
- The one thread that cuts chunks visited every quoted field. It now starts at the last quote that follows an ordinary character, after which no
  field is open. That serial work probably explains why wall time had grown more than CPU time on 32 cores; this was not measured.

With the hashing of files, these are the CPU seconds of client and node together. The builds alternated, unpinned, at a load average of 50 to 80.

| Files from 0.3.0 | 0.3.0 | now | ratio of medians |
|---|---|---|---|
| Narrow | 8.00, 7.63, 8.46 | 8.33, 8.45, 8.39 | 1.05 |
| Narrow, without `event_id` | 7.24, 7.32, 7.03 | 9.26, 7.82, 7.82 | 1.08 |
| Wide | 11.32, 11.46, 11.22 | 10.40, 10.04, 9.91 | 0.89 |
| Wide, without `event_id` | 9.71, 10.37, 10.57 | 8.92, 8.41, 9.45 | 0.86 |

Five more pairs of narrow runs took 4 to 12 s; the median ratio within a pair was 1.04 with ids and 1.02 without.
So narrow files still missed the speed of 0.3.0. The hash was not among the client's top 24 symbols. Validating UTF-8 row by row took 4% of its time, and
interning strings 8%.

Three more changes closed the gap. These are the client's instructions, by callgrind, for 600,000 narrow events from 0.3.0, in millions:

| Build | With `event_id` | Without |
|---|---|---|
| 0.3.0 | 5,746 | 5,361 |
| Before | 5,587 | 5,191 |
| UTF-8 is validated once per chunk, and `2026-11-13T09:30:00.25Z` is parsed by position; not measured apart | 5,192 | 4,801 |
| Also, ids of plain digits are parsed eight at a time, and skip the checks for floats and null words | 4,746 | 4,512 |

Instructions alone would have misled: the slower build already had fewer than 0.3.0. These are the CPU seconds of client and node, from five alternating
rounds of `benchmarks/compare_csv_loads.py` on 8 cores of a quiet machine:

| Files from 0.3.0 | 0.3.0 | With all three | ratio of medians |
|---|---|---|---|
| Narrow | 9.76, 8.74, 9.40, 10.26, 10.24 | 8.48, 8.21, 8.92, 8.55, 7.81 | 0.87 |
| Narrow, without `event_id` | 8.41, 8.46, 8.09, 8.14, 8.22 | 7.59, 7.42, 6.92, 7.03, 6.97 | 0.85 |
| Wide | 10.69, 10.83, 9.84, 11.49, 10.89 | 9.97, 9.26, 10.24, 9.75, 9.50 | 0.90 |
| Wide, without `event_id` | 9.89, 9.91, 9.39, 9.42, 10.12 | 8.61, 8.15, 8.67, 8.56, 8.38 | 0.87 |

Splitting rows, which a new dataset does twice, takes 19% of the client's time, and interning 9%. Neither was changed.
