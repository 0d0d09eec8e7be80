# Reports and flat results

**Reports live in the catalog.** They are small and every node must serve their links, so they are replicated state with a
bound of 16 MiB per dataset. They are not part of a snapshot: no answer depends on them. A change names the version that it
replaces, so the check of its owner cannot race with another change.

**A link has a random token, not a signed one.** A signed token needs a cluster secret, and revoking one needs stored state
anyway. The catalog keeps the token's SHA-256, so neither it nor a backup can leak a link. The token is in the query string
because spreadsheets cannot set headers, and logs omit query strings. A link ends with its creator's token, or it would
outlive that person's access.

**The columns of a flat result follow from the query alone,** so that a scheduled job does not break on an empty day. A
result that the default `limit` cuts is a 413: a CSV has no place for a flag that its reader would notice.

Writing about 160,000 groups as CSV or Parquet took the node 0.3 CPU-seconds, the count of 11 million events included.

**Queries saved in a browser move only on a click.** Reports are visible to all readers, and those queries were private.

**A parameter is a JSON pointer into a valid query,** not a placeholder in a template. The stored query has its defaults, so the workbench, SQL,
backups and the check at saving need no knowledge of parameters, and no text of an existing report can turn into one. The price is that a pointer
does not survive an edit of the query.

**A dashboard stores no results.** Its client runs the queries. A cache would have to be keyed by row filter, be dropped by each erasure on
every node, and count against memory, and shared executions already serve many viewers who arrive at once.

**A schedule has no lease.** Its node is a function of the members that are up. A lease would not have stopped a paused node that wakes after
its expiry, so the effects have to be fenced anyway, and with that a second attempt costs only CPU time. The commit of an audience carries its
due time, and fails unless that is still pending. An idempotency key would not do: the key of a skipped due time is unused, so a late
attempt would replace a newer audience. S3 has no such commit, so the name of a file has its due time and the write is conditional.

**Output has its own `--allow-output`.** Any reader may schedule, and a file below `--allow-location` could become events with the next load.
The server appends the dataset and the stored name of the schedule to the prefix, so two owners never have the same key, and "the object
exists" can count as success.
