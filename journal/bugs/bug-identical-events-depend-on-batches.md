# Identical events without an id depend on their batches

Found by an independent model review of the code. Two identical rows without an `event_id` count twice in one live batch,
and once in two. **This is open, and no rule on the server can fix it.**

Take two histories, in each of which the server gets the row R in one request and R again in a later one:

1. The user clicked twice within one timestamp, and the client cut its batches between the clicks. The right count is 2.
2. The user clicked once, and the feed was sent again, or the nightly file has the same click. The right count is 1.

The server receives the same bytes in both, so any rule gives both the same count, and is wrong for one. The information
must come from the sender.

| Considered | Why it fails |
|---|---|
| Number the rows across live batches | A resent feed doubles every event, not just the identical ones. |
| Take a new idempotency key to mean new events | Keys last an hour, clients draw them at random, and `ingest` of a file again has new ones. |
| Use a Kafka offset as the id | It separates the two messages, but the nightly file has no offsets, so its rows would double all of them. |
| Number by source, and let a load replace all numbers up to its own count | Right for one feed and one load, but a producer's retry or a mirrored topic gives one event two offsets, and nothing would remove that copy. |

Today's rule errs only for rows that are equal in every value, to the microsecond. The clients that know the answer send it:
`ingest` numbers the rows of its whole input in `_occurrence`, and the Python producer gives each event an id. The README
states the condition beside the guarantee.

**Test.** `checks/regressions/cluster/identical_events_depend_on_batches.py`, which is expected to fail.
