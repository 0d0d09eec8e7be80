# A transaction marker hid a truncated partition

**Found by** a model review of the check for [recreated topics](bug-recreated-topic-without-id-is-unnoticed.md).

**How it showed.** A partition lost its last transaction and got another of the same size. `consume` skipped it, with exit status 0.

**Cause.** The checksum of a marker was the hash of the topic's id, which a truncation keeps.

**Fix.** It is now a tag byte, the distance to the last delivered message, and 16 bits of that message's checksum. Reading starts at that message.
A mismatch is an error only if both offsets still hold a record, so compaction and retention cause none. No stored format changes.

**Cost.** Each start reads up to 255 offsets again. A partition whose linked message was compacted takes two short-lived clients. One in 256
checksums of messages begins with the tag. If the offset that it seems to link is gone, only the id shows a marker in that message's place.

[Leader epochs](bug-kafka-truncation-without-last-message.md) cover a message that is gone, or is over 255 offsets before the marker.

**Test.** `kafka_marker_hides_truncated_partition`.
