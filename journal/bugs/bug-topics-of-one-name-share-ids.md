# A message was dropped if another cluster's topic had a tie at its offset

**Found by** an independent model test of the clients.

**How it showed.** Of two different messages with one user, timestamp, type, topic name, partition and offset, one was stored.

**Cause.** The source lacked the topic's id.

**Fix.** The source includes it. See [the migration](../generated-event-ids.md#changing-a-stored-function).

**Cost.** A mirrored topic is another source, even if it keeps the offsets.

**Limit.** Brokers before Kafka 2.8 have no topic ids.

**Test.** `test_same_topic_name_in_two_clusters.py`.
