# A message was dropped if another cluster's topic had a tie at its offset

**Found by** an independent model test of the clients.

**How it showed.** Of two different messages with one user, timestamp, type, topic name, partition and offset, one was stored.

**Cause.** The id had only the topic's name, the partition and the offset.

**Fix.** Its number also has 16 bits of a checksum of the message's value. See [the migration](../generated-event-ids.md#changing-a-stored-function). The first fix added the topic's id to the source. It did nothing
on brokers before Kafka 2.8, [doubled messages](bug-topic-that-gains-id-doubles-messages.md) after their upgrade, and doubled those of a mirror that keeps the offsets.

**Cost.** Two more bytes for each event without an `event_id`, by calculation.

**Limit.** Of different messages that share a topic name, partition, offset, user, timestamp and type, one pair in 65,536 has one checksum.

**Test.** `test_same_topic_name_in_two_clusters.py`.
