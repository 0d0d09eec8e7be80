# The last checks of 0.6.0

All ran on one 32-core machine beside builds and each other, mostly at load averages of 100 to 270, so they say nothing about speed. The builds differ, since fixes landed meanwhile.
[The promise check](promise-check-0.6.0.md) and [the bugs](bugs-0.6.0.md) have pages of their own.

| check | aim | reached |
|---|---|---|
| Generated SQL against PostgreSQL | 100,000 statements without a wrong answer | 115,000: 20,000 at d21846ca, 80,000 at afa70815 and 15,000 at fbd156b0. 2,781 were skipped, since PostgreSQL had no quick answer. 1.1% were refused, 4 failed, and 5 differed; see below. |
| Simulation | 20,000 seeds | **2,400** at afa70815, with 70 simulated hours. None failed. Four seeds took 30 CPU seconds, against 1.3 s each in [an earlier sweep](simulation.md); how much of that is the busy machine was not measured. |
| Planted bugs | 19 caught | **11 were run**, and 10 caught. "restart record accepts any lineage" is [still missed](promise-check.md). One bug no longer matched the code, and was corrected. |
| [The model of true events](true-events.md) | thousands of seeds | **About 480.** One found [the greedy matching](bugs/bug-ties-choose-stored-events-greedily.md). Seed 71002 gets an unexpected refusal of an export, which was not diagnosed. |
| An hour's soak beside overload and a dead node | within the memory limit | **Failed:** 820 MB under a limit of 500 MB; see below. |
| `.ci/run --all` | passes | **Not run as one command.** Its 426 slow and release cases ran at fbd156b0; see below. The ignored Rust tests and the SIMD levels did not run. |

## The five SQL differences

Three are a `min` or `max` of intervals with months, which [gives hours](../docs/sql.md). In two, PostgreSQL 15 is wrong by our reading. It returns no row for a correlated subquery with grouping sets once
its condition is repeated with the operands swapped, and all rows without the repeat. And it drops a grouping set of a `ROLLUP` over two aliases of one column.
Testers who wrote statements by hand found more wrong answers than the generator did.

## The soak

Four optimized one-thread nodes of d21846ca had `--memory-limit 500MB`, 30 million events and three cores. Sixty clients sent the benchmark's queries, a file was loaded again every few minutes, and
`userseq-checker remote` wrote to six more datasets. One node was dead from minute 2 to 57. 21,853 queries were answered and 145,612 got 429. No node ended, and every load succeeded.

Anonymous memory peaked at 593 MB in the first five minutes, at 820 MB by minute 25, and at 707 to 788 MB in every five minutes after that. [A heap profile](bugs/bug-overload-exceeds-memory-limit.md) found the largest holder,
and its fix lowered a six-minute soak from 780 to 544 MB. The hour was not repeated with it. The checker had not finished comparing its record after another hour, so those answers are unchecked.

## The slow tests

With 14 workers, 412 of the first 417 cases had their expected outcomes. The others:

- `test_pin_expires_after_range_erasure`, whose clock runs 1,000 times faster, failed twice at a load average above 200. The 66 paused nodes of `test_query_names_lost_partition_within_ten_seconds` failed once. Both passed unchanged below 80.
- `test_burst_of_one_user_stays_within_limit` did not have its expected failure. On a busy machine it stays within the limit, with or without the fix above.
- The fixture of both cases of `test_voter_replacement_stays_within_memory_limit` ended with an error.

## Tried and undone

- [Four of five voters that exclude the fifth](bugs/bug-five-voters-wait-for-dead-one.md) lost acknowledged commits.
- [A smaller budget for background work](full-size-0.6.0.md#what-failed) showed no gain.
- [Smaller merges under a small limit](bugs/bug-wide-batch-exceeds-memory-limit.md) did not keep a wide batch within it.
- [A common type for `USING`](bugs/bug-sql-using-returns-date.md) refused a window that is right today.
- [Sending a `datetime` in UTC](bugs/bug-python-sql-parameters-lose-types.md) selected the wrong date.

## Not reached

- **The speed goal.** [300 machines](full-size-0.6.0.md) hold 10 queries a second in the evening, but not through a night or a lost zone, and a query at half that rate takes 5.5 times the hardware's limit. The release's last code never ran there.
- The speed of the last fixes was not measured. [The first ones](cost-of-fixes-0.6.0.md) were.
- **Testers still found bugs in every pass,** and every pass over fixes found regressions. The last commit of product code had no tester of its own; its two changes were proposed by one.
- Leads without a test: the Parquet files of one export had different column types in two runs; a query of a new dataset got 503 while visibility stalled; overlapping backups can keep a purge pending;
  an unknown or qualified `regclass` matches nothing; and a repeated S3 load may have another fingerprint after the upgrade.
