# Widening a value changed the attribution of an old snapshot

**Found by** an independent model test of the core. The last digits of fractional credit changed, and a total above 3e17 got 413.

**Cause.** Integers and decimals had different fixed-point units, and a query uses the current type.

**Fix.** Both are in trillionths with 8 fraction bits, and both have the documented limit of 2^78. A first version forgot that the
narrow sums also dropped a number of bits that depended on the type; the comparison with the reference showed an error of 2e-6.

**Cost.** A share of a decimal has a unit of 4e-15 in place of 4e-21, like that of an integer. Last digits can differ from those of 0.3.0.

**Test.** `widening_changes_attribution_of_old_snapshot`.
