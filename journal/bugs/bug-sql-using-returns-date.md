# `USING` of a date and a timestamp returns the date

**Found by** a tester. It is open.

**How it shows.** `SELECT day FROM spend JOIN totals USING (day)` returns a date, where PostgreSQL returns the `timestamptz` of its midnight. The join matches the right rows,
but a quoted time that is compared with `day` loses its hours.

**Cause.** DataFusion has no merged column. It resolves the name to the column of one side.

**Tried.** `plan/using.rs` cast each side's column to the common type, unless the statement names it with its table. Plain statements then matched PostgreSQL for all four
kinds of join. It was dropped for two reasons:

- The expressions above the join are planned before that, for a date. `day + interval '1 hour'` above a subquery, `coalesce` and `UNION` gave a local `timestamp`.
- `ORDER BY day RANGE interval '1 day' PRECEDING` was refused outside UTC, and has PostgreSQL's answer today.

A fix needs the merged column while the statement is planned.

**Test.** `sql/test_using_date_and_timestamp.py`.
