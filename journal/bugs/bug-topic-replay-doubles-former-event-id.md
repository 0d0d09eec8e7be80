# A replayed topic doubled the messages whose `eventId` had been their id

**Found by** an independent model test of Kafka.

**How it showed.** Release 0.3.0 stored a message's `eventId` as its id. A replay doubled it if the first message of its batch had `event_id`.

**Cause.** The reload check skipped that reading if the header had `event_id`, and the header of NDJSON is only its first row.

**Fix.** In NDJSON, every row without an id has the reading. Formats with a fixed header are unchanged, since there the column never was the id.

**Tests.** `a_former_event_id_is_found_after_a_row_with_an_exact_one`, and `topic_replay_doubles_former_event_id`.
