# The first row of an NDJSON body or file decides whether names match in snake case

**Found by** the search for other cases of [the same fault in Kafka](bug-kafka-batch-decides-message-columns.md). It is open.

**How it shows.** Row A has `userId`; row B has `user_id` and `clicks %`. In the body A, B the percentage fills `clicks`. B alone is refused.

**Why no compatible fix exists.** B must have one reading in both bodies. Accepting it alone would let any undeclared `clicks %` fill `clicks`.
Refusing it after A would stop a feed of 0.3.0 whose bodies always begin with A, and whose B has `Cost ($)` for `cost`; only the meaning tells that from
`clicks %`. With `--add-columns`, a reload of such a file would move B's value to a new property, and so change its identity. A Kafka producer cannot
choose the first message of a batch, so no working feed depends on it there.

**Test.** `first_json_row_restyles_other_rows` is expected to fail.
