# An HTTP batch or Kafka message reads `1.250` as a fraction beside another's `12.750.000` (open)

**Found by** an independent model test of the readers. The dataset gets 1.25 and 12750000.

**Cause.** Each HTTP body and each message is an input of its own, and `1.250` without a contrary number
[is a fraction](bug-input-limits-without-a-fix.md).

**Failed attempt.** cd53e17a shared the evidence among a consumer's messages. One stray message then
[stopped the consumer, or diverted ordinary prices](bug-dead-letter-contradicts-valid-messages.md), so it was undone.

**Why no sound fix exists.** Nothing identifies the writer of a batch or message. The same two inputs come from one writer that means
1250, and from two writers, of which the second means 1.25. Reading 1250 is wrong for the second. A refusal lets one value block
another writer's feed, and cannot help if `1.250` arrives first.

**Tests.** `input/batch_reads_thousands_as_fraction.py` and `clients/kafka_reads_thousands_as_fraction.py` in `checks/regressions`
are expected to fail.
