# The reload check was quadratic for numbers with three places

**Found by** an independent model test of the fixes to the input. A batch of 15,000 events of one user at one timestamp, with values
such as `12.345`, got no answer within 15 s.

**Cause.** The index of stored events left out every column with a second reading. The [earlier fix](bug-reload-check-is-quadratic-for-tied-events.md)
had put back only times.

**Fix.** The readings of one value form a set, and the index has its least member. That covers every kind of reading of a property.

**Cost.** One map entry for each such value of the current user and timestamp.

**Test.** The script `reload_check_is_quadratic_for_three_decimals`. `every_other_reading_of_a_value_is_found` shows that the index loses no match.
