# A recreated topic went unnoticed without its last consumed message

**Found by** a model review of the code. Its first messages were skipped.

**Cause.** Only the checksum of that message identified the topic.

**Fix.** A source stores a hash of the topic's id once it has passed offset 0 and its checksums have matched, and another id
is an error. **No fix exists** for a broker without ids (Kafka before 2.8): once the message is gone, the offsets and messages
that the broker returns are those of an intact topic. A truncated log keeps its id. The [leader epoch](bug-kafka-truncation-without-last-message.md)
shows that, and a recreated topic whose epoch is lower than the stored one.

**Cost.** One more commit per source. A mirror with the same offsets in another Kafka cluster now needs a new `--source`, as
the manual always said.

**Test.** `a_recreated_topic_without_the_last_consumed_offset_is_an_error` in
`crates/userseq/tests/commands/consume/faults.rs`. The script shows the remainder, and is expected to fail.
