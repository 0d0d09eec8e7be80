# A reload doubled rows that the check did not sample

**Found by** an independent model test of leads. A cumulative file with 1,100 new rows before 2,900 that release 0.2.0
had misread gave 6,900 events.

**Cause.** Readers sampled rows 1, 4, 16 and so on of a batch, and the writer ran one timeline query for each of at most
eight.

**Fix.** Readers record every value that has another reading (`formats/src/respellings.rs`). The writer fetches the
stored events with the same user and timestamp from one replica of each partition (`cluster/src/event_lookup.rs`), and
compares whole identities (`formats/src/reload.rs`). It needs no record of which release wrote a dataset, so it runs on
every dataset.

Considered and not built: queries or filtered exports as the lookup. They cannot select a list of users, so their cost
follows the dataset and not the write. Adopting the stored spelling would avoid the refusal, but keep a misread value
without a word.

**Cost.** A write with such rows waits for one lookup, and fails with 503 while a partition of them has no readable
replica. A reload fetches those events. Later fixes added [unpublished commits](bug-reload-check-misses-acknowledged-batch.md)
and [Kafka consumers](bug-kafka-consumer-skips-reload-check.md).

In a development build on a busy machine, one run each, 3 million such rows took 2.6 s to load and 11.1 s to load again,
against 1.4 s and 3.7 s for rows without a second reading.

**Test.** `reload.rs` of `formats`, `key_selection.rs` of `storage`, and
`every_path_finds_one_old_row_and_a_replacement_corrects_it`.
