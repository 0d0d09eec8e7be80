# The Kafka consumer skipped the reload check

**Found by** a model's review of [the reload check](bug-known-13-reload-sample-misses-old-rows.md). A message counted twice if the
dataset had its row under another reading.

**Cause.** The consumer sends converted values, whose other readings a node cannot know, and did not look them up itself.

**Fix.** It runs the check of `ingest`. A refused batch is halved down to the message, which is then invalid like any other.

**Cost.** That of the check.

**Test.** `a_message_that_is_stored_under_another_reading_is_invalid`.
