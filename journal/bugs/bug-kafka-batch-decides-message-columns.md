# The first Kafka message of a batch decided the naming rules of all

**Found by** an independent model test of input.

**How it showed.** Behind a message with `userId`, the undeclared `clicks %` of one with `user_id` filled `clicks`. As the first of a batch it was a dead letter.

**Cause.** The consumer parses a batch as one NDJSON stream, whose first row is its header.

**Fix.** `list_restyled_rows` classifies each message by its own keys, and each run of messages with the same rules is one stream. Runs keep the
order, which decides the type of an `unknown` property and the winner of two duplicates.

**Cost.** Each message is split twice. The consumer's CPU seconds for 100,000 messages of five fields, in three alternating runs of a development build on a busy machine:

| messages | before | after |
|---|---|---|
| all with `user_id` | 0.33 to 0.40 | 0.31 to 0.37 |
| `userId` and `user_id` in turn | 6.4 to 9.4 | 6.6 to 9.4 |

Such a mixed feed was already parsed in small groups, since a group that began with `user_id` failed and was halved.

**Tests.** `kafka_batch_decides_message_columns` and `each_json_row_is_restyled_by_its_own_keys`.
