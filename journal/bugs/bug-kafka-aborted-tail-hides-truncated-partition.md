# The retry of a truncated, aborted transaction was skipped

**Found by** an independent model test of the checksums behind transaction markers.

**Cause.** The last consumed message was intact, so its checksum matched. The committed retry had taken the offsets of the aborted
messages behind it, and the reader dropped every message below its position.

**Fix.** A message between the matched one and the marker is an error.

**Cost.** So is a change of `isolation.level` to `read_uncommitted` at such a position.

**Test.** `kafka_aborted_tail_hides_truncated_partition`.
