# `consume` did not print the warning of a feed that overlaps a file

**Found by** an independent model test of earlier leads.

**How it showed.** A consumer with two threads repeated a file's purchases with other timestamps. It exited with 0 and an empty standard error, and 100 purchases became 200.

**Cause.** One worker's batch of another event type started the feed, which is never refused afterwards, and the consumer ignored the `identity_warning` of its replies.

**Fix.** `consume` prints the warning once. The rows cannot decide the rest: this is a running feed that reaches a file with other values, and a refusal for each event type would stop a feed at its first purchase.

**Cost.** None.

**Test.** `test_consumer_drops_identity_warning.py`.
