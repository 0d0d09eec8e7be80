# A truncated partition went unnoticed if its last consumed message was gone

**Found by** a model review of the check for [truncations](bug-kafka-marker-hides-truncated-partition.md). After compaction, or behind over 255 markers and
aborted messages, new messages below the stored offset were skipped, with exit status 0.

**Cause.** Only a message identified a position.

**Fix.** The commit of an offset also stores its leader epoch. If the message before the position is not delivered, and the next record has another epoch or
there is none, a second client seeks to the position with that epoch. librdkafka then asks the broker where the epoch ends (KIP-320).
It validates on a seek and on a change of leader, but not on an assignment, which is why passing the epoch to `assign` is not enough.

**Not chosen.** An epoch in a commit of its own needs no new field. Stored after the batch, a crash makes an intact log look truncated. Stored before it, a standby
with old offsets can overwrite the evidence.

**Cost.** One short-lived client per such partition and start, and two `unsafe` calls, because `rdkafka` 0.40 does not wrap epochs. An offset that an earlier release stored has
no epoch until it advances.

**Limits.** If retention has deleted everything up to the stored offset, the broker reports that the epoch ends there, whatever the log had.
The broker of librdkafka even calls that epoch unknown, which a first version took for a truncation, so the question is now asked only if the next record has a lower epoch.
A recreated topic on a broker without ids shows only if its epoch is lower than the stored one. At the same epoch, every reply equals that of an intact topic, so
[no fix exists](bug-recreated-topic-without-id-is-unnoticed.md).

**Tests.** `test_truncation_of_compacted_partition_is_detected` and `test_leader_epochs.py`, against the test broker.
