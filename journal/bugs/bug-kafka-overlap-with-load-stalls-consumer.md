# A consumer stalled where its topic overlapped a load

**Found by** an independent model test of the connectors. 20,000 events without ids were loaded from Parquet, and the topic had them with a time in another
spelling. `consume --dead-letter-topic` passed 430 messages in 20 s. dad39a8 took a second, and counted them twice.

**Cause.** The reload check reports one row, so the worker halved the group down to single messages, each with its own lookups, dead letter and commit. A field that
would fill the property of another column took the same path.

**Fix.** After a refusal, one more lookup lists every row that is stored in another reading (`kafka/refusals.rs`). If there is none and the group's columns are refused,
each distinct set of a message's columns is submitted once. Those messages go to the dead-letter topic together, and the rest is sent again. Any other refusal
still halves the group, as does any refusal without a dead-letter topic, where the consumer stops at the first invalid message.

**Cost.** A refused group is parsed and looked up once more. Others are unchanged.

**Tests.** `kafka_overlap_with_load_stalls_consumer` and `kafka_refused_column_stalls_consumer` now take 9 s and 4 s in all. They have timeouts, so CI runs only
`every_row_with_a_stored_reading_has_its_own_error`.
