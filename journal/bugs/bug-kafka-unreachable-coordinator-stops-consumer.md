# An unreachable group coordinator stopped the consumer

Found by an independent model test of connectors.

**How it showed.** The consumer reconnected ten times a second and never ended, although the leaders of its partitions
were healthy.

**Cause.** librdkafka connects to the coordinator of a group that it never joins, and every transport error discarded the
client.

**Fix.** Errors about the coordinator are ignored. librdkafka marks them only by the start of their text.

**Test.** `an_unreachable_group_coordinator_causes_no_reconnection` in `crates/userseq/tests/commands/consume/faults.rs`.
