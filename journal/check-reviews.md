# Reviews of changed checks

A check that was changed after it failed may have been weakened until it passed. So each such change is reviewed by a model
that wrote neither it nor the code under test. The verdicts are model-labelled, and come from reading the commits.

## The simulation

| change | as strict? | reason and outcome |
|---|---|---|
| Exports are compared without occurrence numbers (5a54c6a). | No; restored. | The first check was wrong, since the reference assigns none. But the replacement accepts two identical rows numbered 0 and 2, and a resend would then add number 1 as a third copy. The expected rows are now numbered, and the numbers compared. |
| Clients avoid a machine whose last reply was an error (5a54c6a). | Yes. | No promise covers a client that keeps choosing dead nodes. One request in ten still goes to any machine, every reply is checked, and `check_service` asks each survivor by name. Nodes that have just failed get fewer queries, which the promise check makes up for: it queries paused nodes on purpose. |
| A round starts once the voters have been stable for a second (4f8d601). | For safety, yes. For availability, no. | Faults still strike during changes of voters, in the mixed rounds. But no outage that must leave the cluster serving begins then. The failure was the system's: the window went into `docs/guarantees.md` instead of being closed. |
| A restored disk loses the capacity limit of a full-disk fault (6d1a237). | Yes. | The limit belongs to the fault, not to the disk's content, and had no end. Full disks are still drawn. |
| A dead boot's job no longer invalidates the next boot's disk. | Yes. | A killed process cannot do that. No assertion changed. |
| The operator looks for a waiting voter with a linearizable read (49ab353). | No. | It overrides the quorum in more states, at any cluster size and after a restart of any machine. The wait is meant to be accepted only in a cluster of three nodes, so a larger cluster that stops committing passes. Safety after the override is still checked. |

## Conformance

| change | as strict? | reason and outcome |
|---|---|---|
| Warnings are compared only at the newest snapshot, and after any deletion only for one name. | No; restored. | Layouts may differ only about a type that just deleted events or later commits have. The change also dropped every other warning, such as a false one about a type with visible events. `warnings.rs` now decides each type in every answer of every layout. That is stricter than the first check, which only compared the layouts with each other. |
| Huge conversion values are drawn only where the total stays below the limit (13a18d4). | No; restored. | The condition was on the scenario's size, so bots and crowds lost huge values altogether, and no test required the refusal. They are drawn everywhere again. The answer must be exact below 2^78 and refused from there on, and `value_limit.rs` has cases on both sides. |

The engine and the cluster passed the three restored checks unchanged.

## Changes for 0.2.0

| change | as strict? | reason and outcome |
|---|---|---|
| The simulated workload starts no write while a partition moves and a disk holds more than 150 s of the drawn repair rate. | Nearly; accepted. | At 30 KB/s no system could meet the five-minute bound in seeds 2500 and 13582. The bound, the rates, the seeds and the assertions are unchanged, and the condition cannot hold at the other rate, which half the seeds draw. Lost: the retained log counts too, so at the slow rate a move that never catches up under writes would pause the workload and pass. |
| Outages now also begin while nodes join, leave or return (c11301c). | Stricter. | It covers the window that the settled rounds had left out. |
| A quarter of the conformance queries get a tiny limit on partial aggregates (577fc4b). | Yes. | Each query runs on three layouts that draw the limit independently, and all must give the same bits. |
| The test of a two-level query tree sets `min_divided_event_count` to 0 (ba69057). | Yes. | It keeps the former plan and assertions, and a new test covers the default. |
| The promise check's stable placement also needs at most three replicas per partition. | Stricter. | A move now releases its source in a second step. A surplus replica that stays fails by timeout. |
| The promise check ignores queries that an earlier release refuses before the upgrade (0b26020). | Yes. | Reviewed by another model than its author. Every answer and write, and every query to the new release, is still checked. |

## Changes for 0.3.0

| change | as strict? | reason and outcome |
|---|---|---|
| The comparison cleared `open` and `partial`. | No; restored. | The reference and the exhaustive search now compute them, `flows` and `rank_by`. The engine agreed at once. |
| A bulk load also replaces copies without an id, and such copies are equal if their decimals agree to six places. | Yes. | It is documented, and the stored values are still compared to all 12 places. The check of exports had borrowed the engine's rounding and now uses the reference's; the exhaustive search has its own. |
| `count_added_events` is signed. | Stricter. | A deletion used to subtract nothing. |
| The simulated client gave up a repetition that got 429. | No; restored. | A repetition during back-pressure was never answered. It now continues in the background. |
| Two retention cases got a later event. | Yes. | `complete_periods` follows the data now; the expected rows are unchanged. |
| Cluster tests expect 409 for a reused key or part number. | Stricter. | They still require the first sequence for equal events, and the stored events. |
| The case of a range answered twice compared the most calls of one query with and without delays. | No; restored. | Takeovers now answer a delayed range, so delays of 400 ms caused no hedge. The replacement added pauses and required five more calls in 30 queries, but counted them with the delays, whose takeovers are calls too. They are now counted with pauses alone, and the delayed queries still run. |
| An earlier release gets only audit queries and decimals of six places. | No; accepted. | Its marks, `complete_periods` and rounding differ by design. After the upgrade every query type reads what it stored, and no failure is filtered out any more. |

A second model then read the commits behind the rows of this table. It changed the verdict on the range answered twice, and
found one change that had no row. The last row is its own:

| change | as strict? | reason and outcome |
|---|---|---|
| The simulated overload charges 25 ns per byte instead of 10 (7c07e94). | Yes. | The feed no longer overloaded the cluster once events compressed better. Slower machines make the case harder, and no assertion changed. |
| The check of exports numbered the visible copies of an event 0, 1 and so on. | Replaced; restored below. | A replacement removes the copies that its snapshot had and keeps a later third one, whose number stays 2. The check reported that in the simulation's first run with replacements. The reference now assigns each number, and the simulation still compares them. A Parquet export had none, so the promise check compared the number of copies. |
| Every report of a load with conflicts had to quote one. | Weaker; restored as far as it can be. | The purge of a deletion removes the quoted rows by design, so a repeated commit lacked them once in 9,600 commits. The quote was then required only before a dataset's first deletion, which hid a bug; see 28444d7 below. |

## The simulation, restored for 0.4.0

| change | as strict? | reason and outcome |
|---|---|---|
| The workload no longer pauses during a slow move. | Restored. | A copy is of pinned files, and the log after it is not throttled, so a move takes its bytes divided by the rate. At 30 KB/s, after five minutes of writes and with these going on, 12 seeds moved 0.6 to 2.7 MB in 29 to 121 s. A scripted case keeps this. A seed whose retained snapshots exceed five minutes of its rate would fail again; the copy needs them for older snapshots and open replacements. |
| The operator overrides the quorum only where the guarantees let commits wait. | Stricter. | The destroyed machine must still vote and be named in the error, the voters that kept running must be no majority, and more than one voter's process must have restarted. It still asks with a linearizable read, since a node that is ready can wait too. |

## Changes for 0.4.0

Nothing was run for these verdicts.

| change | as strict? | reason and outcome |
|---|---|---|
| A removal beside a dead node leaves two voters after 20 s (a7a00a8). | No; restored. | The cluster still has three members, for which `docs/guarantees.md` promises to rebuild one lost disk. That needed `override-quorum`. 5d43bbd undid the change and removed its test. |
| The lookup key `1.10` beside `2.0.1` is read as `string` instead of `unknown` (a3a69fc). | No; restored. | The test required that this table be accepted. The `Unknown` case is back (c2f4012), since a query now reads the keys in the property's type. |
| Placement tests pass empty exclusions, two setups became functions, and `docs/operations.md` gives an unreachable node no vote. | Yes. | No assertion or workload changed. |
| The tests of reloads, randomly cut rows and displaced members; six scripts are no longer expected to fail. | Stricter. | They check both precisions, each path in its own dataset, and the member after its retirement. |
| `upgrade_from_0_3_0_keeps_answers` expects `has_rounded_identities` (cc3e8ad). | Yes. | The documented field is required, and all others must still be equal. |
| `rolling_upgrade_within_wire_version_3` needs the version in the readiness error (c5e2629). | Stricter. | A log line or another `--version` no longer passes, nor does advice to override. |
| Three tests and `s3_reload_doubles_events` use `NULL` or `N/A` instead of `NA`. | For reloads, yes. For accepted input, no; not restored. | The assertions are the same, and `every_other_reading_of_a_value_is_found` keeps `NA`. But an untyped column of only `NA` used to load, and is [still refused](bugs/bug-untyped-column-of-na-is-null.md) unless the header is quoted. |
| The data directory of a newer release has format version 3 instead of 2. | Yes. | It must still be refused by its version, and kept. |
| `open_load_does_not_retain_the_staged_slices_of_a_concurrent_load` polls the files (95ca85e). | No, slightly; restored. | No file was searched once the purge was confirmed. That assertion is back (08bed4b). |
| Browser tests expect `is_complete` and quoted text in CSV files. | Yes. | The same values are compared exactly. |
| The test of split and moved stores requires only that their files remain (7a685a0). | No; restored. | It required the events. `stores_that_the_lost_history_has_split_across_nodes_are_joined` (edd266e) does again, the `check_events` before the override is back (08bed4b), and a range with a lost part is now served. |
| The slow move has a write every 400 ms instead of 150, and starts after 30 s instead of 60 (7fcc3a2). | No; restored. | About a fifth of the data met the same repair rate and timeout. It has 150 ms and 60 s again (08bed4b). |
| Exports and restored backups are compared by the number of copies (fa54730). | No for backups; restored. | The old check failed on a gap in the occurrence numbers, which a restore did close. Exports and restored backups are again compared with their numbers (08bed4b), except the exports of an earlier release, which has none. |
| Six fixes of CI tests (4e184eb, 62df81c, 98da606, ef7359b, e3c9462, 2be7bfa). | Yes. | No assertion was lost. The isolated test must report one pass, and an unclosed quote fails. |
| A voter's process restarts beside a dead voter (fd9e841). | Yes. | Three cases now cut the power to reach the same wait, and new ones cover an old disk and a copy that ran elsewhere. The record is written after the sync and before the acknowledgement, a fence deletes it, and every voter that knows a lineage must agree. Reading found no way to lose a commit, unless `/dev/shm` is rolled back with the disk, as by a snapshot of a machine's memory. |

## Later changes for 0.4.0

These are the commits from 30a9f4c to 8766ef7, and two older ones that had no row. Only the scripts marked "run" were run.

| change | as strict? | reason and outcome |
|---|---|---|
| The reference engine and its exhaustive search match a lookup key by value (c2f4012, bda526c). | The rule is justified, but less independent. | The definition in `docs/tables.md` changed to fix missed rows. Each does its own search, but both call the engine's `KeyReading`, so they would repeat its mistakes. Neither refuses two keys of one value, and the only random key with another reading is `01`. The literal results of `a_key_matches_the_events_that_have_its_text_whatever_type_they_get` are the independent check. |
| A table key `13/03/2026` keeps its spelling, and the refusal test has `1,10` instead of `1.10`, `19.50` and `True`. | Yes. | Those keys are now accepted, and the test of the row above requires such keys to match. A new refusal remains: a query fails if two spellings of one number or date have different rows, also in a table of 0.3.0. |
| Parts with `1.250`, `0.5` and with `3,5` now conflict. | Yes. | One load of both is refused too. The unambiguous pair must still pass, and a property test compares accepted parts with one load. |
| `batch_parsed_with_dropped_schema` needs 200. | Stricter. | It accepted any refusal. |
| `batch_adds_snake_case_copy_of_property` declares `Cost ($)`; the test of punctuation in two loads is removed (5d43bbd, f6d72b9). | For the script, yes. For the test, no. | Both relied on the undone 2bd5e1a. The script expects the same properties. The test required a property for each column; its successor accepts a refusal that names `--rename`. That covers only a property with a recorded column: `Clicks %` still fills a `clicks` that was loaded beside `user_id` (run). |
| `removal_waits_with_two_other_live_nodes` expects 409 instead of 200. | Yes. | Success would leave two voters of three members; see the argument below. It now requires three voters, the dead node's name, and completion after its return. |
| `many_unreachable_nodes_get_no_partition_and_no_vote` checks partitions and voters instead of `refers_to`. | Slightly weaker. | An unreachable node may now be a learner. It still may be no replica, move target or voter. |
| `the_rest_of_a_range_is_served_if_one_part_is_only_on_lost_nodes` must pass. | Stricter. | It asked for any answer. It now compares the events, and no range that a surviving node holds may be lost. |
| The two scripts of a full group offer 40 batches and accept 429 (4e53200). | Nearly. | A refusal is the documented back-pressure. But they also pass if no batch is acknowledged, and neither requires that writes resume. Two cluster tests require an acknowledged batch, and a write once space is freed. |
| `failed_export_looks_complete_over_http_1_0` has nodes of 1 GB instead of 400 MB (08c951f). | For truncation, yes. A limit replaces part of a fix. | The original accepted a refusal of HTTP/1.0, and now gets 413 for its 48 MB (run). The export is buffered before the script's fault, so only a unit test covers a failure midway. Spooling to a file would need no such limit. |
| The promise check requires a conflict's quote unless a later deletion or replacement exists (28444d7). | Stricter. | An earlier deletion no longer excuses it. A replacement now does, since its purge also removes quotes. |
| A test of loads commits before it reads the new properties; two scripts share their setup. | Yes. | Columns now come with the commit. No assertion changed. |
| `an_unchecked_report_stores_no_user_id_and_stays_invalid` reads the reply of its `PUT` instead of a `GET` (08bed4b). | Yes. | No such `GET` exists, and the reply describes the record that is stored. |
| The test of a hung disk covers three kinds of operation (6085cee). | Stricter. | Each has all the former assertions. |
| The test and the script of an earlier release's decimals use the sample `decimals-0.2.0` (e593b27). | Yes. | The former sample has only integers, and would now pass as an exact dataset. Rows that 0.2.0 really rounded must be recognised after a restore and a move. The refusal that names 12 places is still required, of a newer backup. Both remainders have expected failures. |
| `sole_voter_with_a_silent_join_list_needs_an_override` (04bb6cb). | For safety, stricter. For availability, no; accepted. | A restart record no longer suffices, because a moved node's former directory has one too and lost acknowledged events. `docs/guarantees.md` and the upgrade steps name the wait. A restart without silent nodes must still resume. |
| The cache test allows 200, 750 and 1,300 loads instead of 170, 650 and 1,200, and has no bound on a new loop's total (1ebdf48). | The limits are fair; the bound is missing. | At 4b1c7c5, which introduced them, an earlier run failed with 183 loads against 170, and 2,426 against 1,500, so neither test passed. It did not reach 650 and 1,200. 1ebdf48 did not change eviction. The limits are 1.3 to 2 times the optimum, LRU fails each, and the test before allowed 400 instead of 200. A new loop must hit from its tenth pass instead of its twelfth, but may load 4,500 values. |

`docs/guarantees.md` is unchanged. `docs/limits.md` gained the limit on HTTP/1.0, and 1,024 bytes for a converted column name, which is
four times the limit of a property's. Three new refusals are sound: a restore that would need `complete_until` to go back, live batches
while a replica group is full, and the repeat of a keyed load of 0.2.0, which has no fingerprint to compare. That of a Python frame whose slices disagree is listed as an open bug.

## The last changes for 0.4.0

A model review of the commits from 8766ef7 to 6a24bde. Only the cases marked "run" were run.

| change | as strict? | reason and outcome |
|---|---|---|
| `a_rejected_row_changes_no_other_row_of_a_stream` lost the input `4` after it failed (998839e). | No; restored. | It hid no bug (run). `4` before `0.75` is an integer in a batch of its own and a decimal in a shared one, and the dataset widens it. The input is back, and only the comparison of the two speeds widens integers. |
| The test and the script of the float32 labels of 0.2.0 lost their values from 2^24 (11bf7be). | No; restored in the script. | Such a file is now refused, which a new Rust test requires. The script again checks that it does not double after an upgrade (run). A file that a release loaded thus needs other digits or another type. |
| The reference engine reads marker columns, and matches no date to two differing rows (86be902, a8e1c07, 5052acd). | The rule is justified, but not independent. | It follows a new definition in `docs/tables.md`, with the engine's own `KeyReading`. The exhaustive search lacks the rule and no random table has a marker, so only tests with literal results check it. |
| A lookup table with `13/03/2026`, `13/3/2026` and other text no longer fails its queries (a8e1c07). | No; not restored. | Exact keys now match, as in 0.3.0, and a column of only such dates fails the put. But an event whose date was converted gets null instead of an error. |
| `a_feed_that_may_predate_a_source_column_is_accepted` begins with an empty load (7a88d59). | Narrower; accepted. | Its former setup imitated an earlier release, and now gets 400 for `$os`, which no feed has sent there. After a real upgrade from 0.3.0, the same requests succeed (both run). |
| `columns_of_two_writes_never_share_a_property` accepts `userId,cost` after `Cost ($)` (750bcd4). | No; accepted. | The refusal stopped running feeds. `user_id,cost` was always accepted, and the docs give the rule. |
| `the_decimal_separator_of_a_message_invalidates_no_other` replaces its opposite (998839e). | No; not restored. | The fix was undone, since one message stopped a consumer on every start. `kafka_reads_thousands_as_fraction` keeps the case as an expected failure. |
| Only text such as `0.75` proves a stream's fraction in `docs/loading.md` (998839e). | A weaker sentence; accepted. | No release had it. A file of the JSON values `0.75`, `"1.250"` and `"3,5"` stores 1250, so the stream is right to stop (both run). `json_number_proves_no_fraction` passes only because messages share no evidence. |
| `test_slices_do_not_read_a_number_in_two_ways` disables the survey (33631ba). | Yes. | Its assertions remain for a client of 0.3.0, and a new test requires exact sums with the survey. |
| Four tests of `abandon-data` expect an interval instead of `All` (6ca4d83). | Stricter. | They name the lost commits, with the same share of users, and still compare every event. |
| The test of a hung disk no longer excuses an operation beside others that return (edccede). | Stricter for small operations. | The former assertion required the bug, and the limit is now checked from both sides. A transfer of over 32 MiB gets 360 s, beyond the former test's 300; the docs say so. |
| A stalled HTTP/1.0 download is aborted only once another is refused; `docs/limits.md` says so. | Slightly weaker; accepted. | The unconditional abort cut slow readers. Another download can get 429 for up to 30 s. `stalled_http_1_0_download_blocks_others` is unchanged and passes (run). |
| The test of a renamed `eventId` expects an unknown column (fb4813c). | Yes. | The fix merged columns and was undone. The bug has its expected failure again. |
| The reload tests lose eleven readings of empty, padded and boolean text, and rounded timestamps without an id (6a24bde). | No; not restored. | Those fixes refused or slowed ordinary writes, and were undone. The released promise that a reload adds nothing "in whatever format" was narrowed in `docs/loading.md`. That is no fix, so it is restored, and both bugs keep expected failures and README rows. |
| The cache test bounds a new loop's total again; scripts share their setup; two planted bugs have new patterns; `RecordSlice` returns its attempt. | Yes, or stricter. | No size, duration or assertion was lost. |

`docs/guarantees.md` is unchanged, and no existing script was excluded from CI. `docs/loading.md` now exempts live batches from the
source column of a property that predates 0.4.0 or was restored, which is a weaker promise than before 750bcd4.
Sixteen scripts that had lost their expected failure were run. `directory_replaced_before_upgrade_hides_member_from_purge`
[still fails at times](bugs/bug-returning-directory-hides-member-from-purge.md), and is listed again.
[A damaged Kafka batch](bugs/bug-kafka-damaged-batch-is-unnoticed.md) has a known fix, which only the scripts' broker prevents.

## The changes after 6a24bde

An independent model review of 6a24bde..0637e08 found only the undo of the `eventId` rule weaker: its Rust test was deleted, and its
script is an expected failure.

The table is an independent model review of the commits from 0637e08 to e631f09. Only the cases marked "run" were run, with a build of 4416dd1.

| change | as strict? | reason and outcome |
|---|---|---|
| `a_commit_is_refused_only_if_its_slice_would_now_be_refused_for_another_reading` expected 200 instead of 409 for `NA` beside null in a declared `string` (5d06003, df791a2). | No; restored (c9a348f). | A reload that 0.3.0 refused counted twice (run), so the fix was undone. `moved_null_word_doubles_on_reload` keeps the case. |
| The same test lost its two cases of a `user_id` (c49604c). | No; not restored. | They were new since 0637e08. `open_load_misses_other_user_id` keeps the bug as an expected failure. |
| `a_marker_of_another_topic_is_an_error` accepts either of two errors (7a92bed). | Weaker for the cause, stricter for the outcome. | The comparison of topic ids alone satisfies it, and it now counts the events. `kafka_marker_hides_truncated_partition` requires the marker's error (run). |
| `a_lookup_key_is_read_like_its_property` expected a key to keep its spaces (e35e581). | No; restored (b594a6c). | `table_key_with_trailing_space_misses` now also requires that such a key matches a CSV event. |
| `do_readings_conflict` ignores an empty reading (5fc8f22). | Stricter. | It follows the catalog's rule. The expected conflicts are unchanged, and the property test still compares every accepted pair with one load. |
| `a_scan_keeps_the_first_sequence_without_an_uncommitted_load` expects 2 instead of 1 (21e42a0). | Yes. | Sequence 2 is a gap without rows, and a second command must still not move it. |
| The tests of late pin requests create 1,024 other pins instead of 64 (68decc8). | Yes. | They still reach the pin that the catalog does not record. |
| The test of a buffered HTTP/1.0 body has no free disk space (5baa1f2). | Yes. | Its sizes, waits and errors are unchanged. Another test covers the file. |
| `restarted_node_forgets_full_replica` moved to `full_replica_restart.py` (695716e, b21eca1). | Stricter. | It has the same sizes and waits, and no batch may be accepted. Only the new script awaits the voter's replacement. |
| The tests of event lookups and reloads use `ReloadFilter` instead of keys. | Yes. | They have the same inputs, timeouts and results, and now cover the filter. |
| `a_range_index_is_refused_only_if_it_has_the_event_ids` is deleted (6c93a9a). | No; not restored. | Its fix, which was new since 0637e08, is undone. `parquet_range_index_loses_event_ids` is an expected failure. |
| A second test that stops a mock broker runs in its own process (e30b266). | Yes. | Its body is unchanged, it is not retried, and the parent requires that exactly one test passes. |
| `userseq reference` reads table keys as `table put` does (b594a6c). | Justified, but not independent. | It would repeat a mistake of the put, so only tests with literal results check that reading. |
| Two scripts moved their setup to `slow_range_scan.py` and `decimal_slice.py`. | Yes. | No size, delay or assertion changed. |
| `skipped_row_reload_after_upgrade` accepted a refusal that only the undone 6ee8219 caused. | No; corrected. | It now requires that each reload succeeds (run). |

The checker and the reference engine are unchanged, and no script of 0637e08 became an expected failure or was excluded from CI.
Commands and checkpoint fields are appended, and no release has the changed nested types. From the code, the commands of 0.3.0 replay
with the same sequences and rejections. Data directories of earlier builds of 0.4.0 may not open.

These behaviours, among others in the README, are worse than in 0.3.0 and are documented instead of fixed:

- A voter's start [waits for one that cannot write](bugs/bug-full-voter-blocks-restart.md), which is the cost of refusing a paused voter's votes.
- A file [counts twice from two working directories](bugs/bug-working-directory-doubles-reloaded-file.md). Its "no fix exists" is a choice between two bugs.
- `docs/limits.md` counts 150 bytes per second reading, so [a slice gets 413](bugs/bug-slice-with-three-decimals-exceeds-memory.md) that 0.3.0 took in 291 MiB.
- A live batch with `none` [is refused](bugs/bug-batch-with-none-is-refused-beside-null.md) beside an equal row with null.
- Two naming styles [slow a Kafka consumer](bugs/bug-kafka-two-naming-styles-slow-consumer.md).
- A load of CSV [takes twice as long](cost-of-fixes.md), from files that are 9% larger.
- A dataset refuses its 1,025th pin.

## Arguments that no fix exists

| argument | sound? | reason |
|---|---|---|
| [Identical events](bugs/bug-identical-events-depend-on-batches.md), [a sole voter's copy](bugs/bug-sole-voter-copy-without-join-list-loses-writes.md), [an empty node](bugs/bug-empty-node-joins-other-cluster.md), [a node that is cut off](bugs/bug-cut-off-node-returns-expired-snapshot.md) | Yes. | Each gives two histories that the node cannot distinguish and that need different outcomes. |
| [An undone erasure](bugs/bug-override-undoes-erasure.md) | Yes for an override, and for a restore into a new cluster. | The README now claims no more. The same cluster could refuse a backup that precedes an erasure; that is not built. |
| [Keys of 0.3.0](bugs/bug-keys-of-two-datasets-collide.md) | Not shown; withdrawn. | It considered only the key's record, although a commit names its dataset while the log retains it. The bug is now listed as open. |
| [A recreated topic](bugs/bug-recreated-topic-without-id-is-unnoticed.md) | For a broker without ids, yes. | The README now claims no more. Since Kafka 2.1, the leader epoch of an offset shows a truncation (KIP-320); the source does not use it. |
| [A table `PUT` of 0.3.0](bugs/bug-legacy-table-put-is-applied-again.md) | Yes. | That release's handler never read the key, and its manual promised none for the request. A repeat equals a new request for the earlier rows. |
| [A removal must wait](bugs/bug-removal-waits-with-two-other-live-nodes.md) | Yes. | Two live voters do not survive an empty disk, and a node that is down cannot become a voter under the rule against double votes. The operator can still remove the dead node. |

## Changes for 0.5.0

Rows without an id are now [identified by their source](event-identity.md), parsing follows [stored settings](parse-settings.md), and 589
regression scripts [became pytest tests](test-suite.md). The review read the changes to the fault tests, the simulation, the checker and the upgrade
tests. For the scripts it compared numeric constants and the number of checks before and after, and read 15 of the cases that had lost a constant.
For the 67 parsing cases that moved into `formats`, it read only the mapping.

| change | as strict? | reason and outcome |
|---|---|---|
| The scripts became tests. | Yes. | Each has a destination. The 15 constants were those of `--control` variants, which no run used. Races that accepted any outcome must now hold five or ten times. |
| Sixteen thresholds on time or memory became a benchmark. | No; accepted. | `measure_worst_cases.py` still checks their counts, but no test fails if they get slower. |
| Tests of row locks, event lookups, second readings, range scans and buffered HTTP/1.0 downloads were deleted. | Yes. | The mechanisms are gone. `identity/test_racing_writes.py` adds the races that the locks had decided. |
| 33 of the 70 upgrade tests were deleted for 24 tests on stored samples. | No; restored. | The samples have no value that two releases parse differently. `upgrade/test_reparsed_writes.py` repeats such batches and files, and requires that nothing is added. Still lost: a retry from 0.3.0 into a recreated dataset, or of its table `PUT`, which `docs/upgrading.md` lists. |
| A keyed batch was no longer resent without its key, and a migrated file no longer as a batch. | No; restored. | Both counted twice. The identity rules were changed, and the assertions are back. |
| Two slices of a frame could have `1.250` and `2,500`. | No; restored. | They are refused again. |
| Parts of one load without a sample are no longer compared: `07` beside `7.0`, and `NULL` before the column has a type. | No; accepted. | The per-load readings are gone. Such a `NULL` is reported. |
| A repeated key needs the same bytes, not the same events. | Yes. | Another order or format gets 409 and adds nothing, which is asserted. |
| The simulation, the checker and many tests declare `append`. | Yes. | Their rows mix loads and batches without ids. So the simulation has no refusal and no declared key; `identity/test_random_writes.py` has both under faults. |
| Exports are compared without the ids that the cluster generated. | Nearly. | The history cannot know them. Ids that a client sent are compared, and all rows are counted. |
| Two simulated races changed one write: one retries only on the running node, and one repeats the first batch's times. | Yes. | Otherwise the client waited for the paused node, or another command was held, and the race did not happen. Seeds, timing and assertions are unchanged. |
| Two tests of a voter's copy cut their links one failure timeout later. | Yes. | The copy now calls its paused original first. The assertions are unchanged. |
| The history check accepts a 410 between a drop and the first write of the new dataset. | Yes. | The dataset did not exist in that snapshot. |
| The expected failure of an erasure that `override-quorum` loses became a test of its warning. | No; accepted. | Only the lost voters knew the erasure. The test requires that it can be repeated. |
| A test that a live row never matches a migrated one now requires a match, and the checker avoids such rows after an upgrade. | For storage, yes. | The first asserted a double count. The reference compares only ids, so the checker does not cover that rule. |
| The tests of the ring became tests of scattered placement. | Mostly stricter. | The bound on a node's load fell from 1.4 to 1.15 times the mean, except in a small zone. A death may now move distant shares. The campaign draws two more settings, so its seeds give other runs. |
| A bot's three queries, one expected failure, became two cases. | Stricter. | Those that were fixed must pass. |
| A compaction may leave sealed windows beside one open layer. | Yes. | It must also leave no delta event. |
| The expected failure that an aborted first load leaves its empty properties became a test that it does. | No; accepted. | The behaviour is unchanged, and now a rule of `docs/loading.md`: another write may already use them. No event is affected. |

The reviewer made two changes itself. The history check also accepts a 410 below every write and answer of a dataset's first creation. The simulation
accepts a refused variance only where the reference refuses it too.

It also compared about 58,000 answers of local clusters with the reference of 0.4.0, between loads, late events, erasures, restarts, repairs and restores,
and found no wrong one. The first runs with time windows proved nothing, because a store seals none below 524,288 rows; a build with 400 replaced them.

## The last changes for 0.5.0

These are the commits from 8022675 to bfc7bcd. No fault test lost an assertion, and none has another seed, timeout or workload.

| change | as strict? | reason and outcome |
|---|---|---|
| The data plane's tests pass an owner and a table's definition. | Yes. | Only the calls changed. |
| Tables and audiences need the role `read` instead of `write`. | Yes. | That is the feature. `owner` still needs `write`, which has new rows, and `owners.rs` tests the owners. |
| The mock S3 server honours `If-None-Match`. | Stricter. | |
| The reference boxes the values that a row keeps. | Yes. | It computes the same. |
| Shares of unequal speeds may span 1,500 stores instead of 1,300 (e3ab6e5). | No; accepted. | It is a bound on cost, in no fault test. The same commit lowers the bound on moved users from 12 to 5. |
| A new loop may load each column seven times instead of five before it is cached (92dddd6). | No; accepted. | It is a bound on cost too, and the loop must still be cached by the same round. |
| The checker finishes its live batches before an upgrade, and declares `append` before it sends more. | No; the old one could not pass. | The reviewer's own change. It follows `docs/upgrading.md`. Loads, deletions and queries still cross the restart. |
| The checker takes the slices of a part for one file. | Yes. | The reviewer's own change. The expected value was wrong, and is still exact. |

## The first changes for 0.6.0

Independent models that had not written a change compared its tests with the originals, mostly by reading. No fault test has another seed, timeout or workload.

| change | as strict? | reason and outcome |
|---|---|---|
| `test_replacement_across_key.py` and `test_generated_id_beside_key.py` accept a refusal. | Yes. | Only with the trigger. They then check the stored events and the advised remedy. |
| `test_ingested_file_ranks.py` accepts a refusal. | No; accepted. | Both ranks are already stored by 0.5.0. It lists the pages only after it has repeated the first command, which could mask a change. |
| `test_rejected_row_ranks.py` accepts a refusal, also in its control. | No; accepted. | No node knows the timestamps of rejected rows. The events must be unchanged and the remedy must work, but the test no longer isolates the tie. |
| The mock broker has topic ids and leader epochs, and a truncation includes an election. | Yes. | A real truncation begins an epoch. The case of one name without topic ids is an expected failure. |
| `test_address_changes.py` moves the voters in the order that keeps their zones. | Yes. | It avoids a set-up that the test discarded anyway. |
| The tests of the catalog, of backups and of the workbench's saves follow new fields, versions and routes. | Yes. | No assertion was removed. |
| A catalog test of stale commits gained an earlier load (d03f66a8). | Narrower. | Only `test_deletions_starve_load.py` covers the case without stored rows. |
| Six SQL statements are no longer expected to be refused. | Stricter. | They are compared with PostgreSQL. |
| The tests of a cancelled join and of a stale view are `slow`, beside smaller forms. | For `--all`, yes. | 150 rounds may miss the race of 2,000. |
| A reported test of `is_member` in SQL was left out, and `docs/tables.md` limits that column to native queries. | No; added. | A narrower promise is no fix, so the test is an expected failure. |
| `test_files_of_other_users_keep_all_rows` accepts a refusal that stores nothing, if `load` then stores every row. | No. | An `ingest` that had to succeed may now be refused. |
| The reported test of a keyed deletion accepts a refusal. | No. | Any 400 passes, against promise W3. |
| The keyed scenarios of `testkit` give rows without the key their own generated ids. | No; narrower. | |
| `test_precise_bounds.py` expects the refusal of a deletion that it expected to be exact. | Yes. | |
| The tests of an outer join's filter and of a domain of floats are `slow`, beside quick forms. | Yes. | |

## `ingest FILE` as one load, and the fixes of inputs and views

A tester who had not written 12306187, ed8a00f0, 9d7a085c and faa4db56 compared their tests with the originals, by reading.

| change | as strict? | reason and outcome |
|---|---|---|
| `test_ingested_file_ranks.py` and `test_files_of_other_users_keep_all_rows` accept no refusal, and `test_ingest_doubles_without_warning.py` requires one and an exact count. | Stricter. | The first no longer repeats its first command. |
| The model of `test_random_writes.py` expects the refusals of `load` from `ingest FILE`. | No; it follows the [design](ingested-files.md). | It expects a refusal of keyed files that had to succeed. The stored events are still compared exactly. |
| `test_true_events.py` has a lower bound for the ties of a file, compares `ingest` with `load`, and expects seed 94 to pass. | Stricter. | The new operations follow the seeded ones, which keep their draws. |
| `test_ingest_file_ignores_signals.py` signals during the upload. | Yes. | It also requires that no event is stored. No test signals during the commit. |
| `test_resent_file_keeps_all_rows` and `test_load_during_ingest.py` interrupt the upload, and not the second pass. | Yes, for the phases that remain. | Nothing is committed by then, so the killed run leaves nothing to repeat. |
| Six command tests send their live batches through standard input. | Yes. | The deletion test now has both ways. The rolling restart has no `ingest FILE` beside its faults any more. |
| Unchanged tests that use `ingest FILE` with ids for live rows. | No; narrower. | They now send a load: the histories of `support/sql_oracle.py`, `support/sql_check.py` and `sql/test_stored_state.py`, the late events of `commands/deletion.rs`, and `commands/completeness.rs` and `commands/incremental_backup.rs` where their rows have ids. They should use standard input. |
| The storage model gains loads that keep stored events. | Yes. | The earlier test draws the same numbers. |
| The tests of nanoseconds, dates in tables, nested Spark timestamps, handed objects, array items and views lose their `xfail` or gain cases. | Stricter. | No assertion was removed. The nanoseconds that 0.5.0 dropped are a new expected failure. |

## Takeovers of any unit, the transport and the cache

A tester who had written none of them read the tests of 48df2a12, 6450d479, b5fc348c, c1e73fce, f3266ac2, 6976d3c8 and d917bdcc. The five commits of faster attribution and projections change no test.

| change | as strict? | reason and outcome |
|---|---|---|
| `plan/tests.rs` allows an imbalance of 1.1 in three tests, instead of 1.04 or 1.05. | No. | A cell now stays unless its move gains 4%, but the bound rose by more, also for a dead node and a dead zone. That on the movement after a death fell from 5 to 2.5 shares. |
| It allows 1,900 and 1,950 scanned stores at unequal speeds, instead of 1,500. | No. | A query may open 30% more stores there. At equal speeds the bound fell to 1,300. |
| `small_changes_of_all_speeds_give_no_node_many_new_users` derives the second division from the first. | Yes. | The bound is unchanged, and the product does the same. |
| `every_partition_prefers_two_of_its_replicas` and `a_helper_gets_only_hashes_that_it_has_cached` are gone. | They follow the design. | Nodes cache margins, and may take uncached users. New tests bound both. No unit test exhausts the budget of takeovers that read from disk. |
| The test of noise in `speeds.rs` starts after 1,200 samples instead of 50, and allows 1% instead of no change. | No; narrower. | The noise is larger, but no test has it on a young estimate, which moves fastest. |
| Its test of slowdowns no longer requires that 1.5 times for 50 queries moves nothing. | No; it follows the design. | It now ignores 1.15 times for 20 queries. A large slowdown must show after 8 queries instead of 50. |
| The expected speeds under a backlog follow the new rate of draining. | Yes. | They are still exact. |
| The tests of `tail.rs`, `scan_table.rs` and the conformance scatter release units in several ranges. | Stricter. | Their units leave no gap, so no unit test joins released units across hashes without a unit. The scatter draws more random numbers, so its seeds give other cases. |
| The test of a costly value in the cache requires its reuse, and covers 200 columns instead of 600. | No; it follows the design. | A value that is used once is no longer protected. The eviction must come after 400 columns instead of 700. |
| The test of a pin flushes before its erasure. | Yes. | The pin then always retains erased events. No assertion changed. |
| The simulation of slow machines loses its `ignore`, and three regression tests of the cache and of projections their `xfail`. | Stricter. | No limit, seed or workload changed. |

## Ingested files as live batches

A tester who had written none of them read the tests that 68bc881a changed.

| change | as strict? | reason and outcome |
|---|---|---|
| The model of `test_random_writes.py` treats `ingest FILE` with ids or a key as live rows. | Yes; it follows the [design](ingested-files.md#files-with-a-common-id). | It expects success where it expected a load's refusal, and still compares the stored events exactly. |
| `test_ingest_file_ignores_signals.py` accepts some but not all rows if every row has an id. | No; it follows the design. | Batches commit one by one. A file that lacks an id must still store nothing. |
| `start_ingest` also returns after a live batch. | Yes. | It reads a counter of the whole node, so it needs a cluster without earlier batches, as all three callers have. `test_load_during_ingest.py` has equal values, so it misses [a contradicting load](bugs/bug-ingest-doubles-during-commit-of-load.md). |
| The tests of backup, of descriptors and of the rolling restart use `ingest FILE` instead of standard input. | Yes. | Their rows have ids, so they are still live batches. No assertion changed. |
| The late clicks of two tests in `commands/deletion.rs` gain an `event_id`. | Yes. | They are live rows again. Those tests no longer have a late file without ids. |
| Four tests lose their `xfail`, and `test_ingest_chooses_batches.py` is new. | Stricter. | No limit or workload changed. No test restarts a node between the batches of a file and a later refusal. |

## Files as one commit, voters, the workbench and SQL

Testers who had written none of them read the tests that these commits changed.

| change | as strict? | reason and outcome |
|---|---|---|
| The storage model's `count_overlaps` follows the tie rule of d6677fa5. | No. | It mirrored a regression, which the tester then found. |
| The tests of an ingested file's batches, of signals and of a keyed deletion, and two narrowed expected failures (2e2c1b99, 0e3da8c9). | Stricter. | "Distant batches" now tests one load. |
| Tests of restores pass `--with-erased-users` (a3c2466c). | Yes. | They keep their assertions. The pair check never meets the refusal. |
| `test_marks.py` and `test_pages.py` of the workbench (bdf0b20a). | No. | They lost a complete backward path and the remedy of a 403. Both have new tests. Two others are as strict, and one is skipped in Firefox, where its harness hangs. |
| The reference calls backward paths `open` while `to` is after `complete_until` (11b4a9ba). | Right on its own. | Such paths can still gain anchors. The documented definition changed with it. |
| `sql_check` skips a mismatch if PostgreSQL gives our rows without sorts. | Slightly looser. | With a row removed from our answers, 95 of 95 still counted as wrong. |
| Its `are_equal` gave a decimal beside an integer a tolerance. | No. | That comparison is exact again. |

## The slow query's snapshot

A model that had not written the change reviewed it. No person has.

| change | as strict? | reason and outcome |
|---|---|---|
| `test_slow_query_returns_readable_snapshot` pauses the node's scan thread, instead of starving an attribution over 16 million events by short queries. | Yes. | The query had become too fast to outlast the retention, so the test failed without reaching its case. It now waits until the preceding snapshot has been expired for 10 s. It keeps the default settings, the feed, the newer queries and every assertion, but those queries now wait too, and the scan is small. It also requires the right count, and that the query was not restarted at a newer snapshot. It is `extended` instead of `slow`. It fails with its 410 on d734af8, which lacks the fix, and passes with the fix. It no longer covers a scan that other queries starve. |

## The oracle of true events

A model that had not written the change reviewed it. No person has.

| change | as strict? | reason and outcome |
|---|---|---|
| In `test_true_events.py`, a loaded row gives its ids to the copies that it replaces (b10470b4). | Looser in one case, rightly, and stricter in another. | It permits one more copy after a load has cleared `auction_id`, as [documented](../docs/corrections.md#absent-columns), and forbids one after a load has added it. Eight pairs of loads on a real node, two of them refused, agreed with that rule. The lower bounds are unchanged, and two seeds are added. After concurrent writes, a copy has only the ids that both orders give it. |
