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
| The check of exports numbered the visible copies of an event 0, 1 and so on. | Replaced; as strict. Not reviewed by another. | A replacement removes the copies that its snapshot had and keeps a later third one, whose number stays 2. The check reported that in the simulation's first run with replacements. The reference now assigns each number, and the simulation still compares them. A Parquet export has none: the promise check numbered both sides alike, and now compares the number of copies directly. |
| Every report of a load with conflicts had to quote one. | Weaker. Not reviewed by another. | The purge of a deletion removes the quoted rows by design, so a repeated commit lacked them once in 9,600 commits. A client cannot tell when that happens, so the quote is now required only before a dataset's first deletion. The counts are checked as before. |

## The simulation, restored for 0.4.0

| change | as strict? | reason and outcome |
|---|---|---|
| The workload no longer pauses during a slow move. | Restored. | A copy is of pinned files, and the log after it is not throttled, so a move takes its bytes divided by the rate. At 30 KB/s, after five minutes of writes and with these going on, 12 seeds moved 0.6 to 2.7 MB in 29 to 121 s. A scripted case keeps this. A seed whose retained snapshots exceed five minutes of its rate would fail again; the copy needs them for older snapshots and open replacements. |
| The operator overrides the quorum only where the guarantees let commits wait. | Stricter. | The destroyed machine must still vote and be named in the error, the voters that kept running must be no majority, and more than one voter's process must have restarted. It still asks with a linearizable read, since a node that is ready can wait too. |
