# One timestamp had two spellings in one file

**Found by** an independent model test of an analyst's week. The hour 00:00 was the groups `2026-11-01` and
`2026-11-01T00:00:00Z`.

**Cause.** Timestamps without a zone became dates if their decoded batch had only midnights.

**Fix.** Each midnight without a zone is a date, whatever the other rows have. The Python producer writes the same.

Deciding per load leaves a live batch of midnights different from the nightly file. Never making dates would break
filters on the date columns of pandas, and make them differ from its CSV.

**Cost.** A column of hours has dates beside RFC 3339 text. A file with both that 0.3.0 loaded is refused when it is
loaded again.

**Test.** `any_division_of_rows_gives_the_same_events_in_every_format_and_path`.
