# -0 differed from 0

**Found by** an independent test of the kinds of input that users of other systems have reported.

**How it showed.** A small refund that rounded to zero was a second value in `count(DISTINCT)`, `IN` and `PARTITION BY`.

**Cause.** These compare the bits of floats.

**Fix.** Rounding yields no -0, and these operations and sorts replace it by 0.

**Cost.** None known.

**Test.** `negative_zero_is_distinct`.
