# Time decay missed its tolerance when refunds cancelled purchases

Found by an independent model test of the query path. The error was ten times the documented one.

**Cause.** The polynomial for the weights had a relative error of 5e-11, which remains when values of both signs cancel.

**Fix.** Degree 12 instead of 7 makes the weights as precise as a float. No float meets a bound that is relative to an
arbitrarily small difference, so the documented tolerance also has a term for the absolute values.

**Cost.** Five more multiplications per weight; not measured. The last digits of time-decay credit differ from 0.3.0's.

**Test.** `exp2_is_accurate_and_exact_at_whole_numbers` in `crates/engine/src/analyses/attribution/decay.rs`.
