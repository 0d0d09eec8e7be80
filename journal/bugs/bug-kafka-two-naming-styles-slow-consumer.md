# Two naming styles in one topic slow the consumer

Open. **Found by** an independent model test of the connectors. It is a regression against 0.3.0.

**How it showed.** With `userId` in a random half of the messages and `user_id` in the rest, `consume` took 16 to 23 times the CPU time.

**Cause.** [Each run of one style](bug-kafka-batch-decides-message-columns.md), of about two messages, had its own stream and record batch.

**Failed attempt** (4ea28cfa, undone). Parsing each style of a batch as one stream brought the ratio to 1.07, but reordered the rows.
The search for refused messages, which was written at the same time, pairs rows with messages by position. An independent model test
of both changes saw 899 of 900 valid events go to the dead-letter topic. One conflicting duplicate in 10,000 messages also brought the
whole slowdown back.

**Tests.** `kafka_two_naming_styles_slow_consumer` is expected to fail, and `kafka_dead_letters_wrong_messages` passes.
