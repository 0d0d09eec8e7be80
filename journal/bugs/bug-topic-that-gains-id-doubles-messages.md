# A Kafka topic that gains an id doubles when it is read again

**Found by** an independent test of the changes to generated ids.

**How it showed.** 100 messages without ids are consumed from brokers before Kafka 2.8, and under another `--source` after their upgrade. They counted as 200.

**Cause.** Since [this fix](bug-topics-of-one-name-share-ids.md), the source included the topic id if there was one.

**Fix.** The id has a checksum of the message in place of the topic id. Remembering in the catalog which topics were first read without an id would have cost no space, but brokers before
Kafka 2.8 need the checksum anyway.

**Test.** `test_broker_upgrade_changes_ids.py`.
