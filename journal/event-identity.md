# The identity of rows without an id

## Problem

Up to 0.4.0 such a row was identified by its parsed values and its number among identical rows. Parsing depended on the format and on
neighbouring rows, so one row could become two events. Second readings, row locks and rounded ranges patched that, and 26 of the 57
known issues still lost, doubled or misread events. Two live events became four when the nightly file added a column.

## Decision

Storage compares only user, timestamp, type and an id. A row without one gets an id from its source. Where two sources may have the
same events, the write is refused until the dataset declares a key or `append`. [The manual](../docs/identity.md) has the rules.

| Option | Why not |
|---|---|
| Values, with pure parsing | A file with one more column still doubles its feed. |
| A nightly load replaces its range by default | It deletes late events that the file lacks. |
| User, timestamp and type alone | It merges events in logs with whole seconds. |
| Looking up each live row | That is the lock and lookup that this removes. |

## What the first design got wrong

These came from tracing each outcome through each write path, before any code.

**Ties within one load.** The first rule refused any two rows of different sources with one user, timestamp and type. That refuses
a directory of Spark parts with whole seconds, a frame that Python cuts into slices, and every restore. Only stored rows are compared
now, and not those that the load replaces.

**`ingest FILE` as live batches.** The live path has no lookup, so the same rows in another format would have doubled silently. Its
rows without ids are now one load. Loading the whole file was simpler, but would let `ingest` overwrite events that have ids. [That split failed](ingested-files.md).

**Standard input** has no content to hash before its first row is sent, and timing decides its batches.

| Id of a row | Fails when |
|---|---|
| Its batch's content | The same input is cut differently. |
| The first row's hash, and the line number | Two inputs begin alike and then differ in a tied row: one is lost. |
| A hash of all rows so far | `tail -f` restarts, and repeats ten lines. |
| A hash of user, timestamp and type of all rows so far | Two inputs differ only in values: one is lost. |
| Its values, and its number among identical rows | Another format or option parses a value differently. |

The last is what 0.4.0 did, and stays, with its table of row counts. A first version left padding and all null markers out of the hash,
which would have merged `""`, `none` and null in one-row batches. Only words such as `NULL`, which an untyped property reads as null, are left out.

**Comparing settings of a known file.** Options, stored settings and the types of properties all change a reading. The catalog
compares the result instead: a sum of hashes of each row's user, timestamp and type. Other changes replace the rows by their ids.

**A key or `append`, but not both.** Purchases have no `auction_id`, so a keyed dataset could never have loaded them beside a feed.

## The write history changes with the rows

Up to 0.5.0 the entry node recorded a batch's hours before it logged the batch, and only if its own copy of the catalog lacked them. The reason was that
one rejected batch would fail its whole segment, and the guess was "about one proposal an hour, and a failed batch can only refuse more". All three were
wrong. A batch can be void by itself, as for a repeated key. Every batch proposed until the new hour had reached its node. And hours that were left behind
made a feed count as running, so they refused less.

| Option | Outcome |
|---|---|
| Coalescing the proposals of a node | It ends the flood, but a stale node still skips the record. |
| A version of the history in the commit, and a retry with the hours if it has changed | No bytes in a steady feed, but each load rejects a command of every writer, with its other datasets. |
| A hash or a counter of the parse settings | A hash changes when the type gains a field, and a counter differs between a voter that replays an old log and one that has a checkpoint. |
| **The segment's command has the hours and the used settings, and the commit decides** | Chosen. |

A writer merges the batches whose hours it already knows into one entry, and the voters remove the entries that change nothing before they pass a command on.
For a segment of ten event types, in bytes:

| Hours of each type | In the Raft log | To the other nodes, if an hour is new | Otherwise |
|---|---|---|---|
| One interval | 559 | 321 | 22 |
| Ten intervals | 2,269 | 1,761 | 22 |
| No hours | 163 | 22 | 22 |

In `test_new_hour_overloads_voters.py`, the longest gap between acknowledgements was 15.4 to 19.0 s in three runs of an optimized 0.5.0. One run of a debug
build had 0.6 s, and 0.8 s without a new hour. That build accepted about 2,050 of the 3,000 batches a second in both cases, and refused the others with 429.

**A key that is declared late.** Keeping the old kinds of every event type that has a null key was the first plan. It refuses a valid load for good if only a
type's early hours lack the key, so the scan returns the hours instead. No scan had seen the staged rows of an open load, so its replicas return theirs.

## Live rows between a load's probe and its commit

| Option | Why not |
|---|---|
| The commit is stale after any ambiguous live row | A feed with late events would starve the nightly replacement. |
| Holding back live batches during the commit | A running feed is never stopped by a load. |
| Running the live rules again over all remaining ties | They depend on the order of batches, which merges forget, so replicas would differ. A row that was rightly added beside a stored copy would be dropped. |
| **Hiding the repeats of the load's new rows, in the order of their values** | Chosen. |

Replicas search only the layers that have changed since the probe. Layers differ between replicas, so that is deterministic only if no older row can match. The
probe guarantees it, unless `append` has changed or a deletion has turned a reloaded row into a new one. Both make the commit stale. The hidden rows join the
load's deleted events, so a running merge and other prepared loads handle them like any others.

**Still open.** Live rows during the scan of a key are not compared by it. Dropping them when the key takes effect needs their commit order, which a merge may
have forgotten by then, and a second scan never ends beside a running feed. The counts of `dataset status` differ after a split, since replicas split at
different sequences and the counts have no hash. Neither fix was built.

A short hold of the feed would let a last scan end, but only one that reads just the newest commits, and a snapshot does not know which rows those are. Repeating the whole scan a few times
would pass the test, which sends one row, and help no running feed.

**Forgotten files.** The history forgets the digests of the oldest files. A reading with other settings can move rows to any time, so no bound on times can stand for those digests, and a
refusal of every unknown file would stop each nightly load. A Bloom filter refuses new files as it fills, and a shorter record only moves the limit. The replicas have the source of each row without an
id, but finding one means reading the ids of every section.

## Concurrent loads

A load commits only once the replicas have compared it with each committed load whose hours and types it shares, if either lacks ids. Each such
commit first waited for the next epoch. The leader now closes the epoch at once for a waiting load. `test_dozens_of_simultaneous_loads_count_once`
(64 loads, of which 32 commit) went from 41 s to 24 s, in one run each of a debug build on a busy machine.

## Repeated live rows

The first version accepted five ways to count a live row twice: a batch with its key and then without, one batch over HTTP and then through standard
input, a running feed that reaches a file, a row that an earlier release stored, and one `event_id` with and without the declared key. In each, two
ids cannot be compared, and the batch is acknowledged before any replica sees it.

| Option | Why not |
|---|---|
| A batch's source ignores its idempotency key | Two double clicks in batches of one row, under two keys, count once. It ends only the first case. |
| A kind of coverage for each kind of source, and a refusal | A running feed is never refused, so each case stays open after the first batch. |
| A transitive identity | There is none: a batch without a key equals those of two keys, which differ. |
| Any tie of a file's row is its copy | It loses late events in logs with whole seconds. |
| **Replicas compare the values of the ties that remain, by a table of rules for pairs of kinds** | Chosen. It ends all five, and rows without ties cost one pass over their timestamps. |

Two bits of a source give its kind. A keyed batch keeps 20 bits of its content's hash, and has 41 that depend on the key. The rules that depend on `append`
and on the times of files change at a recorded sequence, like the key. A first draft let a row take any stored row that did not contradict it: `(campaign a)`
then took the stored `(null)`, and the batch's own `(null)` was added. Equal rows now choose first.

The relation is not transitive, so rows are compared in the order of their segments. One dependence on timing remains. Copies of one identity are removed
within a step before the rules apply, so if they differ in values and the first is a repeat, the second counts only if it is in a later step. Steps are
epochs, except that a large one is divided by a limit that depends on the number of members and on the node's memory.

Other parse settings give other users or times, which no replica can match. A live write without ids therefore cannot override a setting.

A key that a load declares takes effect with its commit. Declaring it first and withdrawing it on an abort would have merged the feed's events meanwhile,
under exactly the wrong key that made the load fail.
