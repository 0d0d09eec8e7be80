# The scan of a bot allocated outside the query budget

**Found by** an independent model test of stress.

**Symptom.** Four `markov` queries over two bots took a node with `--memory-limit 1GB` past 2.5 GB.

**Cause.** The map of transitions was measured only after each user. So were the conversions of an attribution, the sorts of tied
events, the keys of `match_property`, the sums of `measures`, and several lists of funnels.

**Fix.** Each is charged before it grows. To refuse less, a funnel keeps no more equal events of one timestamp than it has steps,
Shapley keeps two touches per group of a large tie, and a scan that exceeds the budget on several threads starts again on one.

**Failed attempt.** The first retry on one thread waited for the permit of the large budget, which its own first attempt still
held. The scripts accepted the resulting 504, so they now check the status too.

**Cost.** A query that is too large is scanned up to the budget twice. `markov` and adjacent steps still list a whole tie, and get
413 for ten million events at one timestamp on a node with 1 GB (`large_scan_state_is_refused`).

**Test.** `checks/regressions/availability/markov_on_bot_exceeds_query_budget.py`;
`crates/engine/tests/conformance/bot_budget.rs`; `a_scan_that_exceeds_the_budget_on_one_thread_too_is_refused`.
