# The reload check missed float ids

**Found by** an independent model test of the operator's tools (`reload_check_misses_float_ids`). An event that was stored under the user
`12345678` was stored again under `1.2345678E7` by a load with `--float-labels text`.

**Cause.** The check derived the integer reading of a value by removing `.0`. The reader uses `parse_float_id`, which also converts
exponents and reads `-0.0` as `0`.

**Fix.** The check records the result of `parse_float_id`, also for a quoted id that stays text in a row whose timestamp is quoted.
A quoted `"101.0"` in a column such as `eventId` had the same gap: it was the event id `101` before the column became a property.

**Cost.** A row with a label such as `1.2345678E7` and no `event_id` is looked up before it is written.

**Tests.** `a_float_id_is_found_under_its_other_reading`, `a_quoted_float_is_found_as_a_former_event_id`,
`every_other_reading_of_a_value_is_found`.
