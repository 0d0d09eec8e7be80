# Row filters on tokens

**Problem.** A client's team may read only its advertiser. The workaround was a dataset for each, about 10,000 copies. A filter
must hold in every read, including those that are added later.

## Where it is applied

| read | mechanism | why |
|---|---|---|
| Native queries | The filter's conditions are added to every matcher of the typed query, where each node parses it. | Indexes and projections apply as for any condition, and the scan has no new code. |
| SQL | The snapshots of each unit hide the other rows, as they hide deleted ones. | No expression ever sees such a row. |
| Exports | The conditions are added to the export's matcher. | |
| Everything else | `authorize_dataset` refuses the token. | An endpoint must opt in by calling another function. |

Rejected by reading the code, and not measured:

| option | why not |
|---|---|
| Masks for native queries too | A mask reads the filter's column in every row, for each query. It would cover adjacency and warnings for free. |
| Rewrite the JSON of the query | It must know every field that holds a matcher, and a computed property or a table could take the filter's name. |
| A filtered view in SQL | The optimizer merges its condition with the caller's, so `WHERE campaign::int > 0` could fail on a hidden row and quote it. |

Adding conditions is exact only if an analysis reads events through matchers alone. One did not: an adjacent funnel
selected "all events" by itself, so another advertiser's event would have broken a chain, and so have shown that it exists.
`Analysis::list_all_matchers` names every field, so that a new matcher does not compile until it is listed.

Three leaks were outside the scan: `stats.event_count`, the warnings about absent event types, which come from the metadata of runs,
and the key of shared executions. A fourth was the `Idempotency-Key`: two tokens that send the same key and URL got one reply.

## Saved objects

An audience of all events is a leak to a filtered token, and so is the mere conflict of a name. So each filter has a namespace.
It is a suffix of the stored name, `buyers@advertiser=acme`, and not a field. The catalog, backups, restores and the lists of an
administrator then need no change, and an operator can hand a table to one client by putting it under that name.

Filters are equalities, and not any matcher, so that two tokens with the same meaning have the same namespace.
