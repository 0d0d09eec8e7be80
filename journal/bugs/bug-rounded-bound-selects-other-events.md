# A bound with more digits than the stored values selects other events

**Found by** an independent model test of the core. `cost >= 1e-15` matched a cost of 0, also in a deletion, and a `to` of
`23:59:59.999999999` left out an event at `23:59:59.999999`.

**Cause.** A bound is read like a loaded value: a decimal is rounded to 12 places, and a time is cut to microseconds.

**First fix.** A number that rounds to zero keeps its sign in a comparison. We believed that no fix existed for other bounds, because an event does not keep the digits
that its load dropped: one that was loaded as `.999999999` must match a `from` of its own timestamp, and `>= 0.30000000000000004` the value that was loaded from the same text.

**Fix.** That holds only where values were shortened. An `integer` never is, and a dataset that has shortened a timestamp has the setting `timestamp_rounding`. Elsewhere
the bound is now exact. Where values were shortened, a query shortens its bound in the same way (it used to truncate beside `round`), and a deletion is refused.
A replacement always is, since its own rows may be shortened. So is [a deletion by time](bug-nanosecond-deletion-deletes-other-events.md).

**What cannot be known.** Nothing records that a decimal was rounded. Release 0.5.0 stored the setting only for half a microsecond or more, and earlier ones never, so their dataset
whose dropped digits were all smaller counts as exact: a `from` of such an event's own timestamp now misses it. The chance halves with each distinct nanosecond timestamp.
The meaning of such a bound at one snapshot also changes when the setting first appears.

**Cost.** A program that deletes with nanosecond times, or with a float of 17 digits, must shorten them.

**Tests.** `test_bound_beyond_stored_precision_is_exact_or_refused` and `test_precise_bounds.py`.
