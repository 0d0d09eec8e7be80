formats round_trip::bodies_read_back_unchanged | same | _generated_id is null in rows with an id, and NDJSON omits nulls; the events are still compared exactly
regressions/identity: all 14 xfail marks | same tests, as asserts | fixed; where a write is now refused they expect 409 or a message with --append, and still check the count
regressions/identity test_{two_spellings_count_once_during_leader_change,acknowledged_batch_that_is_not_visible_yet_counts_once,simultaneous_spellings_of_time_count_once} | same, with a declared key and an exact count | without a key, rows of different batches now each count
regressions/identity test_{strings_that_are_equal_as_numbers,load_that_differs_in_seventh,load_of_new_events}* | same, with --append | a tie with another file is refused by default
regressions/identity test_{json_file_with_similar_strings_loads,live_batch_of_midnights_counts_once,float_with_two_shortest_spellings}* | same, with --key on the property in question | the key makes the count depend on equal parsing, as before
regressions/identity test_batch_during_load_commit_counts_once | a dataset per round | a running feed is never refused
regressions/identity test_{open_load_with_null_word,reload_of_null_words_adds_nothing_after_feed}* | an unrelated row moved by over 48 hours | it triggered the feed/file refusal before the case under test
regressions/identity test_restored_dataset_does_not_duplicate_null_words | expects 200 and a count of 1, not 400 | the repeat now adds nothing
regressions/identity test_corrected_rejected_row_can_be_loaded | reloads with --replace-from | a changed file is refused
commands precision::* (2) | first declares --key revenue; second expects refusals of old rows and no-ops of new files | rounded ranges are gone
commands ingest::{rows_of_an_open_stream,a_file_of_many_batches}* | repeat through stdin; files after a feed are refused; a file is one load | ingest FILE without ids is a load
commands completeness (ids added), schemas::{a_part_is_read,new_columns}*, tables::put_table_and_load (--append); http loads::a_load_is_invisible*, events::a_body_is_read* (other event type) | same | their incidental id-less rows are now ambiguous
commands backup::backup_under_live_load* | one batch precedes the backup | it infers a parse setting, which raced with the backup
commands shell::run_failing | skips the warning line of restore | restore now warns before it acts
conformance recovery::a_retry_after_many_batches* | repeats a keyed and an unkeyed batch, each as first sent | WEAKER: it sent a keyed batch again without its key, which now counts twice (the key is part of the source)
checker: declares append; ambiguous_identity is retried only until an upgrade has declared it | | its random rows mix loads and batches
