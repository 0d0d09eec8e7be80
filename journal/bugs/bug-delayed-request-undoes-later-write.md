# A late copy of a request undid a later write

**Found by** an independent model test of the connectors.

**How it showed.** A proxy delayed a request that the client then repeated on another node. When it arrived, it dropped a newer
table, or restored a time to live that deleted events.

**Cause.** The node chose the version to replace when the request arrived, and these requests had no idempotency key.

**Fix.** The clients send a key with every change of a table, an audience, a report, a link or a time to live. The command
`ApplyOnce` records its outcome for an hour. A 404 is recorded too, also for dropping a dataset, since "drop it if it exists,
then create it" has the same race. Each copy of a `PUT` of a table stages a load of its own, and only the first commits. The
token of a link is not stored, so a repeat gets 409, and the client asks again with a new key.

**Not chosen.** Sending the version to replace needs a read before each write, and does not answer a retry after a lost reply.

**Cost.** Every node holds one small record for each such request of the last hour.

**Test.** `crates/server/tests/http/repeats.rs`, and the test in `crates/catalog/src/state/requests.rs`.
