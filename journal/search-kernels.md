# Searching for many users at once

## Problem

Funnels, retention, paths and first or last touch read a handful of rows per user, and took 90 to 600 ns per user for
it. Each search was a chain of cache misses and mispredicted branches that a prefetch four users ahead hid only in part,
since later searches depend on earlier ones. A bot with a million purchases took up to 0.5 s for a last touch, and set
the p99 of a cluster of one-core machines.

## Method

An engine-only harness on one Zen 5 core of a virtual machine whose other cores ran compilers (load average 50 to 220).
A fixed loop ran between 0.56 and 1.15 ns there, so builds were compared time-sliced on one core, and figures compare only
within a row. Instructions were counted with callgrind, which runs the AVX2 code. All builds gave the same answers.

- *Peer*: the benchmark queries on 300 million events of 423,000 users with uniform timestamps.
- *Mix*: the mean of six queries per shape of the analyst mix, on 100 million generated events in sessions and a day of
  delta in one layer.

## Options

1. **More prefetching per user.** It cannot know the second search before the first has ended. Not built.
2. **Stored summaries**, such as a bitmap of each user's days. They serve no filter, time zone or range in minutes. Not built.
3. **One step of every user's search per pass.** A unit's pieces are first *cursors*, in a linked list per user that
   records where its later cursors start, so a search that ends in the base never visits the delta. Chosen.

## What each step gained

Mean CPU milliseconds, peer / mix. Each column adds one step to the one before.

| query | start | A | B | C | D | E | F |
|---|---|---|---|---|---|---|---|
| `funnel_basic` | 72 / 133 | 70 / 97 | 42 / 63 | 39 / 56 | 38 / 55 | 39 / 52 | 37 / 53 |
| `funnel_filtered` | 284 / 146 | 205 / 77 | 136 / 58 | 123 / 52 | 122 / 52 | 123 / 51 | 123 / 52 |
| `retention_daily` | 98 / 62 | 116 / 65 | 100 / 36 | 57 / 28 | 50 / 28 | 50 / 26 | 48 / 27 |
| `paths_after_click` | 221 / 98 | 291 / 85 | 196 / 57 | 185 / 50 | 196 / 49 | 196 / 48 | 181 / 46 |
| `paths_before_purchase` | 209 / 38 | 220 / 28 | 197 / 20 | 183 / 18 | 127 / 18 | 124 / 19 | 126 / 18 |
| `attribution_first_touch` | 152 / 50 | 167 / 49 | 91 / 25 | 82 / 23 | 82 / 23 | 80 / 21 | 79 / 22 |
| `attribution_last_touch` | 255 / 125 | 261 / 119 | 176 / 69 | 156 / 57 | 157 / 58 | 150 / 56 | 148 / 57 |

Changes within a step were not timed apart, but mostly affect different rows.

- **A.** Cursors with scalar branch-free searches. Funnels search their rarest step first, and with up to 15 values of one
  field read the groups of a range of starts as a bit set. Filters test 32 codes at a time.
- **B.** Searches in vector lanes; no work list for a user's first cursor; a funnel raises four bounds at once; first and
  last touch in batches; paths prefetch the rows after the one found. This build also has unrelated work: smaller
  partial results, and merges that leave one delta layer instead of three, which is part of its gain on the mix.
- **C.** The last five rounds of a search only bisect. Retention turns packed timestamps straight into period bits.
  Whole blocks need no search for their users. Whole credit is summed before it is converted to fixed point.
- **D.** The table of paths keeps their hashes; rehashing had been a fifth of `paths_before_purchase`. The retention
  kernel needs a third fewer instructions. Paths are suspended and search together.
- **E.** Dense conversions are merged with decoded touches. Groups are computed field by field. Numbering the users of a
  delta tries the next user first (234 to 104 instructions per user).
- **F.** Aligned path heads and a prefetch of the anchor's row; no pass for a range that covers all data; a loop for runs
  of repeated labels.
- **G**, timed later against F: paths without ties are ordered by timestamps alone, with linear scans. `paths_after_click`
  went from 158 to 126 on the peer data, but only from 45 to 44 on the mix, and from 15.6 to 16.4 with timestamps in whole
  seconds. It saves 1,000 instructions per user and adds six mispredictions.

With AVX2 forced, F takes up to 5% longer, and retention 9 to 26%. At the start it was 3 to 19%, and 21 to 40%.

## Roofline

| query | instructions per user after G or F | cache lines per user, estimated |
|---|---|---|
| `funnel_basic` | 680 | 1 |
| `funnel_filtered` | 2,290 | 15 |
| `retention_daily` | 1,400 | 8 |
| `paths_after_click` | 2,290 | 9 |
| `paths_before_purchase` | 1,610 | 4 |
| `attribution_first_touch` | 1,490 | 6 |
| `attribution_last_touch` | 2,420 | 12 |

At an assumed 10 GB/s a core, 15 lines for each of 423,000 users take 40 ms. Memory is not the limit any more: a 64th of
the data, scanned repeatedly, costs no less per user than all of it. The instructions are spread thinly. A search takes about 120,
building a cursor about 60, and no function has more than a third of a query.

## Wrong guesses

- **That the misses were the cost.** Step A overlapped them and left most peer queries as slow as before or slower: its
  passes over work lists ran about twice the instructions that had been estimated, on a core that retired two a cycle.
- **That paths would gain from searching together** (D). Mispredictions fell from 10 to 6 per user and the time did not.
  It also made paths over thousands of repeats twice as slow as at the start, until F made them 1.6 to 2 times as fast.
- **That a group which never converts is adversarial.** The funnel stops at a depth when it has all groups of the depth
  before. A nightly correction gives a bot one event of another device, and the search then visited every chain: 1.9 s in
  a cluster run. Skipping the starts of known groups brought that to 25 ms.
- Retention (A) searched for the start among the returns, which took a sixth of its time to skip about a sixth of the rows.
- Blocks of 64 searches instead of 128, and bisection from 64 rows instead of 32: up to 8% slower.
- A branch that drops the entries outside the range: 5 to 7% slower on the mix's funnels than compaction without one.
- Huge pages, which ext4 gives a mapped run and tmpfs here did not, gain only 5 to 16%.

## Bots

One bot of 10 million events alone, 24 mix queries per shape, mean / greatest CPU milliseconds, at the start and after F.
The second bot has about 76,000 purchases; the third has 4,000 events per timestamp and almost no clicks or purchases.

| shape | a million purchases | ordinary | tied |
|---|---|---|---|
| `funnel_basic` | 12 / 53, 0.2 / 0.8 | 4.5 / 19, 0.2 / 1.1 | 0.3 / 1.5, 0.2 / 1.3 |
| `funnel_filtered` | 5.7 / 72, 0.3 / 1.2 | 3.4 / 37, 0.4 / 1.7 | 0.8 / 4.2, 0.5 / 2.2 |
| `attribution_first_touch` | 151 / 393, 11 / 25 | 11 / 28, 1.7 / 4.9 | under 1 |
| `attribution_last_touch` | 235 / 492, 25 / 49 | 22 / 49, 6.2 / 12 | under 1 |
| retention and paths | 0.1 at most | 0.1 at most | 0.1 at most |

Batched searches (B) gained a factor of three to four on the first bot, and merging (E) nearly two more.

A bot is a batch of one. A funnel that it never completes, such as one with a window of 1 ms, takes 60 ms per bot, and
160 ms by channel: about a quarter more than the general funnel scanner needs.

## Fixed costs

With 10 events per user, nanoseconds per user at the start and after F: `funnel_basic` 56 and 26, `funnel_filtered` 108
and 57, retention 43 and 16, last touch 63 and 25; after G, `paths_after_click` 92 and 51. Analyses that take pieces still
build them, and the count by campaign stayed at about 115.

After F, a day of delta in one layer cost the ten queries 1.24 times the CPU of the compacted store, and `funnel_basic`
1.6 times, or 37 ns per user. Seven tenths of the excess were in the three queries that group every impression.
