# A message was dropped if another cluster's topic had a tie at its offset

**Found by** an independent model test of the clients.

**How it showed.** Of two different messages with one user, timestamp, type, topic name, partition and offset, one was stored.

**Cause.** The id had only the topic's name, the partition and the offset.

**Fix.** The source includes the topic's id. Brokers before Kafka 2.8 have none, and there the number also has 16 bits of a checksum of the message's value. See [the migration](../generated-event-ids.md#changing-a-stored-function).

**What failed.** The checksum in place of the topic id on every broker. A tester lost 3 of 600,000 messages of two topics with ids, and narrow events at offsets of billions took 13.5 bytes in place of 11.5.

**Cost.** A mirrored topic is another source, even if it keeps the offsets, and so is [a topic that gains an id](bug-topic-that-gains-id-doubles-messages.md).

**Still open.** Brokers before Kafka 2.8 have that size, and that loss: one pair in 65,536 of the different messages that share a topic name, partition, offset, user, timestamp and type.

**Test.** `test_same_topic_name_in_two_clusters.py`, `test_checksum_collision.py` and `test_stored_size_of_messages.py` (the last two xfail without topic ids).
