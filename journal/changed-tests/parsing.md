# parsing: old test | new test | why (new tests are in crates/formats/tests/formats unless noted)
- input/test_column_names.py::test_two_files_of_one_load_do_not_merge_distinct_columns | names::a_column_fills_only_a_property_of_its_name_or_alias | same case, decided in formats
- input/test_column_names.py::test_first_json_row_does_not_rename_columns_of_other_rows | names::no_json_row_changes_the_names_of_another | same case, decided in formats
- input/test_column_names.py::test_failed_load_does_not_reserve_property_for_its_column | http parse_settings::an_alias_is_stored_only_with_its_batch_* | same case, decided in formats
- input/test_column_names.py::test_distinct_columns_are_not_merged | readings::distinct_columns_do_not_become_one_property | same case, decided in formats
- input/test_column_names.py::test_punctuated_column_does_not_join_plain_property | names::a_column_fills_only_a_property_of_its_name_or_alias | same case, decided in formats
- input/test_column_names.py::test_column_does_not_join_declared_property_of_another_name | names::a_column_fills_only_a_property_of_its_name_or_alias | same case, decided in formats
- input/test_column_names.py::test_column_does_not_join_another_property_of_export | names::an_alias_matches_below_any_header_and_in_a_dataset_that_an_export_creates | same case, decided in formats
- input/test_column_names.py::test_batch_does_not_merge_two_currencies | names::a_column_fills_only_a_property_of_its_name_or_alias | same case, decided in formats
- input/test_column_names.py::test_batch_adds_no_snake_case_copy_of_property | names::a_column_fills_only_a_property_of_its_name_or_alias | same case, decided in formats
- input/test_event_id_columns.py::test_stray_row_does_not_remove_event_ids | loads::each_load_has_its_values_or_its_error | NEW OUTCOME: creation refuses event_id beside eventId unless declared
- input/test_event_id_columns.py::test_s3_load_types_event_id_property_from_all_objects | loads::each_load_has_its_values_or_its_error | NEW OUTCOME: creation refuses event_id beside eventId unless declared
- input/test_event_id_columns.py::test_ndjson_export_keeps_event_id_property | loads::each_load_has_its_values_or_its_error, names::an_alias_matches_below_any_header_and_in_a_dataset_that_an_export_creates | NEW OUTCOME: creation refuses event_id beside eventId unless declared; WEAKER: an NDJSON export with such a property needs it declared
- input/test_event_id_columns.py::test_first_json_row_does_not_decide_event_id | names::no_json_row_changes_the_names_of_another | same case, decided in formats
- input/test_event_id_columns.py::test_renaming_event_id_merges_no_other_columns | loads::each_load_has_its_values_or_its_error | same case, decided in formats
- input/test_event_id_columns.py::test_renaming_event_id_keeps_other_columns_matching | names::an_alias_matches_below_any_header_and_in_a_dataset_that_an_export_creates | same case, decided in formats
- input/test_event_id_columns.py::test_event_id_property_is_inferred_from_all_files | loads::each_load_has_its_values_or_its_error | NEW OUTCOME: creation refuses event_id beside eventId unless declared
- input/test_load_parts.py::test_version_column_hides_no_contradicting_part | http parse_settings::only_the_finished_attempts_of_a_committed_load_store_settings | same case, decided in formats
- input/test_load_parts.py::test_unfinished_part_does_not_get_another_refused | commands parse_settings::the_parts_of_a_load_follow_its_sample_and_its_finished_parts | NEW OUTCOME: contradicts known issue 28; unfinished parts share no types, so the second finish is refused unless load-begin had a sample
- input/test_load_parts.py::test_parts_read_untyped_property_alike | commands parse_settings::the_parts_of_a_load_follow_its_sample_and_its_finished_parts, readings::words_that_stay_null_are_reported | WEAKER: without a sample file, NULL in a part that precedes the type is null with a warning (was refused)
- input/test_load_parts.py::test_part_with_only_text_does_not_change_dates_of_another | settings::a_stored_setting_decides_later_writes_in_every_pair_of_formats | NEW OUTCOME: the first part stores date_labels and later ones follow; parts need not equal one load
- input/test_load_parts.py::test_part_files_of_one_load_are_read_alike | readings::all_files_of_a_load_settle_a_value | same case, decided in formats
- input/test_load_parts.py::test_load_add_accepts_parts_that_agree | loads::each_load_has_its_values_or_its_error | same case, decided in formats
- input/test_load_parts.py::test_header_case_hides_no_contradicting_part | http parse_settings::only_the_finished_attempts_of_a_committed_load_store_settings | same case, decided in formats
- input/test_partition_directories.py::test_punctuated_column_does_not_hide_partition_value | loads::each_load_has_its_values_or_its_error | same case, decided in formats
- input/test_partition_directories.py::test_partition_value_is_not_refused_as_number | loads::each_load_has_its_values_or_its_error | same case, decided in formats
- input/test_partition_directories.py::test_partition_value_does_not_overwrite_nulls_of_column | readings::a_column_of_the_file_takes_precedence_even_where_it_is_null | same case, decided in formats
- input/test_partition_directories.py::test_local_partition_of_text_null_is_not_null | readings::the_partition_null_is_text_beside_the_marker_of_hive | same case, decided in formats
- input/test_separators.py::test_string_column_decides_no_separator | readings::another_column_never_turns_a_fraction_into_thousands | same case, decided in formats
- input/test_separators.py::test_list_in_string_column_does_not_get_decimal_points_refused | readings::a_string_column_neither_hides_nor_causes_a_conflict_between_files | same case, decided in formats
- input/test_separators.py::test_string_column_hides_no_contradicting_separator | readings::a_string_column_neither_hides_nor_causes_a_conflict_between_files | same case, decided in formats
- input/test_separators.py::test_stream_reads_thousands_separators_like_file | readings::a_stream_reads_no_fraction_beside_a_decimal_comma | same case, decided in formats
- input/test_separators.py::test_ip_address_in_skipped_row_decides_no_separator | loads::each_load_has_its_values_or_its_error | same case, decided in formats
- input/test_separators.py::test_one_file_does_not_override_decimal_separator_of_another | readings::files_that_prove_opposite_separators_are_refused | same case, decided in formats
- input/test_separators.py::test_one_file_does_not_override_date_order_of_another | readings::a_file_never_overrides_the_date_order_that_another_proves | same case, decided in formats
- input/test_separators.py::test_column_decides_its_separator_before_other_columns_do | loads::each_load_has_its_values_or_its_error | NEW OUTCOME: refused, one separator per dataset
- input/test_separators.py::test_points_of_one_column_are_read_alike | settings::a_stored_setting_decides_later_writes_in_every_pair_of_formats | same case, decided in formats
- input/test_separators.py::test_thousands_separators_are_read_alike_in_every_batch | settings::a_stored_setting_decides_later_writes_in_every_pair_of_formats | same case, decided in formats
- input/test_type_inference.py::test_untyped_column_of_only_na_is_kept_or_refused | readings::an_untyped_column_of_words_that_may_be_text_needs_a_type | same case, decided in formats
- input/test_type_inference.py::test_unknown_property_does_not_silently_drop_na | readings::a_stream_refuses_what_only_its_other_rows_could_settle | same case, decided in formats
- input/test_type_inference.py::test_type_of_property_does_not_depend_on_stream_chunks | readings::the_first_value_of_a_stream_types_a_property_for_all_chunks | same case, decided in formats
- input/test_type_inference.py::test_rejected_row_of_stream_decides_no_type | readings::a_rejected_row_changes_no_other_row_of_a_stream | same case, decided in formats
- input/test_type_inference.py::test_rejected_row_of_file_decides_no_type | loads::each_load_has_its_values_or_its_error | same case, decided in formats
- input/test_type_inference.py::test_inference_covers_both_spellings_of_column | names::a_column_fills_only_a_property_of_its_name_or_alias | NEW OUTCOME: a punctuated column needs an alias
- input/test_type_inference.py::test_empty_parent_column_is_accepted_beside_its_nested_column | readings::an_empty_column_may_be_the_parent_of_others | same case, decided in formats
- input/test_text_and_times.py::test_midnight_timestamps_have_one_spelling_in_file | readings::any_division_of_rows_gives_the_same_events_* | same case, decided in formats
- input/test_text_and_times.py::test_stream_does_not_guess_its_quoting | readings::a_stream_refuses_what_only_its_other_rows_could_settle | same case, decided in formats
- input/test_text_and_times.py::test_half_surrogate_pair_is_replaced_or_named | readings::an_unpaired_surrogate_is_reported_with_its_column | same case, decided in formats
- input/test_text_and_times.py::test_file_that_is_truncated_between_rows_is_refused | loads::each_load_has_its_values_or_its_error | now a documented rule
- input/test_text_and_times.py::test_csv_export_keeps_empty_string | round_trip::bodies_read_back_unchanged | same case, decided in formats
- input/test_labels.py::test_text_ids_are_not_merged_as_floats | loads::each_load_has_its_values_or_its_error | same case, decided in formats
- input/test_labels.py::test_stream_does_not_merge_text_ids_as_floats | readings::a_stream_merges_no_float_id_beside_text_ids | same case, decided in formats
- input/test_labels.py::test_spreadsheet_exponent_is_refused_as_integer | lost_digits::an_exponent_that_dropped_digits_is_refused | same outcome; the table key variant is not repeated
- input/test_labels.py::test_short_code_does_not_become_number | settings::a_stored_setting_decides_later_writes_in_every_pair_of_formats | same case, decided in formats
- input/test_labels.py::test_scientific_notation_is_accepted_in_free_text | loads::each_load_has_its_values_or_its_error | same case, decided in formats
- input/test_labels.py::test_quoted_text_ids_are_not_merged_as_floats | readings::a_quoted_float_id_beside_text_ids_* | same case, decided in formats
- input/test_labels.py::test_postcode_that_resembles_time_does_not_become_number | settings::a_stored_setting_decides_later_writes_in_every_pair_of_formats | same case, decided in formats
- input/test_labels.py::test_later_load_does_not_drop_leading_zero | settings::a_stored_setting_decides_later_writes_in_every_pair_of_formats | same case, decided in formats
- input/test_labels.py::test_stream_reads_labels_like_file | readings::a_stream_refuses_what_only_its_other_rows_could_settle | same case, decided in formats
- input/test_labels.py::test_header_case_does_not_split_labels_of_one_load | loads::each_load_has_its_values_or_its_error | same case, decided in formats
- input/test_labels.py::test_float32_that_has_lost_digits_is_refused_as_label_or_integer | lost_digits::a_narrow_float_past_its_exact_integers_is_only_a_decimal | same case, decided in formats
- input/test_table_files.py::test_csv_result_of_users_query_imports_as_audience | table_csv::escaped_ids_read_back_from_an_audience_and_a_flat_result | same case, decided in formats
- input/test_table_files.py::test_table_accepts_quoted_value_of_two_lines | table_csv::a_quoted_address_may_have_several_lines | same case, decided in formats
- input/test_table_files.py::test_unpaired_quote_drops_no_table_rows | table_csv::stray_quotes_do_not_join_the_rows_of_a_table | same case, decided in formats
- input/test_table_files.py::test_title_of_table_is_not_read_as_its_header | table_csv::a_title_that_equals_the_key_is_not_the_header | same case, decided in formats
- input/test_table_files.py::test_table_with_comma_in_column_name_reads_back_unchanged | table_csv::an_export_keeps_its_strings_whatever_its_column_names_are | same case, decided in formats
- input/test_table_files.py::test_csv_export_of_table_reads_back_unchanged | table_csv::the_csv_export_of_a_table_reads_back_unchanged | same case, decided in formats
- input/test_table_files.py::test_audience_reads_quoted_float_ids_like_load | table_csv::an_audience_has_the_ids_of_the_same_file_of_events | same case, decided in formats
- formats reload.rs (all), names::a_row_that_is_stored_with_* (4), a_former_event_id_* | settings::each_committed_row_has_the_values_that_the_final_settings_give_it_alone, and identity's overlap tests | second readings removed
- lost_digits::legacy_* (2) | none | emulation of old retries removed
- readings::parts_conflict_* (2), parts_without_a_conflict_*, a_part_with_float_ids_* | http parse_settings::only_the_finished_attempts_of_a_committed_load_store_settings, the property test above | per-load readings removed; WEAKER: ids 07 and 7.0 in different parts are no longer refused
- inputs::a_part_records_how_it_reads_the_partition_null | none | per-load readings removed; WEAKER: name=NULL and Hive's marker in different load-add parts are both null
- readings::a_joined_survey_*, every_spelling_of_a_column_name_*, separate_readers_* | settings::joined_surveys_*, separate_readers_* | new interface
- readings::files_that_prove_opposite_*, a_stream_reads_no_fraction_*, a_stream_fails_or_has_the_events_of_its_file | same | one separator per dataset: mixed ones are refused, and an earlier row of a stream decides it
- readings::a_million_with_points_affects_* | same, with 12.750.000 | an IP address no longer proves a comma
- readings::a_code_does_not_become_a_number | same | 0930 is now refused
- readings::distinct_columns_do_not_become_one_property, names::a_punctuated_column_does_not_hide_* | same; loads::each_load_has_its_values_or_its_error | both columns keep their spelling instead of a refusal
- names::each_json_row_is_restyled_*, a_column_that_fills_*, a_new_column_keeps_*, a_header_keeps_*, an_event_id_property_is_inferred_* | names::no_json_row_changes_the_names_of_another, names::a_column_fills_only_a_property_of_its_name_or_alias, names::a_header_names_*, loads::each_load_has_its_values_or_its_error | aliases
- csv::a_name_like_a_reserved_one_is_a_property_beside_it | ..._only_if_it_is_declared | NEW OUTCOME: creation refuses event_id beside eventId unless declared
- http events.rs: 7 source-column tests (deleted by services) | http parse_settings::an_alias_is_stored_only_with_its_batch_*, a_load_does_not_commit_after_a_batch_has_contradicted_it | aliases
- commands schemas::a_punctuated_column_fills_*, a_dry_run_compares_* | commands parse_settings::a_backup_and_an_export_keep_settings_and_aliases | the first asserted known issue 8
- commands tables::a_key_matches_..._whatever_type_they_get, two_spellings_of_a_date_* | same | a later load follows the stored date_labels
- commands files::files_of_other_writers_* | same | quoted beside unquoted 101.0 needs --float-labels; the export has --generated-ids
- commands files::words_for_null_* | ..._add_no_event_when_loaded_again_as_text | the same file now replaces its rows
- commands files::reloading_what_the_previous_release_loaded_adds_nothing | same | refusals name --append; a replacement corrects decimals. WEAKER: the HTTP batch is no longer refused (migrated rows never stop a feed), and that assertion is gone
- commands readings::rows_that_are_cut_at_random_* | same, with a declared key of all properties | values no longer identify events
- identity/test_distinct_events.py::test_corrected_rejected_row_can_be_loaded | ..._loads_unless_its_value_needs_another_type | known issue 9: a skipped row decides no type, so its correction can be refused
