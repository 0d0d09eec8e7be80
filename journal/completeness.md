# How far the data reaches

## Problem

Completeness followed the watermark, which says only that every acknowledged commit is visible. A log that ended months
before its load therefore had "complete" periods of zeros after its last event, and a funnel by day drew the days whose
window was still open as a falling rate.

## Options for `complete_until`

Only the last was built; the others were rejected on paper.

| option | why not |
|---|---|
| The greatest stored timestamp, at most the watermark | One event in 2099 makes it the watermark again. |
| The greatest stored timestamp that is not after the watermark, found by each query | A wrongly dated event starts to count once the clock passes it, and an erasure lowers the value. |
| A running maximum in each store's manifest | Replicas would need an immutable commit time, and splits, joins and repair would each have to carry the value. |
| **Each commit carries its latest timestamp, and the catalog keeps one entry per epoch** | Chosen. A query reads it in constant time, for any readable snapshot. |

The writer finds the value of a live batch. For a bulk load each replica finds it in its prepared runs, so a loader is not
trusted and needs no clock. A restore caps it at the backup's value; otherwise an event that was in the future at its first
commit would count.

The first version judged the future by that node's clock alone. The simulation found that a node which is a day fast then
makes open periods complete, so the clock is now held within a minute after the newest watermark.

Commits of earlier formats have no such value. A one-time scan that proposes it would need a quorum, an owner and retries.
Instead the leader records the time of the upgrade, and queries of older datasets take the second option with that time as
the bound. That reads section summaries, and rows only where a section straddles the bound or has hidden rows. It stops
once a commit has a later timestamp, which a live feed brings within a second.

A migration that marks the old datasets when it decodes a checkpoint was the first idea. Voters have checkpoints at different
log positions, so their states would have differed.

## Where the marks go

The first version marked every row of a funnel without an interval. Without `to` all such rows are open, so nearly every
funnel's rows changed shape for a fact that they all share. That mark moved to the response, where forward paths share it.

`on_or_after` has no complete cell at all: a return at any later time raises every earlier period. `complete_periods` keeps
its meaning, and the row is `open`.

## The rate by frequency

A converter stops counting at the conversion, so bucket n holds the converters after n events, but only those others who
*stopped* at n. Their quotient falls with n even if every event has the same chance. The divisor must be the events that
were a user's n-th, and for the last bucket all later ones too. Those follow from `users` and `events`, so the response
did not change.
