# One Kafka message with a decimal comma stopped the consumer

**Found by** an independent model test of cd53e17a. No release has the bug.

**Result.** After `"1.250"`, a message with `"3,5"` stopped `consume` on every start, even with a dead-letter topic, and even if the
message was invalid anyway. In the other order, every later price with three places became a dead letter.

**Cause.** The consumer treated a topic as one writer's stream, and shared one `StreamEvidence` among its batches.

**Fix.** That part of cd53e17a is undone: no message settles a number of another. Counting only valid messages would not have been
enough, since a valid `"3,5"` of a second producer has the same effects.

**Cost.** [`"1.250"` is a fraction beside `"12.750.000"`](bug-batch-reads-thousands-as-fraction.md) again.

**JSON numbers.** The test also expected the JSON number `0.75` to prove a decimal point. It proves none in a file or on standard
input either: JSON has that point in every locale, so it says nothing about the writer's strings.

**Tests.** `the_decimal_separator_of_a_message_invalidates_no_other`, and `dead_letter_contradicts_valid_messages.py` and
`json_number_proves_no_fraction.py` in `checks/regressions/clients`.
