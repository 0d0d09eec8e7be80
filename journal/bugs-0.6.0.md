# The bugs of 0.6.0

These are the entries of [`bugs/`](bugs) that were written or changed since 0.5.0. An entry often covers several symptoms. An empty cost means that its entry records none, not that one was measured.
[The README](../README.md#known-issues) lists every open bug, also the older ones. [The release's checks](release-0.6.0.md) say what was not reached.

## Open (23)

- [A quoted `ANY` of a product and a large constant overflows](bugs/bug-any-of-wide-decimals-overflows.md)
- [asyncpg cannot pass a float beside a sum or in a product](bugs/bug-asyncpg-float-has-too-many-digits.md)
- [Dead letters at the limit on event types stall the feed](bugs/bug-dead-letters-at-type-limit-stall-feed.md)
- [Live rows double after a rename and a move by an export](bugs/bug-export-after-rename-changes-ids.md)
- [A CSV or NDJSON export with a row over 1 MiB does not load again](bugs/bug-export-of-long-rows-is-refused.md)
- [A live batch during a restore makes the dataset lose the backup's scheme of ids](bugs/bug-feed-during-restore-loses-id-scheme.md)
- [A feed of batches starves a wide batch](bugs/bug-feed-of-batches-starves-wide-batch.md)
- [Four of five voters wait for the dead one after a power loss](bugs/bug-five-voters-wait-for-dead-one.md)
- [`append` that is declared after an upgrade does not apply to old rows of standard input](bugs/bug-later-append-skips-legacy-stream-rows.md)
- [Messages with the ids of 0.5.0 count twice outside an upgrade's hours](bugs/bug-legacy-message-ids-outside-upgrade.md)
- [An overlapping standard input doubles rows that a load has corrected](bugs/bug-overlapping-stream-doubles-corrected-rows.md)
- [An overloaded node exceeds a small memory limit](bugs/bug-overload-exceeds-memory-limit.md)
- [With all replicas of a partition paused, most queries get 429](bugs/bug-paused-partition-gives-429.md)
- [A node without the catalog refuses a valid token as a wrong password](bugs/bug-postgres-login-without-catalog.md)
- [`purge-status` confirms the sequence of an erasure that an override has lost](bugs/bug-purge-status-after-override.md)
- [A node's memory grew during the soak](bugs/bug-soak-memory-grows.md)
- [Functions of SQL fail on distant times](bugs/bug-sql-distant-times.md)
- [`round` keeps a narrow type, and a correlated count over `pg_catalog` is null](bugs/bug-sql-round-keeps-narrow-type.md)
- [`USING` of a date and a timestamp returns the date](bugs/bug-sql-using-returns-date.md)
- [Standard input of 0.5.0 doubles if that release has forgotten its hour](bugs/bug-stream-outside-legacy-hours-doubles.md)
- [A small batch blocks a deletion on disks that fill at once](bugs/bug-suddenly-full-group-blocks-deletion.md)
- [A Kafka topic that gains an id doubles when it is read again](bugs/bug-topic-that-gains-id-doubles-messages.md)
- [A wide batch exceeds the memory limit of a warm node](bugs/bug-wide-batch-exceeds-memory-limit.md)

## Fixed in part (13)

| bug | cost |
|---|---|
| [Python's `sql` changed its parameters](bugs/bug-python-sql-parameters-lose-types.md) | A `Decimal` is refused where an integer is needed, as in `LIMIT`. |
| [An override or a restore made revoked tokens work again](bugs/bug-recovery-forgets-revocations.md) | An override appends one entry for each revoked name. |
| [A file with an `event_id` and the key counted twice under other values of the key](bugs/bug-reread-key-beside-event-id.md) | Up to two more hashes for each loaded row with an id, which was not measured, and 48 bytes of JSON for each file. One live batch therefore holds 32 files, not 40. |
| [`ROLLBACK` kept the variables and views of its transaction](bugs/bug-rollback-keeps-variables.md) | A program that sets a variable and then rolls back loses it, as in PostgreSQL. |
| [Lists of arrays and some conversions give other rows than PostgreSQL](bugs/bug-sql-mixed-operands.md) | `x < ANY (ARRAY[a, b])` with computed items is refused as the left operand of another such comparison, or in a comparison of rows: the planner's copies would multiply unseen. |
| [A parameter between a date and a timestamp](bugs/bug-sql-parameter-in-between.md) | None. asyncpg is still told that this parameter is `text`, so it refuses a `date` unless the statement has a cast. |
| [A message was dropped if another cluster's topic had a tie at its offset](bugs/bug-topics-of-one-name-share-ids.md) | A mirrored topic is another source, even if it keeps the offsets, and so is a topic that gains an id. |
| [The load of an export changed the ids under a running consumer](bugs/bug-export-changes-scheme-under-feed.md) | |
| [A repeated batch doubles in a dataset that was created from an export](bugs/bug-export-lacks-widened-properties.md) | |
| [An export without the key doubled after a load by key had changed its event ids](bugs/bug-export-with-replaced-event-ids-doubles.md) | |
| [A range that starts at an event's own nanosecond time can miss it](bugs/bug-nanosecond-bound-misses-own-event.md) | |
| [The reassignment of ties can add a repeated row](bugs/bug-reassigned-ties-count-twice.md) | |
| [An upgrade dropped datasets if one had a property `_generated_id`](bugs/bug-upgrade-drops-datasets-after-reserved-name.md) | |

## Fixed (306)

| bug | cost |
|---|---|
| [The key or `append` of a killed load stayed if the load had created the dataset](bugs/bug-aborted-load-keeps-declarations.md) | The replicas read the key's columns of such a load once more. |
| [After a lossy override, one answer mixed two histories](bugs/bug-answer-mixes-histories.md) | Nodes that have not heard of an override fail their queries, and an export that runs across one fails. Messages have 8 more bytes. |
| [The same standard input counted twice after `append` had changed](bugs/bug-append-changes-ids-of-standard-input.md) | Without `append`, the overlap of two streams is found by values and no longer by ids. |
| [Concurrent saves of audiences got a node killed](bugs/bug-audience-saves-exceed-memory.md) | One more small scan for each save. Under a small limit, two large audiences are saved at a time, in more slices. |
| [Batches that shared a segment were compared as one batch](bugs/bug-batches-of-one-segment.md) | A few more bits for each row between the holders and the replicas. |
| [With a key and `append`, a write that raced with a load doubled its events](bugs/bug-concurrent-partial-key-writes.md) | With a key and `append`, concurrent loads of the same hours and types commit one after the other, unless all their rows have the key or all have only an `event_id`. |
| [An idle connection held all query memory](bugs/bug-connection-keeps-statements-and-cursors.md) | A client that pauses for 5 s in a large result can get an error while the node lacks memory. |
| [`consume` did not print the warning of a feed that overlaps a file](bugs/bug-consumer-drops-identity-warning.md) | None. |
| [Events counted twice after a backup or export of the snapshot before a deletion](bugs/bug-copy-of-snapshot-before-deletion-forgets-writes.md) | An export with `--snapshot` may have a column of nulls. The restored dataset drops such a repeat, where its source refused the feed. |
| [Two corrections of one event, by key and by `event_id`, doubled it](bugs/bug-corrections-by-key-and-id-double-event.md) | One more search of those runs, if the load has an `event_id`. |
| [A dead voter stayed while another was draining](bugs/bug-dead-voter-awaits-unreachable-successor.md) | Two voters may then share a zone until that node can be reached. |
| [A type with thousands of dimensions aborted a node](bugs/bug-deep-array-type-aborts-node.md) | An array or row has at most 16 levels. |
| [Declarations, renames and parse settings ignored `Idempotency-Key`](bugs/bug-definition-changes-ignore-idempotency-key.md) | None. |
| [A correlated subquery found no rows for an outer value from a sum of floats](bugs/bug-domain-of-inexact-values.md) | `sum(float)::numeric` is refused as an outer value, even if rounded. Comparisons and ranks of such sums count as exact, although a near tie can differ between the runs. |
| [`--dry-run` ignored the declared key](bugs/bug-dry-run-ignores-key.md) | With a key, it copies each batch once. |
| [Erasures beside many audiences stalled visibility](bugs/bug-erasures-with-audiences-stall-visibility.md) | None known. Erasures still have no back-pressure, and each store still reads the record of every commit. |
| [An escaped file without nulls is read as quoted](bugs/bug-escaped-tsv-with-quoted-phrase.md) | A quoted file whose only backslashes are like those of `C:\temp`, or of `\n` in JSON, needs `--quoting standard`. The same file without quotes needed the option before. |
| [Expired event types counted against the limit](bugs/bug-expired-event-types-block-loads.md) | The first such write after each deletion waits for that search. |
| [A running feed counted as idle, and an idle one as running](bugs/bug-feed-idle-by-new-hours.md) | None. |
| [Four query clients got 429 beside writes](bugs/bug-few-query-clients-get-429.md) | A scan that is refused in the end has run up to three times, and another replica is asked that much later. This was not measured on several nodes. SQL is not repeated. |
| [A `WHERE` on the nullable side of an outer join did not reach the scan](bugs/bug-filter-stays-above-outer-join.md) | Not measured. |
| [An export under a row filter had no generated ids](bugs/bug-filtered-export-omits-generated-ids.md) | Such an export has the column even if it is all null. |
| [A frame with a corrected date order counted twice in an upgraded dataset](bugs/bug-frame-digest-depends-on-timestamps.md) | In such a dataset, each slice of a frame takes one of the 9,000 remembered files. |
| [One DuckDB relation was added again by every `load`](bugs/bug-frame-ids-depend-on-arrow-bytes.md) | The client hashes each frame that lacks an `event_id` in some row. |
| [A frequent schedule never showed its error](bugs/bug-frequent-schedule-hides-error.md) | None. |
| [A row with a stored event's generated id was added beside its key](bugs/bug-generated-id-beside-key-doubles-event.md) | An export that corrects a keyed dataset needs the key's columns. |
| [An incremental backup succeeded beside an empty file of its chain](bugs/bug-incremental-backup-trusts-truncated-file.md) | The indexes of 0.5.0 have no sizes, so the first backup that continues such a chain reads its files. Damage that keeps a file's size is still found only by a restore. |
| [`ingest FILE` and `load` of one file doubled a row](bugs/bug-ingest-and-load-rank-ties-differently.md) | Such a file is refused if 0.5.0 has ingested it. The replicas read the sources of the ties that a load does not replace. |
| [A file counted twice if `ingest` read it with other values of the key while its load committed](bugs/bug-ingest-beside-load-of-its-file.md) | Such an `ingest` waits for the load of its own file. |
| [`ingest FILE` ignored Ctrl-C](bugs/bug-ingest-file-ignores-signals.md) | None. |
| [A running `ingest` kept the type that it had given an untyped property](bugs/bug-ingest-keeps-first-schema.md) | Such a stream stops. |
| [`ingest FILE` with ids doubled a feed without ids](bugs/bug-ingested-file-counts-as-feed.md) | A file with ids no longer makes a feed count as running. |
| [Everything after the first Arrow stream was dropped](bugs/bug-input-after-first-arrow-stream-is-dropped.md) | A file's offset indexes and bloom filters may be read once more at each opening. |
| [An override that times out forgets the erasures that it has collected](bugs/bug-interrupted-override-forgets-erasures.md) | One more command. The record has all erasures above the log floor, also those that the surviving log has. |
| [A transaction marker hid a truncated partition](bugs/bug-kafka-marker-hides-truncated-partition.md) | Each start reads up to 255 offsets again. A partition whose linked message was compacted takes two short-lived clients. One in 256 checksums of messages begins with the tag. If the offset that it seems to link is gone, only the id shows a marker in that message's place. |
| [A truncated partition went unnoticed if its last consumed message was gone](bugs/bug-kafka-truncation-without-last-message.md) | One short-lived client per such partition and start, and two `unsafe` calls, because `rdkafka` 0.40 does not wrap epochs. An offset that an earlier release stored has no epoch until it advances. |
| [A load under a new key lost or doubled its rows after a load without the key](bugs/bug-keyed-load-after-unkeyed-load.md) | That repeats a part of the preparation, once for each declaration of a key. |
| [One stored batch absorbed every equal batch with offsets](bugs/bug-keyless-batch-absorbs-batches-with-offsets.md) | A stream that release 0.5.0 has stored counts again from its second batch if it is read under another source, as one of this release does. So does a later batch that is sent again without its offsets. The first batch of each partition or source can still be absorbed. |
| [No backup restored after about 9,200 loaded files](bugs/bug-large-write-history-blocks-restore.md) | A restore makes three requests for a small definition, not one. |
| [A key that was declared late misclassified earlier rows](bugs/bug-late-key-hides-keyless-rows.md) | The declaration reads the key's columns a second time, and so does such a load. |
| [A late copy of an SQL request undid a later change of a view](bugs/bug-late-sql-request-undoes-view.md) | A keyed drop of an absent view is a commit. |
| [`LEFT JOIN LATERAL` evaluated `random()` once for each column](bugs/bug-lateral-condition-evaluated-per-column.md) | One more projection for such a statement. |
| [A load that ran across a quorum override committed some of its parts](bugs/bug-load-across-override-commits-part.md) | Every open load fails at an override and starts over, even if the override lost nothing. |
| [`load-add` advised an option that it lacks](bugs/bug-load-add-advises-missing-option.md) | None. |
| [A load's idempotency key accepted other options and ignored them](bugs/bug-load-key-accepts-other-options.md) | A Python load that has parse options and is repeated across the upgrade gets 409. |
| [A long erasure took a node past its memory limit, and again after a restart](bugs/bug-long-erasure-exceeds-memory-limit.md) | The first read of an older snapshot copies the newest bitmaps and subtracts the differences. A manifest of an earlier release is still decoded whole, once. |
| [Thirty long queries took the quorum away](bugs/bug-long-queries-take-log-threads.md) | Up to two more connections to a peer. A scan behind many long ones of the same rank waits 0.1 s for each. |
| [Many tiny datasets got a node killed at every start](bugs/bug-many-datasets-exceed-memory.md) | A new limit: 390 datasets on a single node of 400 MB. Existing datasets beyond it stay. |
| [An outer filter divided the rows that an inner filter excludes](bugs/bug-merged-filters-divide-by-zero.md) | A `CASE` for each such divisor. |
| [Twenty nested calls never finished parsing](bugs/bug-nested-calls-never-parse.md) | A statement on the system catalog still uses the library's dialect, so it is refused from about 15 nested calls. |
| [Each new hour of a feed flooded the voters](bugs/bug-new-hour-floods-voters.md) | A batch that is refused for its times is written to the log before the commit voids it. |
| [A new leader declared running nodes down](bugs/bug-new-leader-evicts-running-nodes.md) | Several silent nodes of a live zone are declared down after about 10 s instead of 5 s, at most 256 at a time. |
| [Batches that differed only in `N/A`, `null` or null counted once](bugs/bug-null-words-merge-batches.md) | None. |
| [A column of Python objects was stored with other values](bugs/bug-object-columns-lose-values.md) | Such frames, which 0.5.0 stored wrongly, are refused. A pandas column of `date`s or `datetime`s as objects takes one more pass. |
| [An S3 prefix was read in another order than the same directory](bugs/bug-objects-sorted-unlike-files.md) | Such a prefix has its parts in another order than under 0.5.0. |
| [Stored stream offsets multiplied in a copy of the catalog](bugs/bug-offset-history-exceeds-memory.md) | The encoding of checkpoints changes. Those of earlier releases are still read. |
| [Two loads that rejected different ties merged two rows](bugs/bug-other-rejected-rows-merge-events.md) | One hash for each row of such a load. |
| [Parsed queries had no memory budget](bugs/bug-parsed-queries-exceed-memory.md) | Every regex counts as 1 MiB, although most are far smaller. Large queries get 429 after waiting for 5 s. |
| [Paths of a bot with many event types were slow](bugs/bug-paths-of-bot-with-many-event-types-are-slow.md) | Each run of over eight repeats starts a search in all cursors, as for text. Short runs were not measured. With an `idle_gap`, every repeat is still visited. |
| [A pin kept every later base](bugs/bug-pin-keeps-every-later-base.md) | Until the pin ends, scans pay for the masks of later corrections. |
| [The threads of an overloaded node kept free memory](bugs/bug-pool-threads-retain-memory.md) | The CPU above, only while memory is short. The soak's nodes used no more CPU. |
| [A purge misses a slice that is still arriving](bugs/bug-purge-misses-arriving-slice.md) | Each arriving slice makes two lookups at each change of the catalog's state. |
| [A quoted TSV file with `\N` was read as `escaped`](bugs/bug-quoted-tsv-with-nulls-is-read-as-escaped.md) | So does a file of ClickHouse with `\N` whose only quotes enclose whole values. |
| [A recreated topic went unnoticed without its last consumed message](bugs/bug-recreated-topic-without-id-is-unnoticed.md) | One more commit per source. A mirror with the same offsets in another Kafka cluster now needs a new `--source`, as the manual always said. |
| [A refused batch started a feed](bugs/bug-refused-batch-starts-feed.md) | None. |
| [A refused restore keeps an erased user in its audiences](bugs/bug-refused-restore-keeps-erased-user.md) | Those tables are sent again. The staged events of the refused restore stay on disk, unreadable, until its load has been idle for an hour. |
| [One short row changed the quoting of all others](bugs/bug-rejected-row-changes-quoting.md) | A file that has `\"` is scanned to its end under both. |
| [A reload that rejected a row overwrote one event with another](bugs/bug-rejected-row-shifts-generated-ids.md) | Such a reload is refused even if the file has no ties, which no node can know of rejected rows. It needs a range replacement, or a file of only the missing rows. |
| [A repeated restore set the time to live again, and brought back views and dashboards](bugs/bug-repeated-restore-undoes-later-changes.md) | Repeating a restore with `--with-time-to-live` no longer sets it. The warning names the command that does. |
| [A file that was replaced during its load was stored as a mixture of both versions](bugs/bug-replaced-file-loads-as-mixture.md) | A log that is still growing is refused. Before, its passes saw different rows. |
| [A replacement kept the events whose key was backfilled while it was open](bugs/bug-replacement-across-key.md) | Such a load must be sent again. |
| [A range replacement counted the live rows of its commit twice](bugs/bug-replacement-doubles-late-live-rows.md) | Applying a load searches the layers that have changed since the probe and have ties with it. Such a row is visible in the snapshots before the load, and `dataset status` does not count it as dropped. |
| [A range replacement forgot the writes that it kept](bugs/bug-replacement-forgets-kept-writes.md) | An open replacement holds a second history. |
| [A frame counted twice under another `date_order` if its slices differed](bugs/bug-reread-frame-with-other-slices-counts-twice.md) | One load must have all rows of a frame, as it does with the Python client. A frame takes one of the remembered files, not one for each slice. |
| [A restarted node took minutes to catch up under a feed with many ties](bugs/bug-restart-under-tied-feed-is-slow.md) | None measured. |
| [After an override, `restore` accepted a backup from before an erasure](bugs/bug-restore-after-override-misses-erasure.md) | After an override, an earlier backup of a dataset with any erasure needs `--with-erased-users`. |
| [After a restore, live rows doubled the events from before an upgrade](bugs/bug-restore-loses-loaded-until.md) | None. |
| [A resumed restore succeeded without the backup's table](bugs/bug-resumed-restore-omits-dropped-table.md) | One more field in the reply of `GET D/tables`. |
| [A resumed restore failed after a slow list of tables](bugs/bug-resumed-restore-reads-expired-snapshot.md) | One more request. |
| [Loads beside a dead node filled the survivors' memory](bugs/bug-retired-layers-exceed-memory.md) | A query of a snapshot from before the load reads more, smaller files. |
| [A bound with more digits than the stored values selects other events](bugs/bug-rounded-bound-selects-other-events.md) | A program that deletes with nanosecond times, or with a float of 17 digits, must shorten them. |
| [A backup or export to S3 failed for a file above 5 GiB](bugs/bug-s3-upload-above-one-put.md) | A killed command leaves its parts to the bucket's lifecycle rule. If the reply to the completion is lost, the command may fail, and its repetition finishes. |
| [Scheduled files counted against no budget](bugs/bug-scheduled-files-exceed-memory-limit.md) | Under a limit of about 1 GB, the largest file is a quarter of the limit. |
| [With slow disks, no election finished](bugs/bug-slow-disks-prevent-elections.md) | None measured on healthy disks. |
| [A slow query returned an expired snapshot](bugs/bug-slow-query-returns-expired-snapshot.md) | A long query keeps its snapshot and all newer ones on disk until 75 s after its end. |
| [A slow replica applied a load under a key that was declared after it](bugs/bug-slow-replica-applies-later-key.md) | None. |
| [`analysis()` and `report()` did not say that a limit had removed rows](bugs/bug-sql-analysis-cut-silently.md) | `SELECT *` of such a query has one more column. |
| [`< ANY` of an array ignored its nulls, and `\|\|` did not parse its text](bugs/bug-sql-array-comparisons.md) | None known. |
| [`'{a,b}'::text\[\]` was an array of one string](bugs/bug-sql-array-text.md) | None known. |
| [A chain of windows exceeds the memory limit](bugs/bug-sql-chain-of-windows-exceeds-memory.md) | One pass over the views of such an array, and a check of its UTF-8. No text is copied. |
| [A computed key of a map fails](bugs/bug-sql-computed-map-key.md) | None. |
| [A correlated aggregate mishandled outer rows without matches](bugs/bug-sql-correlated-empty-aggregate.md) | See the design. |
| [A correlated filter moved above an outer join](bugs/bug-sql-correlated-outer-join.md) | See the design. |
| [A window or `DISTINCT` in a correlated subquery ran over the wrong rows](bugs/bug-sql-correlated-window.md) | See the design. |
| [A subquery correlated by `timestamp::date = day` multiplied the outer rows](bugs/bug-sql-correlation-by-cast.md) | See the design. |
| [Decimals had the wrong scale in `round`, `lag` and products](bugs/bug-sql-decimal-scales.md) | None known. |
| [The optimizer removed or moved sorts](bugs/bug-sql-dropped-sorts.md) | See the design. |
| [Columns and expressions with one name were confused](bugs/bug-sql-equal-expression-names.md) | See the design. |
| [Keys of `GROUP BY` and `ORDER BY` were dropped or added](bugs/bug-sql-functional-dependencies.md) | See the design. |
| [`INTERSECT` kept the type of its first operand](bugs/bug-sql-intersect-types.md) | None known. |
| [A moving `stddev` of equal values was NaN](bugs/bug-sql-moving-deviation.md) | Each row is added twice, and each result merges two states. The time is not measured. |
| [-0 differed from 0](bugs/bug-sql-negative-zero.md) | None known. |
| [Two inner joins shared one rule for nulls](bugs/bug-sql-null-safe-joins.md) | See the design. |
| [The integer 20261102 was a date in the year 57443](bugs/bug-sql-number-as-date.md) | None known. |
| [Ordered aggregates had another order](bugs/bug-sql-ordered-aggregates.md) | Not measured. An index other than 1 keeps all values of the group. |
| [Parsing, parameters and plans took nodes past their memory limit](bugs/bug-sql-planning-exceeds-memory.md) | A statement can get 413 or 429 while it is planned. |
| [A `regclass` misses the tables of datasets](bugs/bug-sql-regclass-misses-table.md) | One more join of the system catalog. An unknown name is still null, where PostgreSQL fails. |
| [`ROLLUP (1, 2)` failed](bugs/bug-sql-rollup-positions.md) | None known. |
| [A scalar subquery without rows was taken for not null](bugs/bug-sql-scalar-subquery-not-null.md) | None known. |
| [The optimizer changed conditions](bugs/bug-sql-simplified-conditions.md) | None known. |
| [The column of `USING` was not first in `*`](bugs/bug-sql-using-column-order.md) | None known. |
| [A node with an old catalog state stored late rows that repeated a file](bugs/bug-stale-node-skips-write-history.md) | Each segment's command carries its hours to the voters; the identity journal has the size. |
| [A batch was parsed with a setting whose change had been acknowledged](bugs/bug-stale-parse-settings.md) | The command carries the settings that its batches have used. Confirming them first would have cost a call for each batch. |
| [Another node read the old definition of a replaced view](bugs/bug-stale-view-definition.md) | One round trip to the leader for such a statement. Without a quorum it waits 2 s, and then answers with a warning. |
| [A stall of a shared disk failed writes in a healthy cluster](bugs/bug-stalled-disk-fails-writes.md) | A write that needs a hung disk fails after a minute instead of 5 to 10 s. |
| [`userseq status` prints a frozen node as up and empty](bugs/bug-status-prints-frozen-node-as-up.md) | None. |
| [One stored event absorbed any number of distinct rows of standard input](bugs/bug-stored-event-absorbs-distinct-rows.md) | A second pass over the ties of a segment that has several sources and may repeat a file. |
| [Stored event types still exhausted every replica](bugs/bug-stored-event-types-exhaust-memory.md) | Queries of a run in memory with over 512 types in a block, or of any run with over 16,384, decode the descriptors and read the columns each time. Runs with over 512 get no read-ahead, and do not pass their cached columns on to the output of a merge. |
| [Subqueries that differed only in the arguments of a table function had one value](bugs/bug-subqueries-share-table-function.md) | A subquery with a table function that is written twice runs twice. |
| [One acknowledged batch of ties took every replica past its memory limit](bugs/bug-tied-batch-exceeds-memory.md) | A row that is compared with other values is read twice. |
| [Two events a second of a bot with ties stopped the visibility of all datasets](bugs/bug-tied-bot-delays-visibility.md) | 8 bytes of the cache for each tie and index, in the spans that live rows reach. |
| [Ties of a batch chose stored events greedily](bugs/bug-ties-choose-stored-events-greedily.md) | Two or more new ties beside two or more distinct candidates take the greedy pass twice. The search reads no further stored rows. For one origin, user, timestamp and type, it ends after 256 unmatched rows or 65,536 visits, and the remaining rows keep the greedy result. |
| [Two backups in one location both succeeded, and neither restored](bugs/bug-two-backups-share-location.md) | An S3 server must support `If-None-Match`, as schedules already require. |
| [A row with `_occurrence` was lost if a higher number arrived first](bugs/bug-unordered-occurrence-is-lost.md) | 24 bytes for each new tie of a stream while its group is compared. A row that arrives out of order reads the numbers of its higher ties. |
| [An unquoted comma shifted a row's columns if its last column was empty](bugs/bug-unquoted-comma-shifts-columns.md) | A file whose rows all end with a delimiter that its header lacks is split twice. |
| [A log record that could not be written aborted the node](bugs/bug-unwritable-log-aborts-node.md) | Records, also those of the audit, are lost while the log cannot be written. |
| [The upgrade renames the column of a view of `unnest`](bugs/bug-upgrade-renames-unnest-column.md) | None. |
| [A filter on `user_id` did not reach the scan of a correlated subquery](bugs/bug-user-filter-misses-subquery.md) | Not measured. |
| [`Client.load` got 413 for valid frames](bugs/bug-valid-frames-get-413.md) | Each refusal is one wasted upload. |
| [A new property or the reader's zone changed the rows of a view](bugs/bug-view-loses-its-columns-and-zone.md) | As in PostgreSQL, `SELECT *` in a view no longer gains new properties. Views of earlier releases are bound only once they are replaced. |
| [A view read other relations than it was saved with](bugs/bug-view-loses-its-relations.md) | A handed view can no longer be saved over the root's tables, which its recipient could not read. |
| [`CREATE VIEW` disclosed the datasets and tables outside a token's scope](bugs/bug-view-name-discloses-relations.md) | Views share one set of names, so `CREATE VIEW` still shows that one is taken. |
| [Replacing a voter doubled the leader's memory](bugs/bug-voter-replacement-exceeds-memory.md) | Up to 21 more round trips for a checkpoint. The keys themselves are still outside every budget. |
| [A process restart beside a dead voter waited after an earlier outage](bugs/bug-voter-restart-after-earlier-outage.md) | While a voter is dead, a resumed one repeats a status request every 2 s. |
| [Uploads that waited for memory blocked their connection](bugs/bug-waiting-uploads-block-connection.md) | One upload sends at most 1 MiB per round trip. Over 255 waiting uploads on one connection still block it until their timeouts. |
| [Concurrent wide batches exceeded a small memory limit](bugs/bug-wide-batches-exceed-memory-limit.md) | Eager release took the node's CPU time for the 36 batches from about 9 s to 11 s. Below a limit of 2 GB, fewer large uploads proceed at once. |
| [A batch with bare `NA` counted twice after its property had widened](bugs/bug-widening-changes-ids-of-batch.md) | The catalog keeps 8 bytes for each such property. |
| [A correlated `WITH` query read an inner table with the alias of the outer one](bugs/bug-with-query-captures-alias.md) | It is also refused where the inner table was meant. Stored views are checked when they are created, so older ones are not. |
| [A download of a standalone table has no order, and loses null rows on upload](bugs/bug-workbench-download-of-standalone-table-loses-order.md) | A download has the columns `_row_number` and `_is_date:NAME`, as any export has. Two tests that expected none now expect them. |
| [A repeated upload loses its warning](bugs/bug-workbench-repeated-upload-loses-warning.md) | A repeat takes a parser slot. Its warning follows the dataset's settings at that time. |
| [The workbench showed one advertiser's campaigns, drafts and pages to the next](bugs/bug-workbench-shows-previous-token-state.md) | Whoever replaces an expired token loses the query on screen. A page cannot clear the browser's own list of visited URLs. |
| [Replacing a table by upload does not name its dependents](bugs/bug-workbench-upload-does-not-name-dependents.md) | Four more requests, and a question also when the columns stay the same. |
| [HTTP writes ignored unknown query parameters](bugs/bug-writes-ignore-unknown-parameters.md) | A program that adds a parameter of its own to a write gets 400. |
| [A joining node with a wrong clock postponed schedules](bugs/bug-wrong-clock-postpones-schedule.md) | A node that can read no other clock runs no schedules. |
| [A backup lacked the views of constants that its views read](bugs/bug-backup-omits-views-of-constants.md) | |
| [A backup that failed over to an isolated node lacked reports](bugs/bug-backup-saves-stale-reports.md) | |
| [A binary `numeric` of over 28 digits was an internal error](bugs/bug-binary-numeric-over-28-digits.md) | |
| [A bot with many event types made attribution slow](bugs/bug-bot-with-many-event-types-is-slow.md) | |
| [`consume` printed the password of a property that librdkafka refuses](bugs/bug-consume-prints-kafka-password.md) | |
| [Recipes of the cookbook failed or misled](bugs/bug-cookbook-recipes-mislead.md) | |
| [Reloading a CSV export multiplied decimals by 1,000](bugs/bug-csv-export-reloads-as-thousands.md) | |
| [A node that could not open connections failed the queries of healthy nodes](bugs/bug-cut-off-delegate-fails-queries.md) | |
| [From 33 nodes, a load could not commit while two other zones could not reach each other](bugs/bug-cut-off-relay-stops-load.md) | |
| [A zone without outbound connections was declared down one node at a time](bugs/bug-cut-off-zone-stays-up.md) | |
| [One time in a column of dates makes `::date` of the others a day early](bugs/bug-date-beside-times-is-a-day-early.md) | |
| [One schedule of 27,000 years made Python's `list_schedules` fail](bugs/bug-distant-schedule-breaks-listing.md) | |
| [A node stayed down for minutes after a minute of failing syncs](bugs/bug-early-restart-doubles-delay.md) | |
| [Equal batches at different offsets counted once](bugs/bug-equal-batches-at-other-offsets-count-once.md) | |
| [`erase --users-file` accepted `1.23457E+11`, and erased nobody](bugs/bug-erase-accepts-spreadsheet-ids.md) | |
| [The second part of an export was refused, even with a key or `append`](bugs/bug-export-in-parts-is-refused.md) | |
| [An export with `--columns` could not be loaded under a new name](bugs/bug-export-of-some-columns-creates-no-dataset.md) | |
| [A feed's batch in the segment of an ingested file doubled the file's events](bugs/bug-feed-in-segment-of-file-doubles-it.md) | |
| [A light feed starved a batch that exceeded the commit queue](bugs/bug-feed-starves-batch-above-queue-capacity.md) | |
| [A light feed starved a batch that exceeded the free memory](bugs/bug-feed-starves-wide-batch.md) | |
| [Exports with different row filters overwrote each other](bugs/bug-filtered-exports-overwrite-each-other.md) | |
| [A frame whose missing ids were `""` counted again](bugs/bug-frame-with-empty-ids-counts-again.md) | |
| [A frame with a null member counts twice after the upgrade](bugs/bug-frame-with-null-member-doubles-after-upgrade.md) | |
| [One full disk blocked the restart of other voters](bugs/bug-full-voter-blocks-restart.md) | |
| [A slice that was halved after a failover failed its load](bugs/bug-halved-slice-conflicts-after-failover.md) | |
| [After a rename, a handed report hides a token's own objects](bugs/bug-handed-report-hides-namespace.md) | |
| [A writer could not hand a report to a namespace together with its table](bugs/bug-handed-report-lacks-table.md) | |
| [`Nov 13 09:15:00` was stored in the year 2009](bugs/bug-hour-is-read-as-year.md) | |
| [An attribution by hour read a bot's touches 720 times](bugs/bug-hourly-attribution-of-bot-is-slow.md) | |
| [Hung reads on one node made the queries of healthy nodes time out](bugs/bug-hung-reads-fail-queries.md) | |
| [A file with ids cannot be ingested again to add its rejected rows](bugs/bug-ingest-advises-missing-option.md) | |
| [A file with ids counts twice beside a committing load](bugs/bug-ingest-doubles-during-commit-of-load.md) | |
| [A file with ids doubles the events of release 0.4.0](bugs/bug-ingest-doubles-upgraded-rows.md) | |
| [`ingest FILE` doubled loaded events without a warning](bugs/bug-ingest-doubles-without-warning.md) | |
| [`ingest FILE` dropped rows as repeats of its own file's](bugs/bug-ingest-drops-own-rows.md) | |
| [`ingest FILE` past the limit on event types committed most of the file](bugs/bug-ingest-past-type-limit-commits-part.md) | |
| [`ingest FILE` and a feed refuse each other although every row has an `event_id`](bugs/bug-ingest-refuses-ids-beside-null-key.md) | |
| [A file with a key counts twice after a change of its settings](bugs/bug-ingest-rereads-keyed-file.md) | |
| [A small ingested file doubled if its key was read differently](bugs/bug-ingest-rereads-other-key.md) | |
| [`ingest FILE` waits for an unrelated bulk load](bugs/bug-ingested-file-waits-for-bulk-load.md) | |
| [A key cannot be declared beside a feed of files](bugs/bug-ingested-files-block-key.md) | |
| [A self-join of a large user ran for minutes after its timeout](bugs/bug-join-ignores-cancellation.md) | |
| [A killed load blocks the rename of a property](bugs/bug-killed-load-blocks-rename.md) | |
| [One large view made every restore of its dataset fail](bugs/bug-large-view-blocks-restore.md) | |
| [Of two concatenated Arrow files, only the first loaded if the second was larger](bugs/bug-larger-second-arrow-file-is-dropped.md) | |
| [Three limits of new writes could make a restore fail](bugs/bug-limits-of-loads-block-restore.md) | |
| [Links and schedules outlived the secret of their token](bugs/bug-links-outlive-cluster-secret.md) | |
| [A load refused a tie although both rows had an `event_id`](bugs/bug-load-refuses-tie-with-other-event-id.md) | |
| [Long filters of exports got a bare 414, and long lists of `erase_users` 413](bugs/bug-long-filters-and-id-lists-are-refused.md) | |
| [All attribution models of a bot exceeded the query budget](bugs/bug-merged-lists-exceed-query-budget.md) | |
| [The midnights of an hourly table were read in another zone than its other hours](bugs/bug-midnight-in-hourly-table.md) | |
| [A transient fault in the last request of a multipart upload failed an export](bugs/bug-multipart-completion-is-not-retried.md) | |
| [After a rename, a token could not read its own audience in SQL](bugs/bug-namespace-differs-between-datasets.md) | |
| [A deletion with a nanosecond bound deleted other events](bugs/bug-nanosecond-deletion-deletes-other-events.md) | |
| [`--timezone` shifted Spark's timestamps in lists and nested maps](bugs/bug-nested-spark-timestamps-shift.md) | |
| [The output of a merge or a load displaced the columns that scans were reading](bugs/bug-new-runs-displace-serving-columns.md) | |
| [The next `ingest FILE` was refused after a restore or an upgrade](bugs/bug-next-file-refused-after-restore-or-upgrade.md) | |
| [A null cell of a lookup table was filled from the row of a similar key](bugs/bug-null-cell-reads-other-row.md) | |
| [`Nov 13 09:15:00+01:00` loaded as the year 2009](bugs/bug-offset-makes-hour-a-year.md) | |
| [One skipped row of a TSV file changed the values of all others](bugs/bug-one-quote-changes-quoting-of-tsv.md) | |
| [The masks of a night could be removed at the lowest priority](bugs/bug-ordinary-merge-takes-replaced-deltas.md) | |
| [An override dropped the commits of a voter with a read-only or full disk](bugs/bug-override-drops-read-only-log.md) | |
| [An override or a restore brought erased users back](bugs/bug-override-undoes-erasure.md) | |
| [Parameters lost their type or their local time](bugs/bug-parameters-change-values.md) | |
| [Refusals over the PostgreSQL protocol were not audited](bugs/bug-postgres-refusals-not-audited.md) | |
| [A reused prepared statement cast its result to earlier types and names](bugs/bug-prepared-statement-casts-result.md) | |
| [A producer spelled a `Decimal` otherwise than a load](bugs/bug-producer-spells-decimals-unlike-load.md) | |
| [The producer stored other times than a load](bugs/bug-producer-stores-other-times-than-load.md) | |
| [One long query turned a projection off, a rename doubled it, and none ever expired](bugs/bug-projections-follow-outliers-and-spellings.md) | |
| [A property silently hid the column of a reader's table](bugs/bug-property-hides-table-column.md) | |
| [A query missed the events of its client's producer](bugs/bug-query-misses-own-producer.md) | |
| [A restore stopped at the quota of one owner](bugs/bug-quota-of-owner-blocks-restore.md) | |
| [Python's `read_table` did not warn of abandoned rows](bugs/bug-read-table-hides-loss.md) | |
| [A day of refreshed audiences kept an idle node's core busy](bugs/bug-recent-loads-fill-idle-core.md) | |
| [One refusal among hundreds of rounds aborted the saving of an audience](bugs/bug-refused-round-aborts-audience.md) | |
| [`--rejected-rows` dropped hundreds of valid rows as "1 invalid row"](bugs/bug-rejected-rows-skip-valid-rows.md) | |
| [`remove-node` waited five minutes for a target that had just failed](bugs/bug-removal-waits-for-failed-target.md) | |
| [`remove-node` waited silently if its zone has no live target](bugs/bug-removal-waits-without-live-target.md) | |
| [A token with the new name of its filter's property saw none of the advertiser's reports](bugs/bug-renamed-filter-hides-saved-objects.md) | |
| [A view was in no backup after the view below it had moved to another dataset](bugs/bug-repointed-view-leaves-backup.md) | |
| [`RESET` and `DISCARD ALL` changed a connection's zone to UTC](bugs/bug-reset-forgets-startup-zone.md) | |
| [A restore kept the time to live and `append` of an empty dataset, and added a removed alias](bugs/bug-restore-keeps-settings-of-empty-dataset.md) | |
| [A restore dropped events silently, or was refused for good](bugs/bug-restore-merges-events-under-later-key.md) | |
| [A restore took a view that was saved again for that of its backup](bugs/bug-restore-takes-later-view-for-its-own.md) | |
| [A backup with a `--dataset` token silently lacked the views that read two datasets](bugs/bug-restricted-backup-omits-views-silently.md) | |
| [A resumed backup succeeded without the files that it needs](bugs/bug-resumed-backup-lacks-earlier-files.md) | |
| [A zone that returned got a quarter of its share for over half a minute](bugs/bug-returning-node-stays-slow.md) | |
| [The user ids of an S3 load depend on which object is read first](bugs/bug-s3-settings-depend-on-timing.md) | |
| [A scheduled file was missing after S3's 409](bugs/bug-scheduled-file-lost-after-conditional-conflict.md) | |
| [A row that repeated an `event_id` doubled a loaded event](bugs/bug-seeded-writes-double-event.md) | |
| [Of two Arrow files with a newline between them, one was lost](bugs/bug-separated-arrow-files-load-as-one.md) | |
| [A shard's check drew the whole feed](bugs/bug-shard-check-draws-whole-feed.md) | |
| [A stray quote in a short row made `--rejected-rows` skip 900 valid ones](bugs/bug-short-row-with-quote-skips-valid-rows.md) | |
| [Python stored other rows' values for a run-end-encoded column](bugs/bug-sliced-columns-get-other-values.md) | |
| [Beside a dead voter, a slow link stopped all writes](bugs/bug-slow-link-beside-dead-voter.md) | |
| [A loader on a slow link blocked the loads of others](bugs/bug-slow-loader-blocks-other-loads.md) | |
| [One slow machine set the latency of all queries](bugs/bug-slow-machine-keeps-its-share.md) | |
| [A backup failed if counting its tables outlasted the retention of its snapshot](bugs/bug-snapshot-expires-while-backup-counts-tables.md) | |
| [`--timezone` shifted Spark's timestamps in a map](bugs/bug-spark-map-timestamps-shift.md) | |
| [Slow senders exhaust a node's file descriptors](bugs/bug-spool-files-exhaust-descriptors.md) | |
| [Two analyses of one statement had different times](bugs/bug-sql-analyses-resolve-now.md) | |
| [A cast of an array ignored the session's zone, and truncated](bugs/bug-sql-array-cast-is-inexact.md) | |
| [A subquery's `CASE` column in a list of `IN` is a constant](bugs/bug-sql-case-column-in-list.md) | |
| [`CASE` in a list of `IN` was a constant](bugs/bug-sql-case-in-list.md) | |
| [Calls that differed only by the cast of a constant were taken for one](bugs/bug-sql-cast-of-constant-has-no-name.md) | |
| [Operands lost digits or their zone in their common type](bugs/bug-sql-common-types.md) | |
| [Computed arrays ignored nulls](bugs/bug-sql-computed-arrays.md) | |
| [Some computed keys failed with a dump of the plan](bugs/bug-sql-computed-window-keys.md) | |
| [The days of a difference of timestamps were hours](bugs/bug-sql-days-of-difference.md) | |
| [Some valid operands end in errors without a rewrite](bugs/bug-sql-errors-of-operand-types.md) | |
| [`greatest` of intervals lost their months](bugs/bug-sql-greatest-interval.md) | |
| [`ISNULL` was an alias](bugs/bug-sql-isnull-is-alias.md) | |
| [A result with the time 9999-12-31 failed](bugs/bug-sql-last-day-fails.md) | |
| [`attributed_touches` fails with a few entries in `touches`](bugs/bug-sql-many-kinds-of-touches.md) | |
| [A moving sum of floats kept a remainder](bugs/bug-sql-moving-float-sum.md) | |
| [`*` of a `NATURAL JOIN` had its keys in the order of the right operand](bugs/bug-sql-natural-join-key-order.md) | |
| [A negation was distributed over `&`](bugs/bug-sql-negation-inverts-bits.md) | |
| [-0 does not match 0 in a computed list of `IN`](bugs/bug-sql-negative-zero-in-computed-list.md) | |
| [SQL had no column `is_member`](bugs/bug-sql-no-membership-column.md) | |
| [A number in the `ORDER BY` of an aggregate sorts by an unrelated column](bugs/bug-sql-number-in-order-of-aggregate.md) | |
| [`(array_agg(x ORDER BY y))\[2\]` of a large group exceeds the memory budget](bugs/bug-sql-ordered-array-item-exceeds-memory.md) | |
| [`ORDER BY (name)` sorted by the input of that name](bugs/bug-sql-parenthesized-sort-key.md) | |
| [A regular expression with thousands of groups took over a gigabyte](bugs/bug-sql-pattern-exceeds-memory.md) | |
| [`ORDER BY (1)` sorted by a constant](bugs/bug-sql-position-in-parentheses.md) | |
| [`1e2` could be 10](bugs/bug-sql-positive-exponent.md) | |
| [A view reads a quoted bound of a date as an instant](bugs/bug-sql-quoted-date-bound-in-view.md) | |
| [A `real` beside other operands becomes `float8`](bugs/bug-sql-real-becomes-float8.md) | |
| [The text of `round(x, 1)` had the places of `x`](bugs/bug-sql-rounded-text-has-extra-places.md) | |
| [Rows treated null as a value](bugs/bug-sql-rows-with-nulls.md) | |
| [`generate_series` ignores `WITH ORDINALITY`](bugs/bug-sql-series-ignores-ordinality.md) | |
| [Equal sets gave different lists](bugs/bug-sql-unsorted-distinct-list.md) | |
| [asyncpg's `server_settings` were ignored](bugs/bug-startup-parameters-ignored.md) | |
| [A statement that was not UTF-8 gave a wrong answer](bugs/bug-statement-not-utf8-gives-wrong-answer.md) | |
| [Stopping `ingest` lost its rejected rows](bugs/bug-stopped-ingest-loses-rejected-rows.md) | |
| [Clients in India read timestamps 30 minutes late](bugs/bug-timestamp-text-drops-offset-minutes.md) | |
| [`--timezone` shifted the timestamps of Spark's Parquet files](bugs/bug-timezone-shifts-spark-timestamps.md) | |
| [The unattributed record was `is_complete` while its range was open](bugs/bug-unattributed-record-always-complete.md) | |
| [`userseq_unavailable_partitions` was 0 while every replica of a partition was damaged](bugs/bug-unavailable-metric-ignores-damage.md) | |
| [An unrelated `*` failed a view once an unused column was gone](bugs/bug-unrelated-wildcard-fails-view.md) | |
| [A view with syntax that is no longer supported stopped the restore of its dataset](bugs/bug-unsupported-view-stops-restore.md) | |
| [Computed properties that no query used kept the column cache](bugs/bug-unused-summaries-keep-the-cache.md) | |
| [The upgrade moved values between the columns of a view](bugs/bug-upgrade-reorders-view-columns.md) | |
| [An upgrade from 0.3.0 brought back events of a recent deletion](bugs/bug-upgrade-replays-deletion-with-other-bound.md) | |
| [Some time constants of a view follow the reader's zone](bugs/bug-view-constant-follows-reader-zone.md) | |
| [A view silently lost a column that it read through `*`](bugs/bug-view-drops-column-of-wildcard.md) | |
| [A voter whose log had failed still counted as in service](bugs/bug-voter-hides-failed-write.md) | |
| [One query over all columns spoiled the warm-up for a week](bugs/bug-wide-query-spoils-warm-up.md) | |
| [Controls and defaults changed the question unasked](bugs/bug-workbench-defaults-change-the-question.md) | |
| [The list of dependents missed views](bugs/bug-workbench-dependents-miss-views.md) | |
| [An admin's edit of a row filter's dashboard dropped its reports](bugs/bug-workbench-edit-drops-reports-of-namespace-dashboard.md) | |
| [A funnel's first step was unmarked although it could grow](bugs/bug-workbench-first-step-of-later-groups-is-unmarked.md) | |
| [The Cluster page counted frozen voters as a quorum](bugs/bug-workbench-frozen-voters-count-as-quorum.md) | |
| [Backward paths, first steps and cohorts were shown as final](bugs/bug-workbench-growing-numbers-are-unmarked.md) | |
| [Pages ignored parts of a result or a dataset](bugs/bug-workbench-ignores-fields-of-the-result.md) | |
| [The SQL page inserted four keywords without quotes](bugs/bug-workbench-inserts-keywords-unquoted.md) | |
| [The pages misstated the cluster's health and the effect of a row filter](bugs/bug-workbench-misstates-cluster-and-row-filters.md) | |
| [The workbench's CSV had shifted columns with `conversion_breakdown`](bugs/bug-workbench-omits-conversion-breakdown.md) | |
| [Deleting, renaming and dropping broke other items without a word](bugs/bug-workbench-removal-breaks-dependents.md) | |
| [Renaming a report onto another gave that one's link other data](bugs/bug-workbench-rename-repoints-link.md) | |
| [A rename to another spelling of a row filter deleted a dashboard, or hid a namespace](bugs/bug-workbench-rename-to-other-suffix-loses-items.md) | |
| [The SQL page drew false trends and lost text](bugs/bug-workbench-sql-page-misleads-or-loses-text.md) | |
| [An uploaded table became text, or 1.2, without a warning](bugs/bug-workbench-upload-misreads-numbers.md) | |

## Entries with a failed attempt

- [Four of five voters wait for the dead one after a power loss](bugs/bug-five-voters-wait-for-dead-one.md)
- [`ingest FILE` dropped rows as repeats of its own file's](bugs/bug-ingest-drops-own-rows.md)
- [`ingest FILE` with ids doubled a feed without ids](bugs/bug-ingested-file-counts-as-feed.md)
- [Python's `sql` changed its parameters](bugs/bug-python-sql-parameters-lose-types.md)
- [A range replacement counted the live rows of its commit twice](bugs/bug-replacement-doubles-late-live-rows.md)
- [Python stored other rows' values for a run-end-encoded column](bugs/bug-sliced-columns-get-other-values.md)
- [Lists of arrays and some conversions give other rows than PostgreSQL](bugs/bug-sql-mixed-operands.md)
- [Stored event types still exhausted every replica](bugs/bug-stored-event-types-exhaust-memory.md)
- [A small batch blocks a deletion on disks that fill at once](bugs/bug-suddenly-full-group-blocks-deletion.md)
- [A message was dropped if another cluster's topic had a tie at its offset](bugs/bug-topics-of-one-name-share-ids.md)
