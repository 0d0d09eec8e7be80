# Destinations of the 589 scripts (below checks/regressions)

- access/audience_query_not_audited -> access/test_tokens.py::test_audit_log_has_query_of_audience_save
- access/audit_log_omits_revoked_token_name -> access/test_tokens.py::test_audit_log_names_revoked_or_expired_token
- access/dataset_token_reads_every_location -> access/test_tokens.py::test_dataset_token_cannot_read_s3_location_of_another_dataset
- access/directory_replaced_before_upgrade_hides_member_from_purge -> upgrade/test_upgraded_clusters.py::test_purge_waits_for_member_that_was_displaced_before_upgrade
- access/dropped_files_stay_while_tables_change -> deletion/test_erasure.py::test_files_of_dropped_dataset_are_deleted_while_tables_change
- access/erase_file_skips_respelled_ids -> deletion/test_erasure.py::test_erase_users_file_erases_or_refuses_float_formatted_ids
- access/event_csv_export_has_formulas -> access/test_formula_escaping.py::test_csv_export_of_events_escapes_formulas
- access/expired_token_accepted_after_override -> access/test_tokens.py::test_expired_token_is_refused_after_override_quorum
- access/known_21_table_csv_has_formulas -> access/test_formula_escaping.py::test_csv_export_of_table_or_audience_escapes_formulas
- access/known_22_cut_off_node_serves_revoked_link -> access/test_report_links.py::test_isolated_node_refuses_revoked_link
- access/known_23_cut_off_node_accepts_revoked_token -> access/test_tokens.py::test_isolated_node_refuses_revoked_token
- access/known_24_restarted_node_accepts_revoked_admin -> access/test_tokens.py::test_restarted_node_refuses_revoked_admin_token
- access/known_27_open_replacement_blocks_purge -> deletion/test_erasure.py::test_open_replacement_does_not_block_purge_past_its_deadline
- access/link_error_lists_schema -> access/test_report_links.py::test_error_of_link_does_not_list_schema
- access/new_link_is_refused_on_other_node -> access/test_report_links.py::test_new_link_is_valid_on_every_node
- access/override_undoes_erasure -> deletion/test_erasure.py::test_override_quorum_keeps_erasure
- access/pin_outlives_range_erasure -> deletion/test_erasure.py::test_pin_expires_after_range_erasure
- access/purge_complete_before_dropped_table_is_gone -> deletion/test_purge_status.py::test_purge_waits_for_files_of_dropped_table
- access/purge_complete_before_replaced_table_is_gone -> deletion/test_purge_status.py::test_purge_waits_for_files_of_replaced_table
- access/purge_complete_with_staged_user -> deletion/test_purge_status.py::test_purge_waits_for_staged_slices_of_erased_user
- access/purge_ignores_buffered_download -> deletion/test_purge_status.py::test_purge_covers_running_http_1_0_download
- access/purge_ignores_load_of_earlier_release -> upgrade/test_upgraded_clusters.py::test_purge_waits_for_open_load_of_earlier_release
- access/purge_leaves_conflict_quote -> deletion/test_purge_status.py::test_purge_removes_conflict_examples_from_catalog
- access/purge_status_reverts_after_later_writes -> deletion/test_purge_status.py::test_purge_stays_complete_after_later_writes
- access/renewal_restores_released_pin -> operations/test_exports.py::test_released_pin_cannot_be_renewed
- access/repeated_erasure_stays_in_raft_log -> deletion/test_purge_status.py::test_repeated_erasure_leaves_no_user_id_in_raft_log
- access/restore_cannot_resume_with_other_token -> access/test_tokens.py::test_restore_resumes_with_another_write_token
- access/returning_directory_hides_member_from_purge -> deletion/test_purge_status.py::test_purge_waits_for_down_member_whose_address_was_taken
- access/slow_clock_stops_expiry -> deletion/test_erasure.py::test_one_slow_clock_does_not_stop_expiry
- access/wrong_clock_decides_token_expiry -> access/test_tokens.py::test_one_wrong_clock_does_not_decide_token_expiry
- access/wrong_link_lists_voters -> access/test_report_links.py::test_unknown_link_does_not_list_voters
- availability/abandon_data_continues_from_damaged_store -> faults/test_abandon_data.py::test_abandon_data_does_not_continue_from_damaged_store
- availability/abandon_data_refuses_expiry_after_one_day -> faults/test_abandoned_deletions.py::test_abandon_data_accepts_copy_that_lacks_only_expiry
- availability/aborted_load_fills_event_type_limit -> writes/test_schema_changes.py::test_event_types_of_aborted_load_do_not_count_against_limit
- availability/adding_nodes_stops_nearly_full_nodes -> faults/test_full_disk_moves.py::test_adding_nodes_keeps_nearly_full_nodes_in_service
- availability/attribution_of_bot_exceeds_ten_seconds -> speed/test_speed.py::test_attribution_of_bot_takes_under_ten_seconds
- availability/backlog_after_upgrade_fails_first_writes -> upgrade/test_first_writes.py::test_backlog_of_one_dataset_fails_no_write_of_another
- availability/backup_fails_beside_cut_off_node -> operations/test_backup.py::test_backup_succeeds_beside_isolated_node
- availability/backup_of_sparse_dataset_exhausts_memory -> resources/test_export_memory.py::test_backup_of_sparse_dataset_stays_within_memory_limit
- availability/batch_without_room_blocks_deletion -> faults/test_full_disks.py::test_batch_without_disk_space_does_not_block_deletion
- availability/bot_at_one_timestamp_exhausts_memory -> resources/test_write_memory.py::test_bot_at_one_timestamp_is_merged_within_memory_limit
- availability/bot_cannot_be_reloaded_or_restored -> resources/test_export_memory.py::test_bot_can_be_reloaded_and_restored
- availability/bot_with_unique_urls_exhausts_memory -> resources/test_write_memory.py::test_bot_with_unique_urls_is_merged_within_memory_limit
- availability/bulk_load_of_one_user_exceeds_memory -> resources/test_write_memory.py::test_identical_rows_of_one_user_load_within_memory_limit
- availability/cancelled_audience_save_leaves_open_load -> faults/test_node_removal.py::test_cancelled_audience_save_leaves_no_open_load
- availability/clock_in_1970_cuts_off_secured_node -> faults/test_clocks.py::test_node_with_its_clock_in_1970_rejoins_secured_cluster
- availability/cluster_check_confuses_displaced_member -> faults/test_address_changes.py::test_cluster_check_names_displaced_member
- availability/compact_ignores_failed_replica -> faults/test_damaged_files.py::test_dataset_compact_reports_replica_that_fails
- availability/computed_properties_exceed_query_budget -> resources/test_query_memory.py::test_computed_properties_stay_within_query_budget
- availability/concurrent_add_columns_refuses_batch -> writes/test_schema_changes.py::test_concurrent_batches_add_one_column_with_compatible_types
- availability/concurrent_loads_commit_once_per_second -> speed/test_speed.py::test_concurrent_loads_commit_within_15_seconds
- availability/concurrent_reload_checks_exceed_memory_limit -> resources/test_writes_beside_bots.py::test_concurrent_batches_beside_million_ties_stay_within_memory_limit
- availability/cut_off_node_returns_expired_snapshot -> faults/test_network_partitions.py::test_isolated_node_returns_snapshot_that_other_nodes_can_read
- availability/damaged_segment_cannot_be_abandoned -> faults/test_abandon_data.py::test_abandon_data_gives_up_damaged_log_segment
- availability/decoded_batches_exceed_memory_limit -> resources/test_write_memory.py::test_decoded_batches_stay_within_memory_limit
- availability/displaced_member_blocks_abandon_data -> faults/test_abandon_data.py::test_abandon_data_ignores_displaced_member_without_data
- availability/displaced_member_fails_load_commit -> faults/test_address_changes.py::test_commit_is_retryable_while_displaced_member_has_its_slices
- availability/displaced_member_shrinks_cluster -> faults/test_address_changes.py::test_displaced_member_counts_as_missing_replica
- availability/eight_long_scans_block_lookups -> resources/test_admission.py::test_eight_long_scans_do_not_block_lookup
- availability/empty_csv_field_exceeds_memory_limit -> resources/test_writes_beside_bots.py::test_batches_with_empty_csv_field_stay_within_memory_limit
- availability/erasure_with_audiences_exceeds_memory -> resources/test_write_memory.py::test_erasure_with_many_audiences_stays_within_memory_limit
- availability/erasures_with_audiences_stall_visibility -> resources/test_admission.py::test_erasures_with_many_audiences_do_not_stall_visibility
- availability/export_of_long_strings_panics -> resources/test_export_memory.py::test_export_of_over_2_gib_of_text_ends_no_node
- availability/failed_sync_ends_restarting_node -> faults/test_damaged_files.py::test_node_survives_failed_sync_during_its_restart
- availability/first_burst_refuses_every_batch -> resources/test_admission.py::test_first_burst_refuses_only_excess_batches
- availability/former_voter_contradicts_restart_record -> faults/test_restarts.py::test_former_voter_does_not_invalidate_restart_record
- availability/full_group_blocks_deletion -> faults/test_full_disks.py::test_nearly_full_replica_group_applies_deletion
- availability/full_group_stalls_despite_new_nodes -> faults/test_full_disk_moves.py::test_new_nodes_take_partitions_from_full_group
- availability/full_voter_blocks_restart -> faults/test_full_disks.py::test_cluster_restarts_beside_voter_with_full_disk
- availability/full_voter_blocks_upgrade -> upgrade/test_upgraded_clusters.py::test_upgrade_completes_beside_voter_with_full_disk
- availability/hung_close_holds_log_floor -> faults/test_hung_disks.py::test_hung_close_does_not_hold_log_floor
- availability/hung_disk_delays_load -> faults/test_hung_disks.py::test_load_is_visible_within_two_minutes_beside_hung_disk
- availability/hung_disk_fills_other_disks -> faults/test_hung_disks.py::test_commits_continue_while_every_sync_of_follower_hangs
- availability/hung_read_fills_other_disks -> faults/test_hung_disks.py::test_commits_continue_while_reads_of_follower_hang
- availability/hung_write_fills_other_disks -> faults/test_hung_disks.py::test_commits_continue_while_writes_of_follower_hang
- availability/idle_lookup_tables_fail_query -> resources/test_query_memory.py::test_idle_lookup_tables_are_evicted_for_query
- availability/large_http_1_0_download_is_refused -> resources/test_downloads.py::test_large_http_1_0_download_completes
- availability/large_lookup_holds_permit_until_snapshot -> speed/test_speed.py::test_batches_of_shared_id_commit_beside_fast_feed
- availability/large_scan_state_is_refused -> resources/test_query_memory.py::test_queries_with_state_for_each_event_of_bot_are_answered
- availability/live_event_makes_load_of_bot_quadratic -> speed/test_speed.py::test_live_event_does_not_slow_load_of_bot
- availability/live_event_slows_commit_of_large_bot -> benchmarks (pending)
- availability/load_commit_times_out_during_range_scan -> upgrade/test_first_writes.py::test_load_commits_during_slow_migration
- availability/loads_fail_while_growing_from_one_node -> faults/test_repair.py::test_loads_commit_while_cluster_grows_from_one_node
- availability/lookup_table_waits_for_paused_node -> faults/test_stale_nodes.py::test_query_with_lookup_table_does_not_wait_for_paused_node
- availability/many_event_types_exhaust_memory -> resources/test_write_memory.py::test_many_event_types_are_refused_or_stay_within_memory_limit
- availability/many_unreachable_new_nodes_stop_queries -> faults/test_unreachable_nodes.py::test_queries_continue_if_many_unreachable_nodes_join
- availability/markov_on_bot_exceeds_query_budget -> resources/test_query_memory.py::test_markov_attribution_of_bot_stays_within_query_budget
- availability/missing_checkpoint_is_never_repaired -> faults/test_damaged_files.py::test_voter_without_its_checkpoint_rejoins
- availability/move_to_nearly_full_group_stops_queries -> faults/test_full_disk_moves.py::test_move_waits_for_disk_space_on_its_target
- availability/nearly_full_disks_stop_queries_after_restart -> faults/test_full_disks.py::test_nearly_full_nodes_answer_queries_after_restart
- availability/new_columns_of_feed_starve_load -> writes/test_schema_changes.py::test_load_commits_while_feed_adds_columns
- availability/new_nodes_take_full_group_out_of_service -> faults/test_full_disk_moves.py::test_adding_nodes_keeps_full_group_in_service
- availability/node_without_outbound_connections_stays_up -> faults/test_network_partitions.py::test_node_without_outbound_connections_does_not_hold_log_floor
- availability/one_full_replica_beside_dead_one_stops_feed -> faults/test_full_disks.py::test_feed_continues_beside_one_full_and_one_dead_replica
- availability/one_hung_sync_fills_other_disks -> faults/test_hung_disks.py::test_commits_continue_while_one_sync_of_follower_hangs
- availability/one_way_cut_of_follower_stalls_visibility -> faults/test_network_partitions.py::test_batches_become_visible_beside_one_way_partition_of_follower
- availability/open_replacement_multiplies_disk_use -> deletion/test_replacement.py::test_open_replacement_does_not_multiply_disk_use
- availability/overload_freezes_visibility -> resources/test_admission.py::test_visibility_recovers_after_overload
- availability/overloading_feed_delays_queries -> speed/test_speed.py::test_queries_are_answered_beside_overloading_feed
- availability/parallel_backup_exhausts_memory -> resources/test_export_memory.py::test_parallel_backup_stays_within_memory_limit
- availability/parquet_page_expands_past_declared_size -> resources/test_write_memory.py::test_parquet_page_that_expands_past_its_declared_size_is_refused
- availability/paused_node_denies_recreated_dataset -> faults/test_stale_nodes.py::test_paused_node_finds_recreated_dataset
- availability/paused_node_refuses_filtered_export -> faults/test_stale_nodes.py::test_paused_node_exports_by_property_that_is_new_to_it
- availability/queued_loads_stall_feed -> speed/test_speed.py::test_concurrent_loads_do_not_stall_feed
- availability/recreated_dataset_not_found -> faults/test_stale_nodes.py::test_recreated_dataset_is_found_on_every_node
- availability/refused_store_is_copied_again -> faults/test_abandon_data.py::test_abandon_data_succeeds_once_refused_stores_are_removed
- availability/reload_check_is_quadratic_for_float_event_ids -> speed/test_speed.py::test_load_of_ties_with_float_event_ids_takes_linear_time
- availability/reload_check_is_quadratic_for_null_event_ids -> speed/test_speed.py::test_load_of_ties_with_null_event_ids_takes_linear_time
- availability/reload_check_is_quadratic_for_tied_events -> speed/test_speed.py::test_batch_of_ties_with_time_property_takes_linear_time
- availability/reload_lookup_waits_for_paused_node -> identity/test_concurrent_writes.py::test_batch_with_date_does_not_wait_for_paused_node
- availability/removal_names_unrelated_load -> faults/test_node_removal.py::test_blocked_removal_names_no_unrelated_load
- availability/removal_waits_for_down_zone -> faults/test_node_removal.py::test_removal_beside_down_zone_returns_or_names_nodes
- availability/removal_waits_for_flush_interval -> faults/test_node_removal.py::test_removal_does_not_wait_for_flush_interval
- availability/removal_waits_with_two_other_live_nodes -> faults/test_node_removal.py::test_removal_beside_dead_node_keeps_three_voters
- availability/remove_node_hangs_on_refused_load -> faults/test_node_removal.py::test_removal_names_load_whose_commit_was_refused
- availability/removed_directory_rejoins -> faults/test_address_changes.py::test_directory_of_removed_node_cannot_rejoin
- availability/removed_node_refuses_batch_with_new_column -> faults/test_node_removal.py::test_removed_node_forwards_batch_with_new_column
- availability/repair_doubles_one_node -> faults/test_repair.py::test_repair_spreads_partitions_of_lost_node
- availability/repair_waits_for_node_without_room -> faults/test_full_disk_moves.py::test_repair_chooses_another_target_if_one_lacks_disk_space
- availability/repair_waits_for_unreachable_nodes_during_removal -> faults/test_unreachable_nodes.py::test_repair_during_removal_skips_unreachable_nodes
- availability/restart_of_full_replica_blocks_deletion -> faults/test_full_disks.py::test_restart_of_full_replica_does_not_block_deletion
- availability/restarted_cluster_forgets_full_replica -> faults/test_full_disks.py::test_restarted_cluster_remembers_full_replica
- availability/restarted_node_forgets_full_replica -> faults/test_full_disks.py::test_restarted_node_remembers_full_replica
- availability/restarted_node_refuses_batches_for_former_shortage -> faults/test_full_disks.py::test_restarted_node_accepts_batches_once_space_was_freed
- availability/restarts_of_full_node_hold_log_floor -> faults/test_full_disks.py::test_restarts_of_full_node_do_not_hold_log_floor
- availability/restore_exceeds_memory_limit -> resources/test_export_memory.py::test_restore_of_bot_stays_within_memory_limit
- availability/returning_replica_stalls_beside_dead_node -> faults/test_repair.py::test_returning_replica_catches_up_beside_dead_node
- availability/rolling_restart_fails_queries -> faults/test_restarts.py::test_rolling_restart_fails_no_query
- availability/rolling_upgrade_within_wire_version_3 -> upgrade/test_upgraded_clusters.py::test_nodes_of_two_releases_cooperate_or_refuse_each_other_by_version
- availability/rounded_range_scan_stalls_writes -> upgrade/test_first_writes.py::test_migration_does_not_stall_writes
- availability/scan_of_many_event_types_exceeds_budget -> resources/test_query_memory.py::test_scan_of_many_event_types_stays_within_query_budget
- availability/shared_id_slows_feed_quadratically -> speed/test_speed.py::test_shared_id_does_not_slow_feed
- availability/sixteen_long_queries_refuse_lookup -> resources/test_admission.py::test_sixteen_long_queries_do_not_refuse_lookup
- availability/slice_count_crashes_every_node -> resources/test_write_memory.py::test_wrong_slice_count_ends_no_node
- availability/slice_with_three_decimals_exceeds_memory -> resources/test_write_memory.py::test_slice_with_three_decimal_places_stays_within_memory_limit
- availability/slice_with_three_decimals_is_refused -> resources/test_write_memory.py::test_large_slice_with_three_decimal_places_is_accepted
- availability/slow_clock_beside_dead_voter_stops_watermark -> faults/test_clocks.py::test_watermark_advances_beside_slow_clock_and_dead_voter
- availability/slow_http_1_0_download_is_cut -> resources/test_downloads.py::test_slow_http_1_0_download_completes
- availability/slow_query_returns_expired_snapshot -> queries/test_snapshots.py::test_slow_query_returns_readable_snapshot
- availability/small_batches_fill_nearly_full_group -> faults/test_full_disks.py::test_small_batches_do_not_take_nearly_full_group_out_of_service
- availability/small_deletion_frees_no_space -> faults/test_full_disks.py::test_small_deletion_frees_space_on_nearly_full_disk
- availability/small_load_beside_bot_exceeds_memory -> resources/test_writes_beside_bots.py::test_small_load_beside_bot_has_bounded_memory
- availability/small_lookup_table_exceeds_query_budget -> resources/test_query_memory.py::test_small_lookup_table_fits_query_budget
- availability/stale_stores_keep_full_node_down -> faults/test_full_disks.py::test_full_node_returns_after_its_events_are_deleted
- availability/stale_voter_address_stops_writes -> faults/test_address_changes.py::test_every_node_reaches_leader_at_its_new_address
- availability/stalled_download_holds_query_memory -> resources/test_downloads.py::test_stalled_download_releases_its_query_memory
- availability/stalled_http_1_0_download_blocks_others -> resources/test_downloads.py::test_stalled_http_1_0_download_does_not_block_others
- availability/status_counts_replaying_replicas -> faults/test_restarts.py::test_replaying_replicas_count_as_under_replicated
- availability/status_ignores_replicas_in_one_zone -> faults/test_repair.py::test_two_replicas_in_one_zone_count_as_under_replicated
- availability/steady_download_is_aborted_as_stalled -> resources/test_downloads.py::test_steady_download_is_not_aborted_as_stalled
- availability/stored_event_types_exhaust_memory -> upgrade/test_upgraded_clusters.py::test_many_stored_event_types_open_within_memory_limit
- availability/suddenly_full_group_blocks_deletion -> faults/test_full_disks.py::test_suddenly_full_replica_group_applies_deletion
- availability/timed_out_scan_keeps_running -> resources/test_admission.py::test_scan_stops_at_its_timeout
- availability/unreachable_leader_stops_writes -> faults/test_network_partitions.py::test_writes_continue_if_leader_is_unreachable
- availability/unreachable_new_nodes_stop_queries -> faults/test_unreachable_nodes.py::test_queries_continue_if_unreachable_nodes_join
- availability/unreachable_replacement_drops_voters -> faults/test_unreachable_nodes.py::test_unreachable_replacement_does_not_reduce_voter_count
- availability/unreadable_file_is_never_repaired -> faults/test_damaged_files.py::test_unreadable_file_is_rebuilt
- availability/voter_restart_after_earlier_outage -> faults/test_restarts.py::test_commits_continue_if_voter_restarts_beside_dead_one
- availability/waiting_copy_stops_running_voter -> faults/test_voter_copies.py::test_waiting_copy_does_not_stop_running_voter
- availability/waiting_slices_refuse_live_batches -> upgrade/test_first_writes.py::test_waiting_slices_do_not_get_live_batches_refused
- clients/adjacent_microsecond_event_is_dead_letter -> kafka/test_dead_letters.py::test_events_one_microsecond_apart_are_both_stored
- clients/audience_import_replaces_table -> queries/test_user_selection.py::test_audience_import_does_not_replace_table
- clients/backup_accepts_directory_with_subdirectories -> operations/test_backup.py::test_backup_refuses_directory_with_subdirectories
- clients/dataset_token_never_sees_visibility -> access/test_tokens.py::test_write_with_dataset_token_returns_once_it_is_visible
- clients/datetime_condition_misses_events -> python_client/test_values.py::test_datetime_condition_matches_loaded_value
- clients/dead_letter_contradicts_valid_messages -> kafka/test_dead_letters.py::test_dead_letter_does_not_affect_valid_messages
- clients/decimal32_column_becomes_string -> python_client/test_frame_columns.py::test_whole_decimal32_column_becomes_integer
- clients/dry_run_counts_stale_snapshot -> deletion/test_replacement.py::test_dry_run_of_replacement_does_not_count_stale_snapshot
- clients/erase_events_nan_bound_deletes_all -> python_client/test_values.py::test_erase_events_refuses_nan_bound
- clients/erase_users_data_frame_erases_nobody -> python_client/test_values.py::test_erase_users_with_one_column_frame_erases_or_raises
- clients/erase_users_frame_erases_other_users -> python_client/test_values.py::test_erase_users_refuses_frame_with_range_index_of_ids
- clients/exhausted_stream_empties_replaced_range -> python_client/test_frame_loads.py::test_exhausted_stream_does_not_empty_replaced_range
- clients/failed_export_looks_complete_over_http_1_0 -> resources/test_downloads.py::test_failed_http_1_0_export_does_not_look_complete
- clients/feed_is_refused_its_own_property -> upgrade/test_reloaded_files.py::test_feed_keeps_its_property_beside_punctuated_file
- clients/filtered_export_overwrites_earlier_export -> operations/test_exports.py::test_filtered_export_does_not_overwrite_another_export
- clients/float32_condition_matches_nothing -> python_client/test_values.py::test_float32_condition_matches_loaded_value
- clients/frame_without_columns_empties_table -> python_client/test_frame_loads.py::test_frame_without_columns_is_refused
- clients/ingest_of_endless_stream_grows -> resources/test_write_memory.py::test_ingest_of_endless_stream_has_constant_memory
- clients/interrupted_python_load_leaves_dataset -> python_client/test_frame_loads.py::test_interrupted_load_removes_its_new_dataset
- clients/json_number_proves_no_fraction -> kafka/test_dead_letters.py::test_stray_decimal_comma_does_not_stop_consumer
- clients/kafka_aborted_tail_hides_truncated_partition -> kafka/test_topic_changes.py::test_truncation_behind_aborted_transaction_is_detected
- clients/kafka_batch_decides_message_columns -> kafka/test_message_fields.py::test_columns_of_message_do_not_depend_on_its_batch
- clients/kafka_batch_decides_source_column -> kafka/test_message_fields.py::test_first_message_decides_column_of_property
- clients/kafka_compaction_hides_truncated_partition -> kafka/test_topic_changes.py::test_truncation_of_compacted_partition_is_detected
- clients/kafka_compaction_is_no_recreation -> kafka/test_topic_changes.py::test_compaction_is_not_taken_for_recreated_topic
- clients/kafka_consumer_leaks_memory -> kafka/test_consumer_faults.py::test_consumer_has_constant_memory
- clients/kafka_consumer_misses_recreated_dataset -> kafka/test_consumer_faults.py::test_consumer_refills_recreated_dataset_or_fails
- clients/kafka_cut_off_node_dead_letters_valid_events -> kafka/test_consumer_faults.py::test_isolated_node_causes_no_dead_letters
- clients/kafka_damaged_batch_is_unnoticed -> kafka/test_consumer_faults.py::test_damaged_record_batch_is_detected
- clients/kafka_dead_letter_batch_too_large -> kafka/test_dead_letters.py::test_dead_letters_fit_small_max_message_bytes
- clients/kafka_dead_letters_valid_event_of_bot -> kafka/test_dead_letters.py::test_new_message_of_bot_is_stored
- clients/kafka_dead_letters_wrong_messages -> kafka/test_dead_letters.py::test_only_refused_messages_of_two_naming_styles_become_dead_letters
- clients/kafka_large_lookup_dead_letters_valid_event -> kafka/test_dead_letters.py::test_new_message_beside_many_similar_events_is_stored
- clients/kafka_loses_column_without_sdk_prefix -> kafka/test_message_fields.py::test_feed_fills_property_with_and_without_its_sdk_prefix
- clients/kafka_marker_hides_recreated_topic -> kafka/test_topic_changes.py::test_recreated_topic_with_transaction_markers_is_detected
- clients/kafka_marker_hides_truncated_partition -> kafka/test_topic_changes.py::test_truncation_behind_transaction_marker_is_detected
- clients/kafka_merges_columns_of_new_dataset -> kafka/test_message_fields.py::test_feed_does_not_merge_two_currencies_in_new_dataset
- clients/kafka_order_decides_punctuated_column -> kafka/test_message_fields.py::test_message_order_does_not_decide_punctuated_column
- clients/kafka_overlap_with_load_stalls_consumer -> kafka/test_dead_letters.py::test_overlap_with_load_does_not_stall_consumer
- clients/kafka_paused_consumer_reports_false_loss -> kafka/test_consumer_faults.py::test_paused_consumer_resumes_at_stored_offsets
- clients/kafka_reads_thousands_as_fraction -> kafka/test_message_fields.py::test_thousands_separators_are_read_alike_in_every_message
- clients/kafka_refusal_with_optional_fields_is_slow -> speed/test_speed.py::test_refused_messages_with_optional_fields_do_not_slow_consumer
- clients/kafka_refused_column_stalls_consumer -> kafka/test_dead_letters.py::test_refused_column_does_not_stall_consumer
- clients/kafka_standby_hides_added_partition -> kafka/test_topic_changes.py::test_added_partition_is_found_beside_standby_consumer
- clients/kafka_two_naming_styles_slow_consumer -> speed/test_speed.py::test_two_naming_styles_do_not_slow_consumer
- clients/kafka_unreachable_coordinator_stops_consumer -> kafka/test_consumer_faults.py::test_consumer_needs_no_group_coordinator
- clients/kafka_unread_partition_loss_is_silent -> kafka/test_topic_changes.py::test_loss_of_messages_in_unread_partition_is_reported
- clients/kafka_until_end_ignores_removed_partition -> kafka/test_topic_changes.py::test_until_end_fails_if_its_partition_is_removed
- clients/kafka_until_end_succeeds_on_sigterm -> kafka/test_consumer_faults.py::test_until_end_fails_on_sigterm
- clients/kafka_untyped_property_blocks_topic -> kafka/test_dead_letters.py::test_two_types_for_untyped_property_do_not_stop_consumer
- clients/kafka_wide_batch_exceeds_body_limit -> kafka/test_consumer_faults.py::test_batch_of_wide_messages_stays_within_body_limit
- clients/kafka_worker_returns_to_dead_node -> kafka/test_consumer_faults.py::test_worker_does_not_return_to_unresponsive_node
- clients/killed_export_leaves_loadable_file -> operations/test_exports.py::test_killed_export_leaves_no_loadable_file
- clients/later_sdk_key_becomes_first_column -> kafka/test_message_fields.py::test_later_sdk_key_does_not_get_nightly_file_refused
- clients/load_through_cut_off_node_drops_partition_values -> faults/test_stale_nodes.py::test_load_through_isolated_node_keeps_its_partition_values
- clients/lost_reply_fails_finished_deletion -> writes/test_idempotency_keys.py::test_deletion_succeeds_after_lost_reply
- clients/ndjson_omits_null_columns -> operations/test_exports.py::test_ndjson_output_keeps_null_columns
- clients/pandas_index_changes_event_identity -> python_client/test_frame_columns.py::test_pandas_index_does_not_change_event_identity
- clients/pandas_period_becomes_ordinal -> python_client/test_frame_columns.py::test_pandas_period_is_not_stored_as_its_ordinal
- clients/producer_closes_before_threads_of_child_end -> python_client/test_producer.py::test_producer_stays_open_for_threads_of_child_process
- clients/producer_exit_replaces_delivery_error -> python_client/test_producer.py::test_delivery_error_has_events_of_every_failed_batch
- clients/producer_flush_hides_failed_batch -> python_client/test_producer.py::test_flush_raises_in_every_thread_whose_batch_failed
- clients/producer_in_forked_child_loses_events -> python_client/test_producer.py::test_producer_in_forked_child_delivers_its_events
- clients/producer_in_forkserver_child_loses_events -> python_client/test_producer.py::test_producer_in_forkserver_child_delivers_its_events
- clients/producer_is_refused_after_python_load -> python_client/test_producer.py::test_producer_can_send_rows_of_python_load
- clients/producer_misspells_duration_properties -> python_client/test_producer.py::test_producer_spells_durations_like_load
- clients/producer_misspells_timestamp_properties -> python_client/test_producer.py::test_producer_spells_timestamps_like_load
- clients/producer_nan_event_id_loses_events -> python_client/test_producer.py::test_equal_events_with_nan_event_id_each_count
- clients/producer_rejects_data_frame_row -> python_client/test_producer.py::test_producer_accepts_row_of_data_frame
- clients/producer_rejects_folded_event_id -> python_client/test_producer.py::test_producer_accepts_camel_case_event_id
- clients/producer_takes_property_as_event_id -> python_client/test_producer.py::test_producer_does_not_take_declared_property_as_event_id
- clients/producer_with_infinite_linger_hangs -> python_client/test_producer.py::test_infinite_linger_does_not_block_flush
- clients/python_add_columns_doubles_punctuated_column -> python_client/test_frame_columns.py::test_add_columns_does_not_duplicate_punctuated_column
- clients/python_add_columns_duplicates_property -> python_client/test_frame_columns.py::test_add_columns_does_not_duplicate_matching_property
- clients/python_cut_headers_are_not_retried -> python_client/test_transport.py::test_response_with_truncated_headers_is_retried
- clients/python_fork_swaps_answers -> python_client/test_transport.py::test_forked_processes_get_their_own_answers
- clients/python_load_adopts_other_load -> python_client/test_frame_loads.py::test_load_refuses_key_of_another_load
- clients/python_load_fails_during_range_scan -> upgrade/test_first_writes.py::test_python_load_commits_during_slow_migration
- clients/python_load_keeps_spreadsheet_names -> python_client/test_frame_columns.py::test_load_names_properties_like_command_line
- clients/python_load_key_refuses_equal_frame -> python_client/test_frame_loads.py::test_keyed_load_accepts_equal_frame
- clients/python_load_key_refuses_frame_after_upgrade -> upgrade/test_repeated_writes.py::test_keyed_python_load_can_be_repeated
- clients/python_load_merges_columns_by_punctuation -> python_client/test_frame_columns.py::test_load_does_not_merge_columns_that_differ_in_punctuation
- clients/python_load_of_export_drops_event_order -> python_client/test_frame_loads.py::test_load_of_export_keeps_event_order
- clients/python_load_of_export_drops_ids_and_types -> python_client/test_frame_loads.py::test_load_of_export_keeps_ids_and_types
- clients/python_load_of_export_loses_rounded_ranges -> upgrade/test_rounded_decimals.py::test_reload_adds_nothing_after_move_through_python
- clients/python_load_refuses_names_with_vowel_signs -> python_client/test_frame_columns.py::test_load_accepts_names_with_vowel_signs
- clients/python_load_refuses_similar_columns -> python_client/test_frame_columns.py::test_load_accepts_names_that_differ_by_leading_underscore
- clients/python_load_repeats_large_dictionary -> python_client/test_large_frames.py::test_load_does_not_repeat_large_dictionary
- clients/python_load_repeats_text_of_struct -> python_client/test_large_frames.py::test_load_does_not_repeat_text_of_struct
- clients/python_slice_exceeds_decoded_budget -> python_client/test_large_frames.py::test_narrow_frame_fits_budget_for_decoded_bodies
- clients/python_slice_exceeds_second_reading_budget -> python_client/test_large_frames.py::test_frame_without_ids_loads_under_small_memory_limit
- clients/python_slice_ignores_rows_of_other_slices -> python_client/test_large_frames.py::test_rows_of_another_slice_settle_ambiguous_date
- clients/python_slice_times_out_during_range_scan -> upgrade/test_first_writes.py::test_python_slice_does_not_time_out_during_slow_migration
- clients/python_slices_read_numbers_differently -> python_client/test_large_frames.py::test_every_slice_reads_numbers_alike
- clients/python_stays_on_overloaded_node -> python_client/test_transport.py::test_429_fails_over_to_next_node
- clients/python_upload_times_out_after_three_seconds -> python_client/test_transport.py::test_slow_upload_does_not_time_out
- clients/python_upload_waits_for_paused_node -> python_client/test_transport.py::test_upload_fails_over_from_paused_node
- clients/query_table_fails_on_old_snapshot -> queries/test_snapshots.py::test_query_prints_old_snapshot_whose_table_was_dropped
- clients/recreated_topic_without_id_is_unnoticed -> kafka/test_topic_changes.py::test_recreated_topic_without_topic_id_is_detected
- clients/repeated_export_keeps_interrupted_parts -> operations/test_exports.py::test_repeated_export_does_not_mix_with_interrupted_parts
- clients/reused_polars_stream_empties_replaced_range -> python_client/test_frame_loads.py::test_reused_polars_stream_does_not_empty_replaced_range
- clients/s3_backup_upload_is_not_retried -> operations/test_s3.py::test_backup_retries_unanswered_upload
- clients/s3_listing_error_loads_some_objects -> operations/test_s3.py::test_load_commits_nothing_after_listing_error
- clients/s3_load_adopts_other_load -> operations/test_s3.py::test_s3_load_refuses_key_of_another_load
- clients/s3_load_fills_node_disks -> operations/test_s3.py::test_s3_load_does_not_fill_disks
- clients/s3_load_infers_decimal_for_integers -> input/test_separators.py::test_s3_load_infers_integer_for_numbers_with_thousands_separators
- clients/s3_load_makes_numbers_strings -> input/test_type_inference.py::test_s3_load_infers_numbers_beside_quoted_null_words
- clients/s3_load_refuses_dataset_token -> access/test_tokens.py::test_s3_load_accepts_dataset_token
- clients/s3_partition_text_null_merged -> input/test_partition_directories.py::test_s3_partition_of_text_null_is_not_null
- clients/sample_to_pandas_raises_key_error -> python_client/test_values.py::test_sample_converts_to_pandas_or_raises_value_error
- clients/sorted_arrow_table_swaps_users -> python_client/test_frame_columns.py::test_sorted_arrow_table_keeps_its_users
- clients/topic_replay_doubles_former_event_id -> upgrade/test_reloaded_files.py::test_topic_replay_does_not_duplicate_former_event_ids
- clients/unsigned_ids_are_refused -> queries/test_numbers.py::test_unsigned_64_bit_ids_can_be_erased_and_looked_up
- clients/whole_variance_breaks_data_frame -> python_client/test_values.py::test_large_whole_variance_converts_to_frame
- clients/zero_time_breaks_data_frame -> python_client/test_values.py::test_year_one_converts_to_frame
- cluster/abandon_data_deletes_older_replica -> faults/test_abandon_data.py::test_abandon_data_keeps_events_of_older_replica
- cluster/abandon_data_gives_up_intact_table -> faults/test_abandon_data.py::test_abandon_data_keeps_table_that_old_copy_has
- cluster/abandon_data_undoes_committed_replacement -> faults/test_abandoned_deletions.py::test_abandon_data_does_not_undo_committed_replacement
- cluster/abandon_data_undoes_deletion_before -> faults/test_abandoned_deletions.py::test_abandon_data_does_not_undo_deletion_by_time
- cluster/abandon_data_undoes_expiry -> faults/test_abandoned_deletions.py::test_abandon_data_does_not_undo_expiry
- cluster/abandon_data_widens_committed_replacement -> faults/test_abandoned_deletions.py::test_abandon_data_does_not_widen_committed_replacement
- cluster/abandon_data_widens_open_replacement -> faults/test_abandoned_deletions.py::test_abandon_data_does_not_widen_open_replacement
- cluster/aborted_load_leaves_inferred_type -> writes/test_schema_changes.py::test_aborted_load_leaves_no_inferred_type
- cluster/address_swap_cancels_node_removal -> faults/test_address_changes.py::test_address_swap_does_not_cancel_removal
- cluster/backup_during_range_scan_merges_events -> upgrade/test_first_writes.py::test_backup_during_migration_merges_no_events
- cluster/backup_of_large_events_cannot_be_restored -> operations/test_backup.py::test_backup_of_large_events_can_be_restored
- cluster/backup_of_older_snapshot_cannot_be_restored -> operations/test_backup.py::test_backup_of_older_snapshot_can_be_restored
- cluster/backup_omits_lost_table_warning -> faults/test_loss_warnings.py::test_backup_warns_of_lost_table_rows
- cluster/backup_takes_snapshot_of_cut_off_node -> operations/test_backup.py::test_backup_does_not_take_snapshot_of_isolated_node
- cluster/backup_with_many_event_types_cannot_be_restored -> upgrade/test_upgraded_clusters.py::test_backup_with_many_event_types_can_be_restored
- cluster/batch_parsed_with_dropped_schema -> writes/test_schema_changes.py::test_batch_is_parsed_with_schema_of_recreated_dataset
- cluster/batch_with_new_column_recreates_dropped_dataset -> writes/test_schema_changes.py::test_batch_with_new_column_does_not_recreate_dropped_dataset
- cluster/concurrent_add_columns_splits_property -> input/test_column_names.py::test_two_spellings_that_are_added_concurrently_make_one_property
- cluster/concurrent_parts_drop_files -> writes/test_multipart_loads.py::test_second_of_two_concurrent_parts_with_one_number_is_refused
- cluster/concurrent_pins_exceed_limit -> operations/test_exports.py::test_concurrent_pins_beyond_limit_are_refused
- cluster/decimal_sum_wraps -> queries/test_numbers.py::test_decimal_sum_is_exact_or_refused
- cluster/delayed_request_undoes_later_write -> writes/test_idempotency_keys.py::test_delayed_request_does_not_undo_later_write
- cluster/displaced_member_discards_its_replicas -> faults/test_address_changes.py::test_displaced_member_keeps_its_replicas
- cluster/dry_run_requires_quorum -> faults/test_stale_nodes.py::test_load_dry_run_needs_no_quorum
- cluster/empty_node_joins_other_cluster -> faults/test_address_changes.py::test_empty_node_does_not_join_another_cluster
- cluster/erasure_lowers_complete_until_after_upgrade -> upgrade/test_upgraded_clusters.py::test_erasure_does_not_lower_complete_until_after_upgrade
- cluster/export_across_first_load_repeats_bot_events -> upgrade/test_upgraded_clusters.py::test_export_across_first_load_has_each_event_once
- cluster/export_of_earlier_release_duplicates_on_reload -> upgrade/test_rounded_decimals.py::test_reload_adds_nothing_after_load_of_old_export
- cluster/failed_restore_leaves_tables -> operations/test_restore.py::test_failed_restore_leaves_no_tables_for_another_restore
- cluster/failed_write_leaves_widened_type -> writes/test_schema_changes.py::test_failed_write_widens_no_type
- cluster/fast_clock_freezes_watermark -> faults/test_clocks.py::test_fast_clock_at_cluster_init_does_not_move_watermark
- cluster/filtered_export_uses_dropped_schema -> faults/test_stale_nodes.py::test_filtered_export_uses_schema_of_recreated_dataset
- cluster/first_replacement_after_upgrade_deletes_late_events -> upgrade/test_upgraded_clusters.py::test_first_replacement_after_upgrade_keeps_late_events
- cluster/first_time_funnel_starts_from_later_event -> queries/test_user_selection.py::test_first_time_funnel_starts_only_from_first_match
- cluster/flat_result_omits_watermark -> queries/test_snapshots.py::test_flat_result_has_watermark
- cluster/grown_copy_of_sole_voter_mixes_histories -> faults/test_voter_copies.py::test_grown_copy_of_sole_voter_stays_separate_cluster
- cluster/http_export_during_range_scan_merges_events -> upgrade/test_first_writes.py::test_http_export_during_migration_merges_no_events
- cluster/identical_events_depend_on_batches -> identity/test_distinct_events.py::test_count_of_identical_events_does_not_depend_on_batches
- cluster/impossible_period_selector_saves_empty_audience -> queries/test_user_selection.py::test_impossible_period_or_model_selector_is_refused
- cluster/init_on_emptied_node_splits_cluster -> faults/test_voter_copies.py::test_cluster_init_on_emptied_node_creates_no_second_cluster
- cluster/init_without_nodes_freezes_watermark -> faults/test_clocks.py::test_fast_clock_at_cluster_init_without_nodes_does_not_move_watermark
- cluster/invalid_sample_selector_saves_empty_audience -> queries/test_user_selection.py::test_invalid_sample_selector_is_refused
- cluster/keyed_erasure_skipped_after_restore -> deletion/test_erasure.py::test_keyed_erasure_applies_or_is_refused_after_restore
- cluster/keys_of_two_datasets_collide -> writes/test_idempotency_keys.py::test_keys_of_two_datasets_do_not_collide
- cluster/keys_of_two_upgraded_datasets_collide -> upgrade/test_repeated_writes.py::test_keys_of_two_upgraded_datasets_do_not_collide
- cluster/known_11_flat_result_omits_loss_warning -> faults/test_loss_warnings.py::test_flat_results_links_and_audiences_warn_of_lost_events
- cluster/known_12_restore_renumbers_identical_events -> identity/test_reloads.py::test_restored_dataset_counts_identical_events_like_its_source
- cluster/known_15_sole_voter_copy_serves_old_data -> faults/test_voter_copies.py::test_copy_of_former_sole_voter_acknowledges_no_write
- cluster/lagging_replica_miscounts_load -> faults/test_restarts.py::test_lagging_replica_does_not_change_counts_of_load
- cluster/lagging_replica_replays_with_final_ranges -> upgrade/test_rounded_decimals.py::test_lagging_replica_replays_to_same_events
- cluster/late_batch_changes_recreated_schema -> writes/test_schema_changes.py::test_late_batch_does_not_change_recreated_schema
- cluster/late_copy_writes_to_recreated_dataset -> writes/test_idempotency_keys.py::test_late_copy_does_not_write_to_recreated_dataset
- cluster/late_load_begin_adds_columns -> writes/test_schema_changes.py::test_late_load_begin_adds_no_columns
- cluster/late_pin_request_moves_pin -> operations/test_exports.py::test_late_pin_request_does_not_move_its_pin
- cluster/leader_change_loses_row_locks -> identity/test_concurrent_writes.py::test_two_spellings_count_once_during_leader_change
- cluster/legacy_batch_enters_dataset_recreated_before_upgrade -> upgrade/test_repeated_writes.py::test_batch_does_not_enter_dataset_that_was_recreated_before_upgrade
- cluster/legacy_batch_enters_recreated_dataset -> upgrade/test_repeated_writes.py::test_batch_does_not_enter_dataset_that_was_recreated_after_upgrade
- cluster/legacy_batch_typed_before_upgrade_is_refused -> upgrade/test_repeated_writes.py::test_batch_can_be_repeated_after_its_property_got_type
- cluster/legacy_batch_with_code_and_two_separators -> upgrade/test_repeated_writes.py::test_batch_with_code_and_two_separators_can_be_repeated
- cluster/legacy_batch_with_float_tie_is_refused -> upgrade/test_repeated_writes.py::test_batch_with_float_tie_can_be_repeated
- cluster/legacy_batch_with_large_float32_label_is_refused -> upgrade/test_repeated_writes.py::test_batch_with_large_float32_label_can_be_repeated
- cluster/legacy_batch_with_other_reading_is_refused -> upgrade/test_repeated_writes.py::test_batch_with_another_reading_can_be_repeated
- cluster/legacy_key_matches_other_dataset -> upgrade/test_repeated_writes.py::test_old_key_does_not_match_batch_of_another_dataset
- cluster/legacy_null_word_batch_is_misidentified -> upgrade/test_repeated_writes.py::test_old_key_with_null_words_is_compared_exactly
- cluster/legacy_part_keeps_input_order -> upgrade/test_repeated_writes.py::test_unfinished_part_keeps_its_input_order
- cluster/legacy_slice_repeat_makes_replicas_differ -> upgrade/test_repeated_writes.py::test_repeated_old_slice_leaves_replicas_equal
- cluster/legacy_slice_with_other_reading_is_refused -> upgrade/test_repeated_writes.py::test_slice_with_another_reading_can_be_repeated
- cluster/legacy_table_put_is_applied_again -> upgrade/test_repeated_writes.py::test_repeated_table_put_is_not_applied_again
- cluster/load_acknowledged_with_two_copies -> faults/test_repair.py::test_load_is_acknowledged_only_with_three_copies
- cluster/load_commits_open_multipart_load -> writes/test_multipart_loads.py::test_load_does_not_commit_open_multipart_load_of_its_key
- cluster/load_reuses_key_of_multipart_load -> writes/test_multipart_loads.py::test_load_refuses_key_of_committed_multipart_load
- cluster/load_reuses_key_of_table_load -> writes/test_multipart_loads.py::test_load_refuses_key_of_table_load
- cluster/mixed_lookup_keys_of_untyped_property_miss -> input/test_lookup_keys.py::test_mixed_keys_of_untyped_property_match_or_are_refused
- cluster/moved_rounded_events_duplicate_on_reload -> upgrade/test_rounded_decimals.py::test_reload_adds_nothing_after_move_by_export
- cluster/moved_sole_voter_resumes_on_former_machine -> faults/test_voter_copies.py::test_former_directory_of_moved_sole_voter_acknowledges_no_write
- cluster/new_cluster_treated_as_upgraded -> queries/test_snapshots.py::test_load_does_not_advance_complete_until_past_its_option
- cluster/new_property_changes_old_snapshot -> queries/test_snapshots.py::test_new_property_does_not_change_old_snapshot
- cluster/old_disk_and_reused_address_lose_commits -> faults/test_address_changes.py::test_voter_with_old_disk_ignores_another_node_at_voter_address
- cluster/old_release_restores_new_backup_lossily -> upgrade/test_upgraded_clusters.py::test_earlier_release_does_not_misread_new_backup
- cluster/open_load_is_not_rereplicated -> faults/test_repair.py::test_repair_copies_finished_parts_of_open_load
- cluster/open_table_load_blocks_property -> writes/test_schema_changes.py::test_open_table_load_does_not_block_new_property
- cluster/other_part_keeps_type_of_unfinished_attempt -> input/test_type_inference.py::test_unfinished_attempt_does_not_type_another_part
- cluster/overlapping_commits_get_internal_conflict -> writes/test_schema_changes.py::test_overlapping_commits_of_one_load_all_get_its_sequence
- cluster/override_deletes_stores_without_abandon_data -> faults/test_quorum_override.py::test_override_from_older_log_deletes_no_store
- cluster/override_keeps_store_flushed_in_mid_epoch -> faults/test_quorum_override.py::test_override_discards_lost_commits_of_store_that_was_flushed_in_mid_epoch
- cluster/override_quorum_discards_intact_partitions -> faults/test_quorum_override.py::test_override_keeps_intact_partitions_on_other_nodes
- cluster/paused_coordinator_reads_widened_integers -> faults/test_stale_nodes.py::test_paused_coordinator_reads_widened_integers_correctly
- cluster/paused_voter_and_its_copy_both_vote -> faults/test_voter_copies.py::test_paused_voter_and_its_copy_do_not_both_vote
- cluster/pin_beyond_64_is_not_recorded -> operations/test_exports.py::test_65th_pin_keeps_its_snapshot
- cluster/pin_does_not_keep_replaced_table -> operations/test_exports.py::test_pin_keeps_replaced_table
- cluster/pin_of_recreated_dataset_keeps_nothing -> faults/test_stale_nodes.py::test_pin_on_paused_node_keeps_recreated_dataset
- cluster/purge_deadline_widens_rounded_ranges -> upgrade/test_first_writes.py::test_purge_deadline_during_migration_merges_no_events
- cluster/queued_query_reads_widened_integers -> queries/test_numbers.py::test_queued_query_reads_widened_integers_correctly
- cluster/range_bound_ignores_zone_name -> deletion/test_replacement.py::test_range_bound_with_zone_name_is_applied_or_refused
- cluster/recreated_dataset_answers_old_snapshot -> queries/test_snapshots.py::test_recreated_dataset_does_not_answer_its_old_snapshots_as_empty
- cluster/refused_abandonment_deletes_last_copy -> faults/test_abandon_data.py::test_refused_abandon_data_removes_no_node
- cluster/refused_batch_leaves_added_column -> writes/test_schema_changes.py::test_refused_batch_adds_no_column
- cluster/refused_commit_leaves_widened_type -> writes/test_schema_changes.py::test_refused_commit_widens_no_type
- cluster/refused_commit_marks_dataset_incomplete -> faults/test_loss_warnings.py::test_refused_commit_does_not_mark_dataset_as_incomplete
- cluster/refused_removal_leaves_one_copy -> faults/test_address_changes.py::test_refused_removal_keeps_its_copies_beside_displaced_member
- cluster/removal_beside_unreachable_node_drops_copies -> faults/test_unreachable_nodes.py::test_removal_beside_unreachable_nodes_keeps_every_copy
- cluster/repeated_audience_save_fails -> writes/test_idempotency_keys.py::test_repeated_audience_save_returns_first_reply
- cluster/repeated_batch_is_refused_after_replacement -> identity/test_reloads.py::test_batch_can_be_repeated_after_replacement
- cluster/repeated_batch_of_null_words_fails -> writes/test_idempotency_keys.py::test_repeated_batch_of_null_words_returns_first_reply
- cluster/repeated_batch_that_no_longer_parses_is_refused -> upgrade/test_repeated_writes.py::test_batch_that_no_longer_parses_can_be_repeated
- cluster/repeated_batch_with_na_fails_after_upgrade -> upgrade/test_repeated_writes.py::test_batch_with_only_na_can_be_repeated
- cluster/repeated_commit_of_replaced_table_is_not_found -> writes/test_idempotency_keys.py::test_repeated_commit_of_replaced_table_returns_its_sequence
- cluster/repeated_put_escapes_first_not_found -> writes/test_idempotency_keys.py::test_repeated_put_keeps_its_first_404
- cluster/repeated_restore_overwrites_loaded_events -> operations/test_restore.py::test_repeated_restore_does_not_overwrite_loaded_events
- cluster/repeated_slice_makes_replicas_differ -> writes/test_multipart_loads.py::test_repeated_slice_leaves_replicas_equal
- cluster/repeated_table_slice_is_refused -> writes/test_idempotency_keys.py::test_table_slice_can_be_repeated_after_its_key_got_type
- cluster/replacement_deletes_events_acknowledged_during_input -> deletion/test_replacement.py::test_replacement_keeps_events_that_are_acknowledged_while_it_reads_its_input
- cluster/replacement_lost_after_abort -> deletion/test_replacement.py::test_aborted_replacement_does_not_commit_as_plain_load
- cluster/restart_during_range_scan_merges_events -> upgrade/test_first_writes.py::test_restart_during_migration_merges_no_events
- cluster/restart_miscounts_load -> faults/test_restarts.py::test_load_after_restart_counts_its_replaced_events
- cluster/restore_drops_similarly_named_property -> upgrade/test_upgraded_clusters.py::test_old_backup_keeps_similarly_named_property
- cluster/restore_fails_on_source_name_with_del -> operations/test_backup.py::test_source_name_with_control_character_is_restored_or_refused
- cluster/restore_into_emptied_dataset_keeps_complete_until -> operations/test_restore.py::test_restore_into_emptied_dataset_has_complete_until_of_its_backup
- cluster/restore_lowers_complete_until -> operations/test_restore.py::test_restore_keeps_complete_until_after_latest_event_was_deleted
- cluster/restore_omits_loss_warning -> faults/test_loss_warnings.py::test_restored_dataset_keeps_its_loss_warning
- cluster/restore_replaces_table_of_same_name -> operations/test_restore.py::test_restore_refuses_another_table_of_same_name
- cluster/restore_through_cut_off_node_overwrites_events -> operations/test_restore.py::test_restore_through_isolated_node_does_not_overwrite_events
- cluster/restored_old_backup_skips_reload_check -> upgrade/test_reloaded_files.py::test_reload_into_restored_old_backup_adds_nothing
- cluster/resumed_restore_omits_dropped_table -> operations/test_restore.py::test_resumed_restore_does_not_omit_dropped_table
- cluster/returning_member_deletes_last_copy -> faults/test_abandon_data.py::test_returning_member_keeps_last_copy_of_partition
- cluster/reused_key_passes_with_equal_fingerprint -> writes/test_idempotency_keys.py::test_reused_key_is_refused_despite_32_bit_fingerprint_collision
- cluster/reused_key_passes_with_null_word -> writes/test_idempotency_keys.py::test_reused_key_is_refused_if_only_null_word_differs
- cluster/reused_load_key_passes_with_equal_fingerprint -> writes/test_idempotency_keys.py::test_reused_load_key_is_refused_despite_32_bit_fingerprint_collision
- cluster/rounded_bound_selects_other_events -> queries/test_numbers.py::test_bound_beyond_stored_precision_is_exact_or_refused
- cluster/rounded_events_moved_as_text_duplicate_on_reload -> upgrade/test_rounded_decimals.py::test_reload_adds_nothing_after_move_as_csv
- cluster/sample_minus_drops_audience_members -> queries/test_user_selection.py::test_sample_whose_minus_is_no_subset_is_exact_or_refused
- cluster/sample_of_whole_decimal_is_empty -> queries/test_user_selection.py::test_sample_selects_whole_decimal
- cluster/sample_refused_for_variance_of_subset -> queries/test_user_selection.py::test_sample_is_not_refused_for_variance_of_subset
- cluster/seventh_decimal_merges_events -> identity/test_distinct_events.py::test_events_that_differ_in_seventh_decimal_place_both_count
- cluster/seventh_decimal_merges_events_of_earlier_release -> upgrade/test_rounded_decimals.py::test_new_events_differ_by_their_seventh_decimal_place
- cluster/seventh_decimal_merges_late_events_of_earlier_release -> upgrade/test_rounded_decimals.py::test_late_events_differ_by_their_seventh_decimal_place
- cluster/shared_query_misses_finished_load -> queries/test_snapshots.py::test_shared_query_includes_finished_load
- cluster/shared_query_returns_older_snapshot -> queries/test_snapshots.py::test_shared_query_returns_no_older_snapshot
- cluster/shared_query_uses_other_arrival_time -> queries/test_snapshots.py::test_shared_query_uses_its_own_arrival_time
- cluster/short_slice_count_drops_rows -> writes/test_multipart_loads.py::test_short_slice_count_drops_no_rows
- cluster/single_node_deletes_runs_without_manifest -> faults/test_damaged_files.py::test_single_node_keeps_run_files_without_manifest
- cluster/single_node_drops_damaged_log_tail -> faults/test_damaged_files.py::test_single_node_does_not_drop_damaged_log_tail
- cluster/snapshot_ignores_min_snapshot -> queries/test_snapshots.py::test_snapshot_does_not_override_min_snapshot
- cluster/sole_voter_copy_without_join_list_loses_writes -> faults/test_voter_copies.py::test_copy_of_sole_voter_without_join_acknowledges_no_write
- cluster/stale_unknown_type_drops_value -> faults/test_stale_nodes.py::test_paused_node_keeps_null_in_property_that_became_string
- cluster/stale_unknown_type_refuses_batch -> faults/test_stale_nodes.py::test_paused_node_accepts_number_for_property_that_became_string
- cluster/table_export_does_not_keep_replaced_table -> operations/test_exports.py::test_running_table_export_keeps_its_replaced_table
- cluster/table_export_is_empty_after_power_loss -> faults/test_damaged_files.py::test_exported_table_survives_power_loss
- cluster/table_load_key_ignores_new_rows -> writes/test_idempotency_keys.py::test_table_load_refuses_key_that_was_used_with_other_options
- cluster/time_decay_exceeds_tolerance_with_refunds -> queries/test_numbers.py::test_time_decay_stays_within_its_tolerance_with_refunds
- cluster/tiny_bound_selects_zero -> queries/test_numbers.py::test_tiny_bound_does_not_select_zero
- cluster/two_nodes_survive_lost_disk -> faults/test_repair.py::test_two_nodes_survive_loss_of_either_disk
- cluster/unfinished_attempt_sets_property_type -> input/test_type_inference.py::test_unfinished_attempt_sets_no_property_type
- cluster/upgrade_during_disk_replacement_never_starts -> upgrade/test_upgraded_clusters.py::test_upgrade_during_disk_replacement_completes
- cluster/upgrade_from_0_3_0_keeps_answers -> upgrade/test_upgraded_clusters.py::test_upgrade_keeps_every_answer
- cluster/upgraded_dataset_keeps_seventh_decimal -> upgrade/test_rounded_decimals.py::test_upgraded_dataset_keeps_seventh_decimal_place
- cluster/whole_export_ignores_pin -> operations/test_exports.py::test_whole_export_reads_pinned_snapshot
- cluster/widening_aborts_export -> operations/test_exports.py::test_export_survives_widening_of_property
- cluster/widening_changes_attribution_of_old_snapshot -> queries/test_numbers.py::test_widening_keeps_attribution_of_old_snapshot
- cluster/widening_stores_wrong_audience -> queries/test_numbers.py::test_widening_during_audience_save_stores_right_users
- cluster/wrong_clock_shifts_complete_until -> faults/test_clocks.py::test_wrong_clock_does_not_shift_complete_until
- cluster/wrong_clock_shifts_relative_times -> faults/test_clocks.py::test_wrong_clock_does_not_shift_relative_times
- input/aborted_creator_leaves_columns -> writes/test_schema_changes.py::test_aborted_load_that_created_its_dataset_leaves_no_columns
- input/aborted_export_load_leaves_rounded_ranges -> upgrade/test_rounded_decimals.py::test_aborted_load_of_export_does_not_merge_live_events
- input/added_column_moves_similar_spelling -> identity/test_reloads.py::test_reload_adds_nothing_after_similar_column_was_added
- input/audience_quoted_float_ids -> input/test_table_files.py::test_audience_reads_quoted_float_ids_like_load
- input/batch_adds_snake_case_copy_of_property -> input/test_column_names.py::test_batch_adds_no_snake_case_copy_of_property
- input/batch_during_load_commit_respells_time -> identity/test_concurrent_writes.py::test_batch_during_load_commit_counts_once
- input/batch_merges_column_of_used_dataset -> input/test_column_names.py::test_batch_does_not_merge_two_currencies
- input/batch_reads_thousands_as_fraction -> input/test_separators.py::test_thousands_separators_are_read_alike_in_every_batch
- input/batch_with_none_is_refused_beside_null -> identity/test_distinct_events.py::test_text_none_is_accepted_beside_null
- input/bot_refuses_later_load_of_its_hours -> resources/test_writes_beside_bots.py::test_small_load_commits_in_hours_of_bot
- input/column_joins_property_of_export -> input/test_column_names.py::test_column_does_not_join_another_property_of_export
- input/column_joins_unrecorded_property -> input/test_column_names.py::test_column_does_not_join_declared_property_of_another_name
- input/column_with_punctuation_joins_plain_property -> input/test_column_names.py::test_punctuated_column_does_not_join_plain_property
- input/concurrent_column_splits_open_load -> input/test_column_names.py::test_concurrent_batch_does_not_split_column_of_open_load
- input/concurrent_spellings_both_count -> identity/test_concurrent_writes.py::test_concurrent_spellings_count_once
- input/corrected_rejected_row_is_refused -> identity/test_distinct_events.py::test_corrected_rejected_row_can_be_loaded
- input/csv_export_turns_empty_string_into_null -> input/test_text_and_times.py::test_csv_export_keeps_empty_string
- input/date_key_of_lookup_table_misses -> input/test_lookup_keys.py::test_date_key_matches_its_events
- input/date_spellings_break_string_lookup -> upgrade/test_upgraded_clusters.py::test_string_lookup_with_two_spellings_of_date_survives_upgrade
- input/declared_property_is_read_as_event_id -> input/test_event_id_columns.py::test_declared_property_is_not_read_as_event_id
- input/declared_spelling_doubles_reload -> identity/test_reloads.py::test_reload_adds_nothing_after_its_exact_spelling_was_declared
- input/declared_spelling_of_other_type_doubles_reload -> identity/test_reloads.py::test_reload_adds_nothing_after_its_column_was_declared_with_another_type
- input/distinct_columns_merged -> input/test_column_names.py::test_distinct_columns_are_not_merged
- input/empty_parent_column_refused -> input/test_type_inference.py::test_empty_parent_column_is_accepted_beside_its_nested_column
- input/empty_string_doubles_across_formats -> identity/test_formats.py::test_empty_and_padded_strings_count_once_across_formats
- input/equal_numbers_in_two_strings_refuse_load -> identity/test_distinct_events.py::test_strings_that_are_equal_as_numbers_are_distinct
- input/event_id_property_is_inferred_from_some_files -> input/test_event_id_columns.py::test_event_id_property_is_inferred_from_all_files
- input/event_id_rename_loses_snake_case -> input/test_event_id_columns.py::test_renaming_event_id_keeps_other_columns_matching
- input/event_id_rename_restyles_other_columns -> input/test_event_id_columns.py::test_renaming_event_id_merges_no_other_columns
- input/export_across_first_write_loses_rounded_ranges -> upgrade/test_rounded_decimals.py::test_reload_adds_nothing_after_export_across_first_write
- input/export_load_changes_precision_of_running_ingest -> upgrade/test_rounded_decimals.py::test_load_of_export_does_not_change_running_ingest
- input/failed_load_records_source_column -> input/test_column_names.py::test_failed_load_does_not_reserve_property_for_its_column
- input/failed_part_refuses_corrected_file -> input/test_load_parts.py::test_failed_part_does_not_get_its_corrected_file_refused
- input/feed_makes_nightly_file_refused_after_upgrade -> upgrade/test_reloaded_files.py::test_feed_does_not_get_nightly_file_refused
- input/feed_of_similar_strings_is_refused -> identity/test_distinct_events.py::test_feed_of_similar_strings_is_stored
- input/file_cut_between_rows_loads -> input/test_text_and_times.py::test_file_that_is_truncated_between_rows_is_refused
- input/first_json_row_decides_event_id -> input/test_event_id_columns.py::test_first_json_row_does_not_decide_event_id
- input/first_json_row_restyles_other_rows -> input/test_column_names.py::test_first_json_row_does_not_rename_columns_of_other_rows
- input/first_write_keeps_ranges_of_failed_load -> upgrade/test_rounded_decimals.py::test_first_write_beside_failed_load_keeps_its_precision
- input/float32_label_doubles_after_upgrade -> upgrade/test_reloaded_files.py::test_reload_of_float32_labels_adds_nothing
- input/float32_merges_labels_and_integers -> input/test_labels.py::test_float32_that_has_lost_digits_is_refused_as_label_or_integer
- input/float32_reload_doubles_after_upgrade -> upgrade/test_reloaded_files.py::test_reload_of_float32_values_adds_nothing
- input/float_tie_doubles_across_formats -> identity/test_formats.py::test_float_with_two_shortest_spellings_counts_once_across_formats
- input/fractional_epoch_doubles_across_formats -> identity/test_formats.py::test_fractional_epoch_with_id_counts_once_across_formats
- input/fractional_epoch_doubles_unchecked_rows -> identity/test_formats.py::test_fractional_epoch_without_id_counts_once_across_formats
- input/half_surrogate_pair_is_invalid_json -> input/test_text_and_times.py::test_half_surrogate_pair_is_replaced_or_named
- input/header_case_hides_contradicting_part -> input/test_load_parts.py::test_header_case_hides_no_contradicting_part
- input/header_case_splits_labels_of_one_load -> input/test_labels.py::test_header_case_does_not_split_labels_of_one_load
- input/ingest_refuses_rows_of_its_own_file -> identity/test_distinct_events.py::test_ingest_accepts_every_row_of_valid_file
- input/ingest_stream_guesses_quoting -> input/test_text_and_times.py::test_stream_does_not_guess_its_quoting
- input/ingest_stream_respells_labels -> input/test_labels.py::test_stream_reads_labels_like_file
- input/known_13_reload_sample_misses_old_rows -> upgrade/test_reloaded_files.py::test_reload_of_grown_file_adds_no_old_rows
- input/leading_zero_lost_in_later_load -> input/test_labels.py::test_later_load_does_not_drop_leading_zero
- input/legacy_range_index_write_is_refused -> upgrade/test_repeated_writes.py::test_write_with_range_index_can_be_repeated
- input/live_empty_string_doubles_csv_row -> identity/test_formats.py::test_live_empty_string_does_not_duplicate_csv_row
- input/load_add_depends_on_part_order -> input/test_load_parts.py::test_load_add_does_not_depend_on_order_of_parts
- input/load_add_does_not_reject_rows_outside_replacement -> input/test_load_parts.py::test_load_add_skips_rejected_rows_outside_replaced_range
- input/load_add_keeps_float_event_id_property -> input/test_event_id_columns.py::test_float_in_event_id_property_is_read_alike_on_every_path
- input/load_add_refuses_parts_that_agree -> input/test_load_parts.py::test_load_add_accepts_parts_that_agree
- input/lookup_accepts_conflicting_spellings -> input/test_lookup_keys.py::test_conflicting_spellings_of_key_are_refused
- input/lookup_key_differs_from_property -> input/test_lookup_keys.py::test_key_matches_identical_field_of_event
- input/lookup_key_of_untyped_property_misses -> input/test_lookup_keys.py::test_key_of_untyped_property_matches_or_is_refused
- input/lookup_table_refuses_valid_keys -> input/test_lookup_keys.py::test_table_accepts_keys_that_load_accepts
- input/midnight_live_batch_doubles_events -> identity/test_formats.py::test_live_batch_of_midnights_counts_once
- input/midnight_timestamps_split_one_file -> input/test_text_and_times.py::test_midnight_timestamps_have_one_spelling_in_file
- input/million_with_points_keeps_thousands_fractions -> input/test_separators.py::test_points_of_one_column_are_read_alike
- input/moved_null_word_doubles_on_reload -> identity/test_reloads.py::test_reload_of_null_words_adds_nothing_after_move_by_export
- input/ndjson_export_turns_property_into_id -> input/test_event_id_columns.py::test_ndjson_export_keeps_event_id_property
- input/open_load_misses_null_word -> identity/test_concurrent_writes.py::test_open_load_with_null_word_counts_once
- input/open_load_misses_other_reading -> identity/test_concurrent_writes.py::test_open_load_with_another_reading_counts_once
- input/open_load_misses_other_user_id -> identity/test_concurrent_writes.py::test_open_load_with_another_user_id_spelling_counts_once
- input/open_load_null_word_doubles_on_reload -> identity/test_reloads.py::test_reload_of_null_words_adds_nothing_after_feed_added_their_column
- input/other_column_outranks_skipped_separator -> input/test_separators.py::test_column_decides_its_separator_before_other_columns_do
- input/other_file_overrides_date_order -> input/test_separators.py::test_one_file_does_not_override_date_order_of_another
- input/other_file_overrides_decimal_separator -> input/test_separators.py::test_one_file_does_not_override_decimal_separator_of_another
- input/padded_code_fails_table_queries -> input/test_lookup_keys.py::test_padded_codes_do_not_fail_queries_of_table
- input/padded_decimal_key_of_untyped_property_misses -> input/test_lookup_keys.py::test_padded_decimal_key_of_untyped_property_matches_or_is_refused
- input/padded_key_loses_other_reading -> input/test_lookup_keys.py::test_padded_key_matches_both_of_its_spellings
- input/padded_keys_escape_conflict_check -> input/test_lookup_keys.py::test_keys_that_differ_only_in_padding_conflict
- input/parquet_range_index_loses_event_ids -> identity/test_formats.py::test_event_ids_in_parquet_range_index_count_once
- input/part_files_read_differently -> input/test_load_parts.py::test_part_files_of_one_load_are_read_alike
- input/part_with_only_text_keeps_dates_of_other_part -> input/test_load_parts.py::test_part_with_only_text_does_not_change_dates_of_another
- input/partition_depends_on_working_directory -> identity/test_reloads.py::test_reload_by_relative_path_adds_nothing
- input/partition_text_null_merged -> input/test_partition_directories.py::test_local_partition_of_text_null_is_not_null
- input/partition_value_overwrites_null_chunks -> input/test_partition_directories.py::test_partition_value_does_not_overwrite_nulls_of_column
- input/partition_value_refused_as_number -> input/test_partition_directories.py::test_partition_value_is_not_refused_as_number
- input/parts_of_load_read_differently -> input/test_load_parts.py::test_separately_added_parts_are_read_alike_or_refused
- input/parts_read_untyped_property_differently -> input/test_load_parts.py::test_parts_read_untyped_property_alike
- input/postcode_like_time_becomes_number -> input/test_labels.py::test_postcode_that_resembles_time_does_not_become_number
- input/prepared_load_misses_other_reading -> identity/test_concurrent_writes.py::test_prepared_load_with_another_reading_counts_once
- input/punctuated_column_changes_property_after_upgrade -> upgrade/test_reloaded_files.py::test_punctuated_column_keeps_its_property
- input/punctuated_column_hides_directory_value -> input/test_partition_directories.py::test_punctuated_column_does_not_hide_partition_value
- input/punctuated_column_is_omitted_from_inference -> input/test_type_inference.py::test_inference_covers_both_spellings_of_column
- input/quoted_key_disables_float_marker -> input/test_lookup_keys.py::test_quoted_key_does_not_affect_unquoted_float_keys
- input/quoted_text_ids_merged_as_floats -> input/test_labels.py::test_quoted_text_ids_are_not_merged_as_floats
- input/range_index_advice_doubles_other_files -> upgrade/test_reloaded_files.py::test_reload_beside_range_index_adds_nothing
- input/reference_misses_padded_table_key -> input/test_lookup_keys.py::test_reference_engine_matches_padded_keys_like_cluster
- input/refused_part_leaves_its_types -> input/test_type_inference.py::test_refused_part_leaves_no_types
- input/rejected_row_types_file_property -> input/test_type_inference.py::test_rejected_row_of_file_decides_no_type
- input/rejected_row_types_stream_property -> input/test_type_inference.py::test_rejected_row_of_stream_decides_no_type
- input/reload_check_ignores_seventh_decimal -> identity/test_distinct_events.py::test_load_that_differs_in_seventh_decimal_place_is_accepted
- input/reload_check_is_quadratic_for_three_decimals -> speed/test_speed.py::test_batch_of_ties_with_three_decimal_places_takes_linear_time
- input/reload_check_misses_acknowledged_batch -> identity/test_concurrent_writes.py::test_acknowledged_batch_that_is_not_visible_yet_counts_once
- input/reload_check_misses_float_ids -> upgrade/test_reloaded_files.py::test_reload_of_float_ids_adds_nothing
- input/reload_check_refuses_new_events -> identity/test_distinct_events.py::test_load_of_new_events_is_not_refused_as_reload
- input/reload_check_refuses_replacement -> upgrade/test_reloaded_files.py::test_replacement_corrects_misread_events
- input/reload_check_skips_parquet_strings -> identity/test_formats.py::test_times_in_parquet_strings_count_once_across_formats
- input/reload_filter_exceeds_body_limit -> identity/test_distinct_events.py::test_million_rows_with_daily_timestamps_and_float_ids_load
- input/repeated_header_file_loses_rows_after_upgrade -> upgrade/test_reloaded_files.py::test_file_with_repeated_header_keeps_its_rows
- input/repeated_hour_doubles_across_formats -> identity/test_formats.py::test_time_in_repeated_hour_counts_once_across_formats
- input/repeated_hour_in_property_refuses_parquet -> input/test_text_and_times.py::test_parquet_property_in_repeated_hour_loads
- input/repeated_keyed_load_differs_after_upgrade -> upgrade/test_repeated_writes.py::test_keyed_load_can_be_repeated
- input/respelled_lookup_key_misses_text -> input/test_lookup_keys.py::test_respelled_key_matches_events_that_keep_its_text
- input/restore_keeps_reload_check_of_null_words -> identity/test_reloads.py::test_restored_dataset_does_not_duplicate_null_words
- input/s3_load_mistypes_event_id_property -> input/test_event_id_columns.py::test_s3_load_types_event_id_property_from_all_objects
- input/s3_load_splits_property_by_spelling -> input/test_column_names.py::test_s3_load_makes_one_property_of_two_spellings
- input/s3_load_types_property_per_object -> input/test_type_inference.py::test_s3_load_types_property_from_all_objects
- input/s3_reload_doubles_events -> identity/test_reloads.py::test_reload_from_s3_adds_nothing_after_property_was_declared
- input/scientific_text_refuses_csv -> input/test_labels.py::test_scientific_notation_is_accepted_in_free_text
- input/second_punctuated_file_is_refused_after_upgrade -> upgrade/test_reloaded_files.py::test_two_punctuated_files_keep_their_property
- input/seventh_decimal_merges_events_after_upgrade -> upgrade/test_rounded_decimals.py::test_events_of_new_times_differ_by_their_seventh_decimal_place
- input/short_code_becomes_number -> input/test_labels.py::test_short_code_does_not_become_number
- input/similar_strings_refuse_nightly_json -> identity/test_distinct_events.py::test_json_file_with_similar_strings_loads
- input/simultaneous_ingests_miss_other_reading -> identity/test_concurrent_writes.py::test_simultaneous_ingests_count_once
- input/simultaneous_loads_skip_last_comparison -> identity/test_concurrent_writes.py::test_dozens_of_simultaneous_loads_count_once
- input/simultaneous_spellings_both_count -> identity/test_concurrent_writes.py::test_simultaneous_spellings_of_time_count_once
- input/skipped_address_decides_decimal_separator -> input/test_separators.py::test_ip_address_in_skipped_row_decides_no_separator
- input/skipped_row_reload_after_upgrade -> upgrade/test_reloaded_files.py::test_reload_of_file_with_skipped_row_adds_nothing
- input/spreadsheet_exponent_merges_integers -> input/test_labels.py::test_spreadsheet_exponent_is_refused_as_integer
- input/stray_row_removes_event_ids -> input/test_event_id_columns.py::test_stray_row_does_not_remove_event_ids
- input/stream_merges_text_ids_as_floats -> input/test_labels.py::test_stream_does_not_merge_text_ids_as_floats
- input/stream_reads_thousands_as_fraction -> input/test_separators.py::test_stream_reads_thousands_separators_like_file
- input/stream_types_property_per_chunk -> input/test_type_inference.py::test_type_of_property_does_not_depend_on_stream_chunks
- input/string_column_hides_opposite_separator -> input/test_separators.py::test_string_column_hides_no_contradicting_separator
- input/string_column_refuses_load_of_points -> input/test_separators.py::test_list_in_string_column_does_not_get_decimal_points_refused
- input/string_column_sets_decimal_separator -> input/test_separators.py::test_string_column_decides_no_separator
- input/table_csv_export_changes_values -> input/test_table_files.py::test_csv_export_of_table_reads_back_unchanged
- input/table_export_with_comma_in_name_changes_values -> input/test_table_files.py::test_table_with_comma_in_column_name_reads_back_unchanged
- input/table_key_with_trailing_space_misses -> input/test_lookup_keys.py::test_key_with_trailing_space_matches
- input/table_title_read_as_header -> input/test_table_files.py::test_title_of_table_is_not_read_as_its_header
- input/table_unpaired_quote_drops_rows -> input/test_table_files.py::test_unpaired_quote_drops_no_table_rows
- input/table_with_two_line_address_is_refused -> input/test_table_files.py::test_table_accepts_quoted_value_of_two_lines
- input/text_ids_merged_as_floats -> input/test_labels.py::test_text_ids_are_not_merged_as_floats
- input/timestamp_property_doubles_across_formats -> identity/test_formats.py::test_timestamp_property_counts_once_across_formats
- input/timezone_skips_timestamp_property -> input/test_text_and_times.py::test_timezone_applies_to_timestamp_property
- input/two_files_of_load_merge_columns -> input/test_column_names.py::test_two_files_of_one_load_do_not_merge_distinct_columns
- input/unfinished_part_refuses_load_add -> input/test_load_parts.py::test_unfinished_part_does_not_get_another_refused
- input/unknown_property_drops_na -> input/test_type_inference.py::test_unknown_property_does_not_silently_drop_na
- input/untyped_column_of_na_is_null -> input/test_type_inference.py::test_untyped_column_of_only_na_is_kept_or_refused
- input/users_csv_into_audience -> input/test_table_files.py::test_csv_result_of_users_query_imports_as_audience
- input/version_column_hides_contradicting_part -> input/test_load_parts.py::test_version_column_hides_no_contradicting_part
- input/working_directory_doubles_reloaded_file -> identity/test_reloads.py::test_reload_from_another_working_directory_adds_nothing
# Later changes
- All scripts: `--control` variants (never run by CI) are folded away; check() became assert, except in xfail tests (pytest.fail, with raises=). Flag variants --override, --single, --wait-for-repair and all 4 bot kinds are parameters. USERSEQ_0_3_0_BIN (09866e7, no release) became dad39a8. 117 one-node tests share a node.
- speed/test_speed.py (13 tests) and live_event_slows_commit_of_large_bot, first_burst_refuses_every_batch, restore_exceeds_memory_limit -> benchmarks/measure_worst_cases.py, which prints the figure and still asserts counts; the time limits are gone. attribution -> bot_attribution; live event (both sizes) -> bot_commit; 4 *_ties_* -> ties (20,000 rows each, through load/ingest); shared_id -> shared_id_feed; beside_fast_feed -> shared_id_beside_feed; both concurrent_loads -> concurrent_loads; overloading_feed -> queries_beside_overload; first_burst; bot_restore (its 1.5x limit stays a test: test_bot_can_be_reloaded_and_restored[unique_urls]); kafka_refused_fields; kafka_naming_styles.
- Racy open bugs that accepted any outcome (batch_without_room, cut_off_node_returns_expired_snapshot, concurrent_pins, removal_names_unrelated_load; also suddenly_full_group): the unchanged scenario is repeated 5 to 10 times and must hold every time, so the strict xfail is reliable.
- faults/test_hung_disks.py: the four test_commits_continue_while_* -> test_commits_continue_beside_hung_follower[...], same body.
- resources/*: ten copies of enforce_memory_cap -> MemoryWatchdog (same limits, 20 ms; slice_count polled at 10 ms). Restart loops that ran only after the test had already failed are gone. ru_maxrss is read through a small intermediate process, since a child inherits the pytest worker's peak.
- short_feed.py and test_full_disks.send_batch: a status other than 200/429 still fails, but by pytest.fail, since 503 "out of service" is a symptom of the open bug of the two xfail tests.
- support/history_model.py: rows without an id are numbered per source under `append`, and a load keeps absent columns (new outcomes); faults/test_history.py now runs it in CI (never before).
- test_two_replicas_in_one_zone...[repair] (the old --wait-for-repair flag, never run by any runner) waited for under_replicated == 0 while zone c was down, which the fix for that very bug forbids; it now waits for three replicas. [removal] is unchanged.
- test_paused_node_accepts_number_* and test_paused_node_keeps_null_* -> test_paused_node_keeps_text_of_property_that_became_string[2026|NULL] (stricter for 2026).
- After the identity redesign these declare `append`, with unchanged workloads and assertions: test_overlapping_commits_of_one_load_*, test_erasures_with_many_audiences_*, test_override_from_older_log_*, test_small_load_beside_bot_*, test_small_load_commits_in_hours_of_bot. test_large_slice_with_three_decimal_places_is_accepted passes now (row 43), so its xfail is gone.
- test_every_node_reaches_leader_at_its_new_address failed once because its random SET-UP did not reach the precondition in 4 tries; it gets 16. The asserted scenario still runs exactly once.
- test_429_fails_over_to_next_node declares `append`. history_check.py resends a key with the same body (keys now name bytes); its model takes a slice's source as bytes+part+index and a file's columns as those of the part.
- No fault test was deleted for a Rust twin. Markers: 'extended' tests now run in CI; 'slow' and 'releases' in `.ci/run --all`.
- upgrade test_keyed_python_load_can_be_repeated -> test_repeated_python_load_is_refused_and_adds_nothing: the 0.3.0 fingerprint fallback was deleted, and an old key that cannot be compared gets 409. test_backlog_of_one_dataset_* declares `append`.
