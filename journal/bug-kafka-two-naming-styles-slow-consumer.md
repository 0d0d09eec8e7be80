# Two naming styles in one topic slowed the consumer

**Found by** an independent model test of the connectors. It was a regression against 0.3.0.

**How it showed.** With `userId` in a random half of the messages and `user_id` in the rest, `consume` took 16 to 23 times the CPU time.

**Cause.** [Each run of one style](bug-kafka-batch-decides-message-columns.md), of about two messages, had its own stream and record batch.

**Fix.** Each style of a batch is one stream. That reorders the messages, so the runs are still used where the order counts: if the batch
widens a type, or the two streams have one identity with different values.

CPU seconds for 200,000 messages, in three alternating runs on a busy machine. The builds differ, so compare within a row:

| build | one style | two styles |
|---|---|---|
| before, release | 0.29 to 0.37 | 5.4 to 6.6 |
| after, development | 0.46 to 0.47 | 0.49 to 0.50 |

**Cost.** A batch in which the order counts is parsed once more, and stays slow.

**Tests.** Those of `crates/userseq/src/kafka/decode.rs`, and `kafka_two_naming_styles_slow_consumer`.
