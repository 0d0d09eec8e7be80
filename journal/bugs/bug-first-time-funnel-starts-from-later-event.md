# A first-time funnel started from a later event

Found by an independent model test of the leads of earlier tests. With `hold_constant`, a user whose first match had no
value counted as new on a later day, depending on `from`.

**Cause.** The parser turned `first_time` into `attempts: first`, which skips matches without the held value. The
reference shares the parser, and agreed.

**Fix.** The funnel keeps the flag, and both engines start only from the first match.

**Cost.** That combination reads the first step twice.

**Test.** The case `a_first_time_without_the_held_value_starts_no_attempt`, and the brute-force test of the reference.
