# Attribution: linear time and identical bits

## Problem

A bot has a million conversions and nine million touches, so credit cannot be computed per pair. Replicas cut the same
events into different runs, yet must return the same bits. A half-life of a second over 30 days spans 2.6 million
powers of two.

## Decisions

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
