# Trends omitted or mismarked periods

- **Found by:** An independent model test of the workbench.
- **Symptom:** With a relative range, or by hour, only the span of the rows was listed. Empty periods had no `~` and a
  guessed `*`, totals had no mark, and a chart dropped all but 1,000 periods without a note. One event in 1970 blocked an
  hourly page for 13 s.
- **Cause:** The page understood only bounds that are dates, and copied marks from neighbouring rows. It named 100,000 hours,
  each with a new `Intl` format, before it found them too many.
- **Fix:** A report resolves its bounds to instants, at the time of the response and not by the clock of the browser, and
  derives periods and marks from those. It estimates the number of periods before it lists them; the page with the event in
  1970 opens in 0.5 s.
- **Notes:** The same test reported a freeze of 21 s or more when a query with 1,600 rows on screen was edited, and suspected
  the fade of a busy result. Removing the fade, the bars or their clipping changed nothing. A CPU profile showed the time in
  `ariaSnapshotForExpectFailure`, which Playwright runs in the page while an `expect` does not hold. Without that `expect`,
  the longest frame of the unchanged page took 0.3 s, so the styles stay.
- **Tests:** `crates/workbench/tests/test_marks.py`: `test_a_relative_range_has_all_periods_of_the_day_on_which_it_is_opened`
  and the four tests after it.
