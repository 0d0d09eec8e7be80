# The reload check fetched all events of a bot

**Found by** an independent model test of the clients. Beside millions of stored events of one user without ids, a load of new events got 413 or took 1.7 GB,
`consume` sent a valid message to the dead-letter topic, and a feed slowed with each batch. dad39a8 did not look up dates and directory values.

**Cause.** The lookup named only users and timestamps, so the writer fetched, decoded and compared every event that had them.

**Fix.** The lookup carries a `ReloadFilter`: for each key of a row, a hash of the values that no reading changes, with times by their instants. A replica returns
only the events that match, and few repeats of each. The writer's comparison is unchanged.

**Limits.** A replica still decodes all events of a key, a page at a time. With 100,000 on one key, a batch took 37 to 54 ms in three runs, against 20 to 25 ms
with none (development build, busy machine). A column with a second reading other than a time, in any row of the write, is left out of the hash, and a second
reading of `event_id` leaves out all properties. Events that differ only there still count towards the 256 MiB of a response, and `consume` still takes that 413
as the message's fault: the alternative would stop the partition for good.

**Tests.** `bot_refuses_later_load_of_its_hours`, `kafka_dead_letters_valid_event_of_bot`, `small_load_beside_bot_exceeds_memory`,
`shared_id_slows_feed_quadratically`; `a_filter_omits_the_other_events_of_a_key_and_most_repeats`.

**Open.** `kafka_large_lookup_dead_letters_valid_event` shows the remaining dead letter, and is expected to fail.
