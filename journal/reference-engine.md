# The reference engine

## Problem

The reference must be obviously correct, yet finish on bots of 10 million events, because the benchmarks check their
answers with bots included. The literal definitions are exponential (funnel) or quadratic (attribution).

## Options

| option | outcome |
|---|---|
| The literal definitions | Kept as a second layer, `checks/reference/tests/brute_force`, on at most 30 events. |
| Funnel: a forward pass with the latest start per (step, group, held value) | Rejected on paper: each event updates every group, which is quadratic with a breakdown by URL. |
| Funnel: greedy search from each attempt | Rejected on paper: the earliest next event is not the best one once an exclusion can follow it. |
| Funnel: a backward pass with the earliest arrival at each later step | Chosen. It does not depend on the attempt or its group. Ties are a bipartite matching. |
| Attribution: prefix sums of weights | Rejected on paper: differences cancel, and decay weights overflow or vanish. |
| Attribution: a segment tree with weights relative to each node's latest touch | Chosen. It only adds, and linear credit is the case of an infinite half-life. |
| Events as owned rows with a map of properties | Rejected on an estimate of 800 bytes per event. An event is a batch and a row index instead. |

Each version of an event carries the sequences at which it appeared and was replaced, so one replay serves every snapshot.
The promise check depends on that: it compares thousands of snapshots.

## Measurements

One user with 10 million events, a million of them purchases; `opt-level = 1`, shared machine, one run, before the later
analysis options were added. Both users together peaked at 4.1 GB.

| query | distinct timestamps | 5,000 events per timestamp |
|---|---|---|
| replay | 1.7 s | 5.6 s |
| the ten benchmark queries | 0.2 to 7.6 s | 0.2 to 8.8 s |
| funnel holding steps 2 and 3, with an exclusion, by 20,000 pages | 9.2 s | 7.1 s |
| three fractional models, every event a touch | 31 s | 19 s |
| 32 steps that match every event | 225 s | 13 s |

By analysis, not measured: a funnel is quadratic in the distinct held values of one timestamp if step 1 is not held but
matches the same events as a held step.

## Making it cheaper

The reference's cost limits how many answers a benchmark checks. Nanoseconds of CPU per event and query, on a million generated
events and four queries of each shape; release build, a loaded machine, the best of three alternating runs (the worst: 2,641 and
1,249 for all ten). The answers kept their bits.

| shapes | before | after | change |
|---|---|---|---|
| The three funnels | 337, 267, 482 | 76, 131, 171 | A timestamp at which only the first step can be filled needs no `Tie`, which costs about ten allocations. Chains are in a hash table. |
| Last touch, first touch, time decay | 57, 50, 164 | 44, 40, 114 | Touches are collected in a list instead of a tree, and rows in a hash table. |
| Reach | 140 | 84 | Rows in a hash table, sorted once at the end. |
| Retention and the two paths | 21, 12, 12 | 22, 12, 12 | None. |
| All ten | 1,540 | 706 | |

Generating and replaying the events adds about 190 ns once. Reading an event's type is now the largest item, 16%. Caching it
would make each row two thirds larger, which a 10-million-event bot on a small machine cannot afford; not tried.

## Is the test of the reference sensitive?

The exhaustive search agreed on 200,000 seeds at the first attempt, which could have meant weak inputs. Five planted bugs were
each caught, at these seeds: a greedy matching (3), exclusions ignored (94), an exclusive window (0), a reset that keeps
touches at the conversion's timestamp (1), and periods by civil date where a clock goes back across midnight (373).

## What the conformance tests found

- Nothing, in the first 15,000 scenarios of up to 8,000 rows. Wrong guess: that small inputs with many ties would find the bugs.
  The engine's faults were in its arithmetic, and appeared only once conversion values near 2^63 were drawn.
- A conversion that is also a touch kept a residue of its own value (-1,536 of -2^63), from adding and then subtracting its share.
- Time decay rounded a tiny weight relative to the largest one, which a huge value then magnified past the tolerance.
- Blocks of 4 rows overflowed the stack in the planning of a merge, because row estimates rounded up.
- One false alarm: at an old snapshot, layouts differ on the warning about an event type that only a later commit added. The
  dataset has seen that type, so both are right.

One many-group scenario in 500 summed more than 2^78 of such values, which the engine refuses with a clear error. This check and the one on
warnings were at first narrowed too far; `check-reviews.md` says how they were restored.

## Reaching the fast paths

Independent random values and options seldom reach code that is written for ordinary queries on large users, and a large user
with evenly spread events completes every funnel in so many ways that a skipped event changes nothing. The ad traffic scenarios
therefore give each user streams with their own time range, rarity and usual values. Line coverage (`-C instrument-coverage`)
then showed two kernels that still never ran: a property held over three steps of distinct types, and credit that outgrows 64
bits. Queries that differ from a common shape in one field reach the first. Wrong guess: that larger revenues would reach the
second. It takes `huge_user.rs`, which also reaches the batching of conversions and the held funnel's change of algorithm.

For the SIMD levels, a switch in the engine would need a hook in the product, and the library's `disable_dispatch_*` flags need a
build per level; neither was tried. Emulation tests the run-time detection of the very same executable, at about a sixth of the
speed. QEMU's log of translated functions confirmed that each emulated processor runs its own kernels.

## Limit

The reference computes fractional credit in 64-bit floats, so it cannot judge values above about 10^9 of both
signs that cancel within a group. The scenarios use huge values of one sign only.
