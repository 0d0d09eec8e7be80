# Counting every impression by campaign

## Problem

Reach, the held funnel and time decay update a counter for each impression, and took 70% of the ten peer queries. The
held funnel used only 5 to 7 times less CPU than ClickHouse, and a bot with a million purchases took half a second and
over 256 MB for time decay. `engine-pieces.md` had concluded that faster loops could not help and that stored summaries
were needed. Both halves of that were wrong.

## Method

The machine ran compilers on all cores, and its cores are hyperthreads: one binary varied by 40% from minute to minute.
Two builds that share **one** core at the same time see the same noise, and agree within 1%. Pairs of figures below were
taken that way, in CPU milliseconds, so they compare only with each other. *Peer* is the 300 million peer events, *mix*
the mean of 16 analyst-mix queries on 150 million generated events, and *bots* the same on three bots of 10 million.

## What bounds the loops

A stand-alone loop over 5,000 Zipf codes in log-normal users, nanoseconds per event, least of 41 runs:

| update | address from `map[code]` | address from the code |
|---|---|---|
| store a 16-bit stamp | 0.47 | 0.25 |
| histogram | 0.59 | 0.36 |
| stamp and count of users | 0.92 | 0.55 |
| events, users and stamp in one struct | 1.71 | 1.06 |
| histogram, then a vector pass per user (AVX2) | 1.24 | 0.81 |

The translation from a run's code to the node's id, one load, nearly doubles every loop. Presumably the late store
addresses stall the loads behind them. The earlier roofline had left it out, and fusing it into the loops had looked like a gain.

## Options

| option | result |
|---|---|
| One dictionary for all runs | Not built. An erased user's strings must leave every dictionary, and replicas exchange runs. |
| **Renumber the groups to the codes of the run being scanned** | Chosen. It swaps the counters once per run, and only after enough rows to pay for that. Other runs are translated in a separate pass. |
| Store each row's distance to the previous row of its value, so that distinct counts need no stamps | Not built. It adds 2 bytes per event and property, fails under filters and deltas, and was estimated to save 14% of the held funnel. |
| Store counts per value and day | Not built. Distinct users do not add up across a base and its delta, and in production every active user has a delta. |
| Shared scans | Not built. Decoding is under a fifth of these queries, and the counters cannot be shared. |

## What each change gained

| change | query | peer | mix | bots |
|---|---|---|---|---|
| Renumbering; events and users in one 64-bit counter; range searches batched | reach | 345 to 264 | 168 to 116 | 25 to 15 |
| The same, and a forward join in place of the backward sweep | held funnel | 1,719 to 1,031 | 557 to 320 | 200 to 95 |
| The same, and two streaming passes (`attribution-arithmetic.md`) | time decay | 1,168 to 888 | 263 to 175 | 361 to 136 |
| For large users a 16-bit histogram and a vector pass | reach | 341 to 268 | 181 to 166 | 19 to 13 |
| For large users plain stores in blocks of 16 and a vector pass | held funnel | 886 to 842 | 240 to 244 | 65 to 65 |
| Prefetching 6 KB of timestamps ahead instead of 2 | held funnel | 842 to 823 | 244 to 236 | 65 to 64 |
| AVX2: weights from unscaled timestamps, and four credits per vector | time decay | 752 to 682 | 210 to 201 | |
| AVX2: ranks among unscaled timestamps (4% slower on AVX-512, for a division per click) | held funnel | 701 to 695 | 346 to 342 | |
| AVX2: vector passes only for larger users, by their instruction counts | reach | 251 to 244 | 155 to 147 | |
| The same, and a signed comparison | held funnel | 932 to 912 | 298 to 286 | |
| Unpacking by 16-byte blocks on AVX2 (not paired; share of the profile) | reach and held funnel | 15% to 8% | | |

The parts of the first three rows were not timed apart.

## Failures

| attempt | result |
|---|---|
| Adding `(1 << 32) + is_new_user` | Four times slower. The compiler picks between the two constants with a branch, also when written as a shift or with `select_unpredictable`. Hiding the constant fixes it. An earlier attempt had blamed store forwarding for the same symptom. |
| Chunks of 256 rows, for shorter bursts of cache misses | 4 to 8% slower. |
| Prefetching from inside the counting loop instead of the decoder | 3 to 15% slower. |
| No prefetch of a user's first rows | From 5% faster to 7% slower; kept, in a simpler form. |
| Four credits per vector, a shorter chain in `exp2`, 32-bit products in the decoder | 1 to 4% on AVX-512 and nothing on AVX2, where the last two cancelled the gain of the first. |
| Prefetching into the second-level cache only | 1 to 3% slower. |
| In the held funnel, a 16-bit tag of each value's latest chunk and a backward vector search per click, so that the counting loop never pauses | 2 to 5% slower on *peer*, 1 to 8% faster on *mix* and 50 to 65% slower on *bots*. Reverted. |
| A histogram of 65,536 counters, which needs no bounds check | Nothing. |
| Padding the last searches of a chunk to four lanes | Nothing. |
| Link-time optimisation with one codegen unit; x86-64-v3 as the baseline | Within 3% on all ten queries. |
| Files written in 2 MB pieces, and so mapped in huge pages, against 16 KB | Nothing for these three queries, up to 7% for those that search. |

## What is left

The held funnel now spends 31% on its counters, 19% on decoding and waiting for memory, 11% on placing clicks among
impressions, and the rest in a dozen parts below 5% each. Time decay spends a quarter on its 80 KB of counters, which exceed the
first-level cache. No single remaining part would gain more than about 15% if it were halved.
