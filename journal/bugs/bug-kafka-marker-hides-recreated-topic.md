# A transaction marker hid a recreated topic

Found by an independent model test of leads.

**How it showed.** The new topic had a marker at the offset of the last consumed message. Its first nine messages were
skipped, with exit status 0.

**Cause.** The checksum was compared only if a message was delivered at that offset. All markers also had the same
checksum.

**Fix.** If the offset is not delivered, a second client reads it, uncommitted and one record batch at a time, so that a
marker shows as a step of its position. A marker or an aborted message is an error, and an empty offset is compaction. The
checksum of a marker is now that of the topic id, so two markers differ too.

**Not chosen.** Treating every missing message as an error would stop consumers of compacted topics. Reading
`cleanup.policy` needs a further permission.

**Cost.** One short-lived client for each partition whose last message was compacted. A copy of a transactional topic that
keeps the offsets but has another id counts as recreated. The id comes from the debug log of librdkafka, and the second
test fails if that line changes.

**Test.** `a_marker_in_place_of_the_last_message_is_an_error` and `a_marker_of_another_topic_is_an_error` in
`crates/userseq/tests/commands/consume/faults.rs`.
