# Requests that the workbench derives from a query failed or differed from it

An independent model test of the workbench found all five. The first three were regressions of earlier fixes. The tests are in
`crates/workbench/tests`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Moving step 1 of a grouped funnel gave 400. | The breakdown followed its step, although `interval`, `time_to_convert`, first attempts and a held value exclude a later one. | It returns to step 1, with a message. | `test_moving_the_first_step_…` |
| Every timeline of the drawer gave 400 for a matcher with many or deep alternatives. | The start matcher was wrapped in `any`, which has limits. | The group's conditions are appended to the matcher. A funnel in any order sends one lookup per step. | `test_a_timeline_opens_for_a_query_with_many_alternatives` |
| Save as audience gave 409 after any erasure. | Only an expiry made it use the newest snapshot. | That refusal does too, and the message says so. | `test_an_audience_is_saved_after_…` |
| With `from: now-…`, the total differed from its only row. | Further queries used an estimate of the node's `now`, and the result did not. | The query runs again with the estimated bounds, at the same snapshot. | `test_the_total_of_a_range_relative_to_now_…` |
| Paging skipped or repeated tied events after a load had replaced them. | A cursor was compared by its properties too. | Properties identify only an event without an id. | `test_paging_shows_each_event_once_after_a_load_…` |

**Cost:** A query with a bound relative to `now` runs twice. Resolved bounds in the response would make the second run unnecessary.
