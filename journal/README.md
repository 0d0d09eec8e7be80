# Journal

Each entry records one design decision: the problem, the options that were tried with their measurements, and what failed.
Entries describe the code as it was when they were written. [ARCHITECTURE.md](../ARCHITECTURE.md) describes it today.
[`bugs/`](bugs) has the cause and the fix of each bug.

## Release 0.6.0

- [Its bugs: what is fixed, what each fix cost, and what is open](bugs-0.6.0.md)
- [Its last checks, what failed, and what was not reached](release-0.6.0.md)

## Storage

- [Storage layout: columns per event type](storage-layout.md)
- [Time windows for long histories](time-windows.md)
- [The merges of a night](night-merges.md)
- [Merging before the commit of a load](prepared-merge.md)
- [Storing generated event ids](generated-event-ids.md)
- [Format 3: encodings and indexes for wide logs](wide-format.md)
- [A cache of verified columns in place of memory maps](column-cache.md)
- [When to merge delta layers](delta-merging.md)
- [Keeping every recent snapshot through merges and restarts](snapshot-retention.md)
- [Deleting events](deletion.md)
- [Twelve decimal places, and types that widen](decimal-places.md)
- [A memory limit that includes the page cache](memory-limit.md)

## Loading and the live feed

- [Reading event files](input-parsing.md)
- [Stored parse settings and aliases](parse-settings.md)
- [Renaming, dropping and retyping a property](schema-changes.md)
- [The loader's pipeline](load-pipeline.md)
- [Staging a load in few files](load-staging.md)
- [The CPU of loads, merges and live batches](load-speed.md)
- [CPU cost of loading and applying events](write-path.md)
- [Replacing a time range](replacing-a-range.md)
- [Keeping the columns that a load's file lacks](kept-columns.md)
- [The log of live batches](live-log.md)
- [The identity of rows without an id](event-identity.md)
- [When an ingested file is one load](ingested-files.md)
- [Applying live rows beside millions of ties](large-ties.md)
- [Services below HTTP](service-layer.md)
- [Keys that are reused for other events](idempotency-keys.md)
- [Exactly-once consumption, and loads from object storage](source-offsets.md)
- [Where S3 requests are retried](s3-retries.md)
- [How far the data reaches](completeness.md)
- [The live feed in a large cluster](live-feed-at-scale.md)
- [Surviving an overload of the live feed](overload.md)
- [One budget for background work](background-budget.md)

## Query execution

- [How an analysis sees a user](engine-pieces.md)
- [Warning of a property that the events never have](answer-warnings.md)
- [Funnel algorithms](funnel-algorithms.md)
- [Attribution: linear time and identical bits](attribution-arithmetic.md)
- [Cheaper time decay, and sums without hashed groups](time-decay.md)
- [Exact top paths without sending them all](path-pruning.md)
- [The further options of the analyses](analysis-options.md)
- [Measures, first times and hours](measures-and-hours.md)
- [Tables, audiences and derived properties](tables.md)
- [SQL execution](sql-execution.md)
- [SQL against PostgreSQL](sql-against-postgresql.md)
- [Which rewrites of SQL we trust](sql-rewrites.md)
- [Bounding what a statement takes before it runs](sql-statement-bounds.md)
- [What a view stores besides its text](view-binding.md)
- [Reports and flat results](reports.md)
- [The users behind a number](user-lookups.md)
- [Pruning users before a scan](scan-pruning.md)
- [Searching for many users at once](search-kernels.md)
- [Scanning many runs for the price of one](many-runs.md)
- [Searching without cursors, and summaries of sections](section-summaries.md)
- [Scans under a cache that is too small](cache-misses.md)
- [A tenth less scan CPU for the analyst mix](scan-cpu-0.6.0.md)
- [A cache that remembers reuse](cache-admission.md)
- [Evicting before the heap grows](heap-meter.md)
- [Attribution for a bot whose events are conversions](bot-attribution.md)
- [Searching compressed dictionaries](text-search.md)
- [Queries with any options, on decoded lists](decoded-lists.md)
- [Counting distinct users without visiting them](projections.md)
- [Counting in the codes of a run](counting-by-run.md)
- [Counting every impression by campaign](group-counters.md)
- [Grouping by millions of values](top-groups.md)
- [Partial aggregates: cost, size and memory](partial-aggregates.md)

## The cluster

- [The placement controller](catalog-placement.md)
- [Carrying the catalog to every node](catalog-tree.md)
- [Restarted voters](catalog-voter-recovery.md)
- [Slow is not dead](slow-machines.md)
- [A tagged encoding for the catalog](tagged-encoding.md)
- [Restart, repair, moves and splits](replica-recovery.md)
- [Query coordination: tree, routing and failover](query-coordination.md)
- [Admission, scheduling and sharing of queries](query-admission.md)
- [Fair scheduling by principal and by cost](fair-scheduling.md)
- [Balancing scans over machines of unequal speed](query-balancing.md)
- [Takeovers by every free replica](work-stealing.md)
- [Scattering partitions](scattered-placement.md)
- [One secret for tokens and TLS](authentication.md)
- [Row filters on tokens](row-filters.md)
- [Backup and parallel export](backup.md)
- [A thousand machines](fleet.md)

## Tests and benchmarks

- [The reference engine](reference-engine.md)
- [Deterministic simulation](simulation.md)
- [The promise check](promise-check.md)
- [The promise check of 0.6.0](promise-check-0.6.0.md)
- [The production test](production-test.md)
- [Reviews of changed checks](check-reviews.md)
- [A test suite that runs](test-suite.md)
- [Generating billions of events without state](generator.md)
- [Rehearsing a production day](production-day.md)
- [Where the time goes: 0.5.0 on 300 machines](full-size-0.5.0.md)
- [What a busy node spends beside its scans](night-and-overload.md)
- [What a node spends outside its scans](node-overhead.md)
- [Shares that stay in memory](stable-shares.md)
- [Relieving slow machines within seconds](straggler-relief.md)
- [Where the time goes: the new balancing on 48 machines](time-on-48-machines.md)
- [Where the time goes: 0.6.0 on 300 machines](full-size-0.6.0.md)
- [The baseline commit](baseline.md)
- [Checking a benchmark's answers](benchmark-checks.md)
- [Comparing with ClickHouse on other shapes](shape-comparison.md), and [its measurements](shape-measurements.md)
- [What the fixes of 0.4.0 cost](cost-of-fixes.md), and [the first ones of 0.6.0](cost-of-fixes-0.6.0.md)
