# A later load dropped the leading zero of a code

**Found by** an independent model test of public reports. `02134` and `2134` became one value of an `integer`.

**Cause.** Only inference treated a leading zero or `+` as text.

**Fix.** A numeric property refuses four or more digits with a leading zero, and seven or more after `+`. Shorter ones,
such as the month `03`, stay numbers, so `007` still becomes 7.

**Cost.** Zero-padded numbers need `--decimal-separator`, which HTTP bodies lack.

**Test.** `a_code_does_not_become_a_number`.
