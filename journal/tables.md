# Tables, audiences and derived properties

**Problem.** Lookups, user attributes, audiences, regex extracts and buckets must work wherever a property does, be part of
the snapshot, and cost nothing in a query that does not use them. The scan has dozens of specialised loops.

## Storing a table

Each content of a table is one bulk load into a hidden dataset, with the key as `user_id`. Replication, repair, splits,
purges and export then need no code for tables, and a user table lies in the partitions of its users. The catalog only maps
a name and a range of sequences to that dataset. Ten million rows would not fit the catalog itself, which every node holds.

## Reading one

All five are a *derived property*: storage extends a run with a column that it computes on first use, once per distinct
input, and keeps in the column cache. The scan cannot tell it from a stored one. Rejected:

| option | why not |
|---|---|
| Rewrite a lookup to a condition on its key, or compose it with the key's code map | It covers only text to text: no sums, no numeric keys, no held values. |
| One dictionary of outputs for all runs | Conditions rely on each run's sorted dictionary. |
| Register the column in the stored run | Runs are immutable and shared between snapshots that have different tables. |
| OR as a derived boolean | It would lose the indexes of its conditions. `any` is part of the matcher's plan. |

A user filter on attributes alone becomes a condition on the analysis' starting matcher, so other users' events are never read.

## Measured

One node with 4 threads on an overloaded machine, a release build, `cache: false`. Median of `stats.cpu_seconds` over 7 runs
after a first one, in ms. Each lookup is beside a stored property with the same values, or as many. The wide set has 12 million
events of 619,160 users; the small one is 1/200 of its users, with 73,763 auctions.

| breakdown or filter | count | funnel | attribution | retention | count, small |
|---|---|---|---|---|---|
| stored `advertiser` | 55 | 33 | 11 | 131 | 2.1 |
| lookup, 164,852 campaigns | 47 | 34 | 11 | 115 | 2.0 |
| stored `channel` | 36 | 12 | 4.5 | 28 | 0.83 |
| lookup, 10 million auctions | 42 | 11 | 4.0 | 28 | 0.93 |
| user table | 41 | 9.1 | 3.7 | 27 | 0.87 |
| `channel`, audience of half the users | 25 | 6.6 | 2.6 | 14 | 0.98 |

That meets the goal of at most 30% more. **The first query does not.** The node's CPU time for it was 0.09 s with the user
table, 0.17 s with the audience, 0.55 s with the campaigns, and 8 s with the auctions, whose key is nearly unique per event.
It is paid again for each new run, after each replacement of the table, and after an eviction.

The last figure was 14 to 19 s at first, three quarters of it in the hash search: six dependent cache misses per key.
Searching 512 keys in passes lets them overlap. Not tried: a merge join with the run's sorted dictionary.

Saving an audience of 303,383 users from a filter took 0.4 CPU-seconds. Saving a funnel's cell reuses the sampler, which
bisects sets of users: 1.5 s for 11,683 members, and 11 s for 578,931. The ids pass through one coordinator.

## Owners

Names stay shared within a dataset, and the first to put one owns it. Names per person (`ana/buyers`) would never conflict, but a shared
report or view would then mean another audience for each reader, or need a qualified name in every query.

The commit compares the owners, not only the begin of the load, so two people who create one name at once cannot replace each other. The
old limit counted contents, including replaced ones, which is why a full dataset could not be refreshed. Quotas now count names.

A first attempt gave readers the tables of writers, and had two bugs:

| bug | design now |
|---|---|
| An audience `geo` reserved its prefix, so the feed's new property `geo.city` was refused. | A reader's table is *shadowable*: it reserves nothing, and a property hides its column. An error for the ambiguous name would have let a reader block queries. |
| A table of the same name in another dataset made a view ambiguous. A table with the name of a view also hid it. | A view stores the dataset of each table. Elsewhere, a view comes before all tables, and shadowable tables come last. |

Two more ways to block a writer were closed by reading the code: a reader's load could take the idempotency key of a nightly load, and a
restore removed every property with the prefix of a table.

**600 people cannot have dozens each.** The quotas would allow it, but a hidden dataset per table does not. [The manual](../docs/tables.md#cost) has
the measurements: 48 readers at a time saved `{"type": "users"}`, and visibility is the worst of three commits. Each table is 16 stores on one node, of about
45 KB each. `wake_busy_stores` visits all of them at each change of the catalog and led the profile, and the interval of progress reports grows by
50 µs for each. An erasure is one commit per user table, and `plan_deletions` has each store walk all of them, which is quadratic. 14,400 audiences
would take about 11 GB on each node. So all readers have 1,000 by default. The fix is one storage dataset for all audiences of a dataset, with
the content as its event type. That changes loads, losses, exports and purges, and was not attempted.

A query now lists only the tables whose names occur in its text, and a statement of SQL sends the nodes only those that it uses.

## A wrong answer

`any` added a field to `Matcher`. A funnel shortcut that compared two steps by their types and conditions ignored it, and
undercounted until the random tests drew `any`. Code that reasons about a matcher must account for every field.
