# A fractional epoch and RFC 3339 text of one instant were two events

**Found by** an independent model test of the input formats. A feed sent `1793527200.1234567`, the nightly file had
`2026-11-01T10:00:00.1234567Z`, and each event whose seventh digit was 5 or more counted twice, even with an id.

**Cause.** A fractional epoch is rounded to microseconds, and every other form is truncated.

**Rejected.** One rule for all forms. Python's `datetime.fromtimestamp` rounds, and a computed float such as `….1229999` means `….123`.
So truncating floats would double a feed whose nightly file has rounded microseconds, and no lookup would notice, since that file has no
second reading. Rounding nanoseconds would do the same beside a file that has truncated them.

**Fix.** Both readings stay, so no earlier file or feed changes. A time whose rounding and truncation differ has the other microsecond
as its second reading (`OldValue::ShiftedTimestamp`), in text, epoch numbers and Arrow nanoseconds. The reload check refuses the duplicate
if it is a row of a load and has an `event_id`.

**Failed attempt.** The first version looked up every such row. It [slowed feeds and refused distinct events](bug-adjacent-microsecond-event-is-dead-letter.md).

**Still open.** A row without an id, or a live one, still counts twice (`fractional_epoch_doubles_unchecked_rows`).

**Cost.** A load with ids and real nanoseconds looks up half of its rows. A file in the other form than its feed needs `--replace-from`.

**Tests.** `fractional_epoch_doubles_across_formats`; `an_instant_between_two_microseconds_is_found_in_every_form` in `crates/formats`.
