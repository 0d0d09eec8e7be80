# A Kafka topic that gains an id doubles when it is read again (open)

**Found by** an independent test of the changes to generated ids.

**How it shows.** 100 messages without ids are consumed from brokers before Kafka 2.8, and under another `--source` after their upgrade. They count as 200.

**Cause.** Since [this fix](bug-topics-of-one-name-share-ids.md), the source includes the topic id if there is one.

**Why it is open.** A topic that has gained an id looks like the topic of another cluster. A checksum in place of the topic id ended this bug, but lost messages on current brokers. That is worse, since this needs both an upgrade of old ones and a second reading.

**Test.** `test_broker_upgrade_changes_ids.py` (xfail).
