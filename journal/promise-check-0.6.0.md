# The promise check of 0.6.0

A model that wrote none of this release's fixes ran this check and wrote this page. It recorded requests and replies on real processes under load and faults, and
compared them with [the promises of 0.5.0](../docs/guarantees.md). The ids, such as G2, are those of the list of promises at commit `82325100`. [Earlier checks](promise-check.md) describe the tools.

**No run found a wrong or partial answer, or a lost or doubled event.** Two promises about error codes are broken, and runs on saturated cores had failed queries.

The executable was an optimized build with the changes of product code up to `e4de4649`. It also had the restart delay of `fbd156b0`. It lacks one later commit, which skips the reassignment of ties for later copies in a stream, and copies fewer chunks of a Python frame.
Up to six clusters shared eight cores with each other and with builds, at a load average of 30 to 310, so the times say nothing about speed.

## Runs

| Tool | Run | Seed | Faults | Commits | Answers compared | Wrong | Other failures |
|---|---|---|---|---|---|---|---|
| Checker | The default faults, until `pause-partition` stopped it | 60101 | 12 | 10,104 | 9,849 | 0 | 1 of the first violation; 124 under overload |
| Checker | Ten faults, at a third of the rates | 60101 | 10 | 1,724 | 2,085 | 0 | 0 |
| Checker | Random faults with windows, until `pause-partition` stopped it | 60104 | 5 | 4,461 | 3,795 | 0 | 1 of the first violation |
| Checker | `pause-partition` three times | 60110 | 3 | 3,076 | 1,885 | 0 | 0 |
| Checker | Secured: `check-access`, `purge`, `back-up` | 60102 | 4 | 11,679 | 11,923 | 0 | 288 under overload |
| Checker | Secured: `back-up`, `restart-zones`, at a third of the rates | 60102 | 4 | 446 | 576 | 0 | 0 |
| Checker | An upgrade from 0.5.0, then random faults | 60103 | 9 | 15,661 | 15,110 | 0 | 3 under overload |
| Checker | Secured: `damage-open-files` | 60105 | 1 | 2,604 | 2,418 | 0 | 0 |
| History | 6 to 10 nodes, with cut links | 60201 | 14 | 5,522 | 3,448 | 0 | 35 under overload |
| History | Crash loops, lost replicas, lost disks and cut zones | 60203 | 15 | 11,003 | 4,578 | 0 | 4; see the leads |
| History | Only inbound cuts | 60204 | 8 | 1,344 | 1,856 | 0 | 0 |
| History | Millions of events, with loads that cover the feed | 60202 | 13 | 860 | 349 | 0 | 0 |
| Pairs | From 0.5.0, with windows and 7 restores | 60301 | 10 | 415 | 2,104 | 0 | 0 |
| Pairs | `--memory-limit 200MB`, with 6 restores | 60302 | 11 | 225 | 1,574 | 0 | 0 |
| Ties | 3 nodes | 60401 | 7 | 466 | 669 | 0 | not judged |
| Ties | 6 nodes, with a file that 0.5.0 loaded | 60402 | 10 | 574 | 949 | 0 | not judged |
| Ties | An upgrade from 0.5.0 under the feed, while one node is behind | 60403 | 5 | 546 | 937 | 0 | not judged |
| Connectors | With a key, `append` and ids; 332,896 events | 60501 to 60503 | 34 | not counted | 309 | 0 | not judged |

- **Checker, history and pairs** are `userseq-checker local`, `support/history_check.py` and `support/pairs_check.py`. Pairs needed a small wrapper to start from 0.5.0. The checker's own build was two hours older.
- **Ties** was written for this check. Batches repeat a file's tied events with properties left out, beside new events, so each snapshot has one right count. For random ties, all replicas must agree.
  On a build without `e42d6ebb` it reported 173 wrong answers in 20 s, so it detects that bug.
- **Connectors** is an earlier tester's script: Kafka, S3, standard input, files and Python write at once, while clients and nodes are killed and a property is renamed. It reads by SQL and export.

Neither script is in the repository.

## Violations

Both repeat, pass without their trigger, and are in the README's known issues.

1. **G6: with all replicas of a partition paused, most queries get 429 and not `partition_unavailable`** ([test](../checks/regressions/faults/test_paused_partition_status.py)). At 30 queries/s, 315 of 360 did, and
   314 on 0.5.0; at 2/s none. No answer is partial. The checker requires the 503, and so stopped in two of five injections of `pause-partition`.
2. **S4, S6: a node without the catalog refuses a valid token as a wrong password** over the PostgreSQL protocol, and audits a 401, where HTTP gives 503 ([test](../checks/regressions/access/test_postgres_login_without_catalog.py)).

### Failures under overload

They contradict G8 as written, and match the known issue about saturated cores. The causes were not traced.

- Three runs of the checker had 429s on unaffected nodes, at a load average of 230 to 300; two separate clusters had them in the same seconds. One then missed its 120 s to recover.
  The report lists only the first 20 violations, with wrong answers first. The faults and procedures that failed passed at a third of the rates.
- The first history run had 34 failed queries on unaffected nodes; of the six that it printed, five timed out waiting for `min_snapshot` and one is the first lead below. One recovery
  missed its 120 s, and the status at that deadline was healthy. The second run, on less busy cores, had no such timeout.

### Leads

- **G8: a query of a dataset that was just created can get `partition_unavailable` while only one replica of each partition is lost.** It waits 5 s for the creation to become visible
  (`crates/cluster/src/query/mod.rs`, as in 0.5.0), and fails if visibility stalls for longer. That happened in two history runs on busy cores, beside an emptied disk and an inbound cut.
  Eight further cuts, and a paused or killed zone beside 40 new datasets each, did not repeat it, so it has no test.
- In two runs of the connectors, the Parquet files of one export had different column types. The counts and values were right, and the files were not loaded again.

## What was checked

| Promises | How | Not checked |
|---|---|---|
| B10, B9, B5: exactly once through crashes, swaps and rebalancing | Every run compares counts with a model. Checker, history and pairs add compactions, moves and repairs. | |
| B11, G2, G3, G9: one snapshot, equal to a reference | Checker (reference engine), history and ties (own models), pairs (DuckDB). | |
| B12, G4: visibility and the watermark | Checker, history and ties compare each watermark with the times of acknowledgements. | Five minutes at the brief's rate. |
| B13, G5, G6: never partial | All replicas of a partition, or a quorum, were killed or paused, and every answer was compared. | The 15 s of a secured node. |
| B14, G7, G8: one replica lost | Checker and history require progress, and no failed query on an unaffected node. | At full density; see the known issues. |
| G1, G10, G11, G13: the fault model | Kills, pauses, cut links, packet loss, and empty, old and damaged disks. | Loss of unsynced writes, slow and full disks. |
| G12, G14, G15 | No 500 in any reply. | Wrong clocks, overrides, malformed input. |
| B2, B3, B6 to B8, F9, F10: scale and speed | Not checked. | |
| B1, Q: analyses | Random queries of every type. | Q2, Q18 to Q20, Q22, Q23; B4 only through the answers. |
| W2 to W7, I1, I5: retries and identity | Repeated and reused keys, killed clients, ties beside a file. | W8 to W11, I2 to I4, I8. |
| L1 to L5, L18, L20: loads | Aborted, repeated, killed and replacing loads; renames under load. | Formats, parsing and errors (L6 to L17, L19). |
| Y1 to Y3, Y7: SQL | Pairs over HTTP; connectors through psycopg. | The dialect, views, other drivers. |
| T1, T2, T4, T9, T10: tables and exports | Checker, history, pairs and connectors. | Reports, dashboards, schedules, quotas. |
| D2 to D6, D8: deletion | Erasures, ranges, expiry and drops; the procedure `purge`. | D1, D9. |
| K1, K2, K7, K8: Kafka and S3 | Connectors, with the tests' mock broker and S3 server. | Real brokers, K3 to K6. |
| P4, P5, P7, P9: clients | Connectors. | The other P, and the workbench (U). |
| F5, F7: projections and windows | Answers with `--window-rows`; projections only where the queries happened to build them. | Fair scheduling (F1 to F4, F6, F8). |
| O1, O4, O5, O7, O8: operations | Faults that add, remove, replace and damage nodes. | The other O, such as memory limits and the delay of a repair. |
| R1, R2, R6, R7, R9, R11: backup and upgrade | Pairs, `back-up`, `restart-zones`, and upgrades from 0.5.0 under load. | Earlier releases, R3 to R5, R8, R10, R12, R13. |
| S2 to S4, S7: security | `check-access`; row filters in pairs and connectors. | S1, S5, S6, S8, S9. |
| X: limits | Not checked. | |

## Promises that became weaker

From `git diff 82325100 -- docs/guarantees.md docs/limits.md`. "Stated" marks a limit that the text now admits; whether 0.5.0 behaved better was not tested.

| Promise | 0.5.0 | Now |
|---|---|---|
| G10 | A slow disk costs only time. | A write whose disks stall for a minute gets 503. `failures.md` adds: sooner if another node fails or returns. Stated; the changelog says that 0.5.0 gave up after 5 to 10 s. |
| X4 | No limit on datasets. | 3,900 for 4 GB and 16 partitions, and at least 64; then 413. |
| X4 | An owner's views have 512 KiB of text, and all views 24 MiB. | The column names of their relations count too. The owner's quota is doubled, but the 24 MiB are not. |
| X2 | Bodies in progress get at least 128 MiB on a node. | No minimum: 1/16 of `--memory-limit` for batches and tables, and 1/32 for slices, which wait up to 120 s. One upload may still exceed it. |
| X1, X2 | Every refusal names its limit. | A URL over 64 KiB gets 414 without a message. A view of a restore has at most 16 MiB. |
| X2, D3 | 10,000 users in one erasure. | Only if they fit 1 MiB. Stated; that was already the limit of a JSON body. |
| Y10, X5 | SQL is limited by size, operators and depth. | Also by statements, parameters, columns, names, parentheses, nesting, plan memory, regular expressions and prepared statements. |
| Y4 | A response is aborted under memory pressure after 30 s unread. | Unread SQL rows may be dropped after 5 s, and reading on gets 429. |
| X6 | Queries get 429 above 1/2 of the limit. | Above 1/4 when the cache cannot shrink. Large queries and audiences have budgets of their own, with 429 after 5 s and 60 s. |
| O12 | Budgets follow `--memory-limit`. | It "is no enforced cap", and no budget covers idempotency keys. Stated. |
| B7 | No bound on a bot's threads. | Its attribution gets one thread for each 800 MB of the limit. |
| D4 | A deletion's bound with more digits is shortened. | It is refused. That removes a wrong result, but refuses input that passed. |

The exceptions for Kafka, erasures and read-only voters became narrower. Other pages weaken these:

| Promise | Now | Where |
|---|---|---|
| B10, W5, I6, R9 | Sixteen known issues count events twice, or distinct ones once, mostly rows without ids after an upgrade, export or restore. The README of 0.5.0 had none. `guarantees.md` keeps the promise, and links to them as bugs. | README |
| B7 | All seven models on a bot with ten million conversions miss ten seconds on fewer than three cores. | README |
| O12 | A limit of 400 MB is exceeded by a third to nearly twice under mixed load; 0.5.0 admitted 4%. | README |
| B2, B14 | A lost zone beside the full feed fails queries at 3/s, although G8 stands. The rate without faults rose from 3/s to 10/s. | README |
| Y9 | Further differences from PostgreSQL, some with other rows; `ROLLBACK` keeps a change of a view. | README, `sql.md` |
| W5 | Equal batches without ids each count if their offsets differ, so a stream that is read again under another source counts again. | `sources.md` |
| I3, W9 | More writes get `ambiguous_identity`. `ingest FILE` is refused where `load` is, and may wait for other loads. | `identity.md` |
| I6, T10 | After a CSV or NDJSON export, a repeated batch with `N/A` counts twice, and a row over 1 MiB does not load. | `identity.md`, `input-formats.md` |
| I5 | Ties are reassigned for at most 256 rows, and an equal row keeps its event. Stated. | `identity.md` |
| R2, R3, R4 | A restore refuses a backup from before an erasure, and a dataset with a time to live, and needs all writers stopped. A backup needs a quorum, and conditional writes on S3. | `backup.md` |
| O6 | Most silent nodes are declared down after 10 to 11 s. Beside queries, a repair copies at most 25 MB/s for each free core. | `failures.md` |
| G14 | An override aborts open loads. | `failures.md` |
| Y6, Y10 | A view's `*` no longer gains new properties. Some casts, subqueries and `WITH ORDINALITY` are refused. | `sql.md` |
| L9, L17 | More tab-separated files need `--quoting`, and a stray quote fails a load despite `--rejected-rows`. | `input-formats.md`, `loading.md` |
| S1 | Without a secret, a report's link is served to another origin. | `security.md` |
