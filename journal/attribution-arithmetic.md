# Attribution: linear time and identical bits

## Problem

A bot has a million conversions and nine million touches, so credit cannot be computed per pair. Replicas cut the same
events into different runs, yet must return the same bits. A half-life of a second over 30 days spans 2.6 million
powers of two.

## The first design

- **Segments.** A user's time is cut at the edges of the conversions' windows. All touches of a segment serve the same
  conversions, and the segments depend on the events alone. Floats are used only per segment, in segment order. Per
  touch, a weight becomes an integer before any sum.
- **Each sum carries its own reference time.** One epoch for all weights overflows or underflows. A prefix sum with
  subtraction cancels when old touches outweigh new ones. A two-stack sliding sum needs neither.
- **128-bit accumulators, with a 64-bit fast path.** Two 64-bit sums are twice as fast (0.55 against 1.14 ns per touch),
  but no fixed unit is both fine enough for a bot's 1e-7 per touch and wide enough for prices in any currency. So a
  segment whose rate has 30 to 50 bits uses narrow sums, which move exactly into the wide ones before they can overflow.
- **A polynomial `exp2` from operations that IEEE 754 defines exactly,** fused multiply-add included, so that every
  instruction set rounds alike.

## Failures

- The first version summed the rates of tied conversions in the order of their runs. That was caught by reading, before
  any test: conversions are now listed in event order.
- A conversion that is itself a touch had its own share subtracted in floats. With a value near 2^63, the property tests
  found the residue. Credit between events of one timestamp is now fixed point throughout.

## The second design: streaming

On one-core machines the bot's time decay failed a 256 MB budget, since every touch stayed decoded, and it cost about
500 ns per conversion: each sum of two weights needed a scalar `exp2` to reach a common reference time.

| option | result |
|---|---|
| Merge the runs, then plain float prefix sums | Not built. The order would be canonical, but a bot's sums lose about 1e-9, the whole tolerance. |
| One reference time and 52-bit integer weights | Not built. Ten thousand tied touches share one rounding error, which exceeds the tolerance 12 half-lives from the reference. |
| **One reference time per epoch of 36 half-lives, and 96-bit weights summed as two limbs** | Chosen. Window sums become exact differences. Conversions whose touches are all too old for their epoch are retried, grouped by their last touch. |

- The second pass keeps one running sum of rates with its rounding error, and goes backward, so that the terms it subtracts are
  the small ones. Values above 2^40 get their own epochs.
- Both passes take 512 window edges at a time. Small users stay decoded between the passes; large ones are decoded twice.
- Narrow and wide sums now round to the same unit, so the choice between them may depend on how runs cut the touches.
- `exp2` has degree 7, fitted for the least maximum error (5e-11), in place of a Taylor polynomial of degree 9.
- Cost: linear, position-based and time-decay credit in one query no longer share one decoding of the touches.

`group-counters.md` has the timings.
