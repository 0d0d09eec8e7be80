# Funnel algorithms

## Problem

Every step-1 event is a new attempt, steps need distinct events, tied events match in any order, and a breakdown needs
the depth of every attempt. The obvious algorithm costs attempts times events.

## Without groups: raise lower bounds

Every rule (order, window, exclusion, step limit, distinctness at one timestamp) bounds the time of some step from
below, and the bounds are monotone. So the earliest chain is a least fixed point, found by searching from each bound and
raising whichever is broken. No bound ever falls. `funnel_basic` takes 35 ms of CPU on 300 million events, as it reads
about three timestamps per user. Ties need a bipartite matching, which runs only when two steps that accept the same
type land on one timestamp.

## With groups or a held property: one backward sweep

Options considered:

1. **The search, once per group or held value.** Near-linear without exclusions. With them, each of 5,000 campaigns can
   walk the same million events of a bot. Rejected. A per-depth variant served the rarer options until the sweep
   replaced it.
2. **A backward sweep over all steps, starts included.** Linear for every combination, but a swept event costs about
   40 ns, and the starts are usually the 240 million impressions.
3. **The sweep over the later steps only, then the starts in bulk.** Chosen. The sweep yields, for each event of step 2,
   the earliest start that reaches each depth. Starts are then counted by time range, or joined on the held value in one
   pass. Starts that another step also accepts still go through the sweep.

A dense later step made option 3 slow too, so the sweep now looks up only the successors of a sparse step. CPU
milliseconds on 300 million generated events with bots, on a busy machine:

| query | all events swept | successors looked up |
|---|---|---|
| impression, click, page view, purchase, filtered, by device | 1,074 | 647 |
| 32 alternating steps by device | 184,800 | 59,200 |
| three page views by page | 2,160 | 3,944 |

The last row was a wrong guess: a look-up costs about three swept rows, so it must not replace reading a step of similar
size. With that threshold the query takes 2,412 ms.

## Known slow cases

- A funnel of 32 dense steps costs 200 to 300 ns per event (97 s for 32 steps that match every event).
- A held property on a dense later step is swept whole, at about 15 ns per event.
- If step 1 shares a type with later steps, the held steps start after it, and thousands of events with thousands of
  held values share one timestamp, that timestamp costs events times values.
