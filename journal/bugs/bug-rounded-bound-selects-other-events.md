# A bound with more digits than the stored values selects other events

**Found by** an independent model test of the core. `cost >= 1e-15` matched a cost of 0, also in a deletion, and a `to` of
`23:59:59.999999999` left out an event at `23:59:59.999999`.

**Cause.** A bound is read like a loaded value: a decimal is rounded to 12 places, and a time is cut to microseconds.

**Fix.** A number that rounds to zero keeps its sign in a comparison.

**No fix exists** for other bounds, because an event does not keep the digits that its load dropped. Rounding a time up is right for an
event at `.999999`, but one that was loaded as `.999999999` is stored alike, and a `from` of its own timestamp would then miss it.
Likewise `>= 0.30000000000000004` must match the value that was loaded from the same text.

**Tests.** `tiny_bound_selects_zero` passes, and `rounded_bound_selects_other_events` is expected to fail.
