# Computed properties were built outside the query budget

**Found by** an independent model test of stress.

**Symptom.** A count with four `extract` properties over five million unique URLs took a node past twice its `--memory-limit`.

**Cause.** `Mapping::build` copied and sorted the outputs of a whole run on every thread, uncharged, while it held every page of
the input dictionary.

**Fix.** The build charges an estimate of its peak as it grows, which also checks for cancellation, and holds the pages of 16,384
inputs at a time. A scan keeps its finished mappings in memory and is charged for them. `buckets` maps intervals, since an entry
for each distinct number would now be refused.

**Cost.** The mappings that one query uses on a node must fit 1/4 of `--memory-limit`, also when they are cached. Beyond 1/32,
such queries run one at a time. That [refused an ordinary lookup](bug-small-lookup-table-exceeds-query-budget.md), so a last attempt now pins fewer.

**Test.** `checks/regressions/availability/computed_properties_exceed_query_budget.py`;
`crates/engine/tests/conformance/bot_budget.rs`.
