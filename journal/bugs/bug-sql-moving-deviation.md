# A moving `stddev` of equal values was NaN

**Found by** an independent test of SQL against PostgreSQL.

**How it showed.** 47 of 19,965 rows had NaN for 0.

**Cause.** Subtracting the row that left the frame made the variance negative.

**Fix.** Moving statistics merge states in a queue of two stacks, and subtract nothing.

**Cost.** Each row is added twice, and each result merges two states. The time is not measured.

**Test.** `test_moving_deviation_of_equal_values_is_a_number`.
