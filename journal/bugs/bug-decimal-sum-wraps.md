# The sum of a decimal wrapped around

Found by a review of the code. 19 million values near 2^63 had a negative sum, with status 200.

**Cause.** Sums of trillionths wrap at 128 bits, which makes them independent of the order, and nothing noticed it.

**Fix.** A second counter adds up the high halves of the addends. If it contradicts the sum, the answer is 413.
`measures` do the same, also for each user's sum. A checked addition would depend on the order when large values cancel.

**Cost.** One more counter per group for the sum of a decimal, and for each measure.

**Test.** `crates/engine/src/analyses/count/overflow.rs`.

The promise check had once failed on 413 for the variance of a column with the value 2^40. Its square is 1.2e24, so a
few dozen events of one user can pass the documented limit. The check now records each such refusal, and requires that
the reference exceeds the limit in a snapshot that the query could have read.
