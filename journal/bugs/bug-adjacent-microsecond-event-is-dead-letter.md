# The other microsecond of a timestamp refused and slowed live events

**Found by** an independent model test of the reload check, before a release. A Kafka message without an id became a dead letter because an equal
event was one microsecond earlier. A feed with ids and nanoseconds reached a quarter of its rate.

**Cause.** [`OldValue::ShiftedTimestamp`](bug-fractional-epoch-doubles-across-formats.md) applied to every write, so half of such rows were looked up.

**Fix.** It applies only to the rows of a load that have an `event_id`. A match there is the same event, and no feed pays for a lookup.

**Rejected.** Keeping it for loads without ids, unless the load has the stored row itself. A load is checked in parts, so that row can be in another part.

**Tests.** `adjacent_microsecond_event_is_dead_letter`; `ordinary_rows_need_no_lookup` in `crates/formats`.
