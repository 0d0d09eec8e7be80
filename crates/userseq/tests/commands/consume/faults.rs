//! Positions that lose their meaning, batches that the nodes or the brokers refuse, and unreachable peers.

use std::net::TcpListener;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use rdkafka::mocking::MockCoordinator;
use serde_json::Value;

use super::*;

fn format_event_with(id: i32, name: &str, value: Value) -> String {
    let mut event: Value = serde_json::from_str(&format_event(id)).unwrap();
    event[name] = value;
    event.to_string()
}

/// Leaves `partition`, which is empty, with only offset 1.
fn delete_first_message(broker: &Broker, partition: i32) {
    (0..2).for_each(|id| broker.produce([(partition, format_event(id))]));
    broker.delete_partition_messages_before(partition, 1);
}

#[test]
fn retention_is_a_loss_in_a_partition_that_was_empty_or_missing() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    shell.run(&broker.format_command("--until-end"));
    for partition in [0, PARTITION_COUNT] {
        let grown_broker = Broker::start_with([("events", PARTITION_COUNT + 1), ("invalid", 1)]);
        delete_first_message(&grown_broker, partition);
        let error = shell.run_failing(&grown_broker.format_command("--until-end"));
        assert_contains(&error, &[&format!("deleted offsets 0 to 0 of partition {partition}")]);
        let command = grown_broker.format_command(&format!("--until-end --source new{partition}"));
        assert_eq!(shell.run_json(&command)["event_count"], 1);
    }
}

#[test]
fn retention_is_a_loss_after_an_invalid_first_message() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    broker.produce([(0, "invalid".to_owned()), (0, format_event(1))]);
    assert_contains(&shell.run_failing(&broker.format_command("--until-end")), &["not a JSON object"]);
    broker.delete_messages_before(2);
    assert_contains(&shell.run_failing(&broker.format_command("--until-end")), &["deleted offsets 0 to 1"]);
}

#[test]
fn a_marker_in_place_of_the_last_message_is_an_error() {
    let (shell, broker, recreated_broker) = (start_cluster(1), Broker::start(), Broker::start_transactional());
    broker.produce((0..3).map(|id| (0, format_event(id))));
    shell.run(&broker.format_command("--until-end"));
    // The marker at offset 2 is first the end of the partition, and then followed by messages.
    for ids in [10..12, 12..20] {
        recreated_broker.produce_transaction(ids);
        let error = shell.run_failing(&recreated_broker.format_command("--until-end"));
        assert_contains(&error, &["recreated or truncated", "offset 2 holds a transaction marker"]);
    }
}

#[test]
fn a_marker_of_another_topic_is_an_error() {
    let (shell, broker, recreated_broker) =
        (start_cluster(1), Broker::start_transactional(), Broker::start_transactional());
    for ids in [0..2, 2..4] {
        broker.produce_transaction(ids);
        assert_eq!(shell.run_json(&broker.format_command("--until-end"))["event_count"], 2);
    }
    [10..15, 15..20].into_iter().for_each(|ids| recreated_broker.produce_transaction(ids));
    let error = shell.run_failing(&recreated_broker.format_command("--until-end"));
    // Both the topic's id and the message before the marker differ, and either may be compared first.
    assert_contains(&error, &["\"events\" was recreated", "--source"]);
    assert_eq!(shell.run_json(&broker.format_command("--until-end"))["event_count"], 0);
    assert_eq!(shell.count_events("ads"), 5);
}

#[test]
fn a_recreated_topic_without_the_last_consumed_offset_is_an_error() {
    let (shell, broker, recreated_broker) = (start_cluster(1), Broker::start(), Broker::start());
    broker.produce([(0, format_event(0))]);
    shell.run(&broker.format_command("--until-end"));
    delete_first_message(&recreated_broker, 0);
    let error = shell.run_failing(&recreated_broker.format_command("--until-end"));
    assert_contains(&error, &["was recreated", "its id differs", "--source"]);
    assert_eq!(shell.count_events("ads"), 2);
    broker.produce([(0, format_event(1))]);
    assert_eq!(shell.run_json(&broker.format_command("--until-end"))["event_count"], 1);
}

#[test]
fn messages_that_a_standby_committed_before_their_deletion_are_no_loss() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    let mut consumer = Background::discard_log(shell.spawn(&broker.format_command("--threads 1")));
    broker.produce([(0, format_event(0))]);
    wait_for_event_count(&shell, 2);
    send_signal(&consumer.0, Signal::STOP);
    // A fetch that was in flight ends before the standby reaches the end of the topic.
    shell.run(&broker.format_command("--until-end"));
    broker.produce([(0, format_event(1))]);
    shell.run(&broker.format_command("--until-end"));
    broker.delete_messages_before(2);
    broker.produce([(0, format_event(2))]);
    send_signal(&consumer.0, Signal::CONT);
    let has_reacted = || Ok(consumer.0.try_wait()?.is_some() || shell.count_events("ads") == 4);
    wait_until("the consumer commits or exits", has_reacted).unwrap();
    assert_eq!(shell.count_events("ads"), 4);
}

#[test]
fn a_signal_before_the_end_is_an_error() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    broker.produce_events(0..3);
    // Partition 1 cannot reach its end, since its dead letter is never acknowledged.
    broker.produce([(1, "invalid".to_owned())]);
    let errors = [RDKafkaRespErr::RD_KAFKA_RESP_ERR_NOT_ENOUGH_REPLICAS; 10_000];
    broker.get_mock().request_errors(RDKafkaApiKey::Produce, &errors);
    let consumer =
        Background(shell.spawn(&broker.format_command("--until-end --threads 3 --dead-letter-topic invalid")));
    wait_until("the consumer commits", || Ok(shell.count_events("ads") > 1)).unwrap();
    assert_eq!(consumer.stop(Signal::TERM), Some(1));
}

#[test]
fn a_conflict_in_an_added_partition_does_not_end_a_run_early() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    shell.run(&broker.format_command("--until-end --partitions 0"));
    let broker = Broker::start_with([("events", PARTITION_COUNT + 1), ("invalid", 1)]);
    broker.produce([(0, format_event(0)), (PARTITION_COUNT, format_event_with(1, "extra", json!(1)))]);
    // The consumer waits for its dead letter until a competitor, which drops the column, has committed that message.
    let errors = [RDKafkaRespErr::RD_KAFKA_RESP_ERR_NOT_ENOUGH_REPLICAS; 10_000];
    broker.get_mock().request_errors(RDKafkaApiKey::Produce, &errors);
    let consumer =
        shell.spawn(&broker.format_command("--until-end --partitions 0 --threads 2 --dead-letter-topic invalid"));
    wait_for_event_count(&shell, 2);
    shell.run(&broker.format_command(&format!("--until-end --partitions {PARTITION_COUNT} --rename extra=")));
    send_signal(&consumer, Signal::STOP);
    broker.get_mock().clear_request_errors(RDKafkaApiKey::Produce);
    broker.produce([(PARTITION_COUNT, format_event(2))]);
    send_signal(&consumer, Signal::CONT);
    wait_for_success(consumer);
    assert_eq!(shell.count_events("ads"), 4);
}

#[test]
fn a_message_that_the_nodes_refuse_is_a_dead_letter() {
    const MAX_EVENT_TYPE_COUNT: usize = 10_000;
    let (mut shell, broker) = (Shell::create_offline(), Broker::start());
    let _cluster = shell.start_cluster_with(1, "-- --memory-limit 1GiB");
    let rows: String = (1..MAX_EVENT_TYPE_COUNT).map(|index| format!("ana,2026-11-01,type{index}\n")).collect();
    shell.write_file("types.csv", format!("user_id,timestamp,event_type\nana,2026-11-01,click\n{rows}"));
    shell.run("load ads types.csv --append");
    let messages = [format_event(0), format_event_with(1, "event_type", json!("excess")), format_event(2)];
    broker.produce(messages.map(|message| (0, message)));
    let summary = shell.run_json(&broker.format_command("--until-end --dead-letter-topic invalid"));
    assert_eq!((&summary["dead_letter_count"], &summary["event_count"]), (&json!(1), &json!(2)));
    assert_contains(
        broker.read_dead_letters().poll(WAIT_TIMEOUT).unwrap().unwrap().payload_view::<str>().unwrap().unwrap(),
        &["excess"],
    );
}

#[test]
fn an_idle_consumer_notices_that_its_dataset_was_recreated() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    let mut consumer = Background::discard_log(shell.spawn(&broker.format_command("")));
    broker.produce_events(0..30);
    wait_for_event_count(&shell, 31);
    send_signal(&consumer.0, Signal::STOP);
    shell.run("dataset drop ads --yes");
    shell.run("load ads first.csv");
    send_signal(&consumer.0, Signal::CONT);
    // It exits instead if it has seen the dataset missing.
    let has_noticed =
        || Ok(consumer.0.try_wait()?.is_some_and(|status| !status.success()) || shell.count_events("ads") == 31);
    wait_until("the consumer reads the topic again", has_noticed).unwrap();
}

#[test]
fn messages_with_many_sparse_properties_are_committed() {
    const PROPERTY_COUNT: i32 = 1000;
    const MESSAGE_COUNT: i32 = 40_000;
    let (shell, broker) = (Shell::start_cluster(1), Broker::start());
    let row: String = (0..PROPERTY_COUNT).map(|index| format!(r#""metric{index}":1.5,"#)).collect();
    shell.write_file("first.ndjson", format_event(-1).replacen('{', &format!("{{{row}"), 1));
    shell.run("load ads first.ndjson");
    let format_message = |id| (0, format_event_with(id, &format!("metric{}", id % PROPERTY_COUNT), json!(1.5)));
    broker.produce(Vec::from_iter((0..MESSAGE_COUNT).map(format_message)));
    assert_eq!(shell.run_json(&broker.format_command("--until-end"))["event_count"], MESSAGE_COUNT);
    assert_eq!(shell.run_json(&broker.format_command("--until-end"))["event_count"], 0);
}

#[test]
fn the_first_value_decides_the_type_of_an_untyped_property() {
    let (shell, broker) = (Shell::start_cluster(1), Broker::start());
    shell.write_file("first.csv", "user_id,timestamp,event_type,coupon\nana,2026-11-01T09:00:00Z,view,\n");
    shell.run("load ads first.csv");
    let coupons = [json!(10), json!("SAVE10"), json!(20)];
    broker.produce(Vec::from_iter((0..).zip(coupons).map(|(id, coupon)| (0, format_event_with(id, "coupon", coupon)))));
    assert_contains(&shell.run_failing(&broker.format_command("--until-end")), &["partition 0, offset 1", "SAVE10"]);
    shell.run(&broker.format_command("--until-end --dead-letter-topic invalid"));
    assert_eq!(shell.count_events("ads"), 3);
    let dead_letters = broker.read_dead_letters();
    let message = dead_letters.poll(WAIT_TIMEOUT).unwrap().unwrap();
    assert_contains(message.payload_view::<str>().unwrap().unwrap(), &["SAVE10"]);
}

#[test]
fn a_declared_property_is_never_the_event_id() {
    let (shell, broker) = (Shell::start_cluster(1), Broker::start());
    shell.write_file("first.ndjson", format_event_with(0, "EventID", json!("concert")));
    shell.run("dataset put ads EventID=string --append");
    shell.run("load ads first.ndjson");
    broker.produce([(0, format_event(1).replace(r#""event_id":1"#, r#""EventID":"concert""#))]);
    shell.run(&broker.format_command("--until-end"));
    let rows = shell.query_rows("ads", json!({"type": "count", "breakdown": ["EventID"]}));
    assert_eq!((&rows[0]["group"], &rows[0]["events"]), (&json!(["concert"]), &json!(2)));
}

#[test]
fn dead_letters_of_a_refused_record_batch_are_sent_whole() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    broker.produce((0..10).map(|id| (0, format!("invalid {id}"))));
    broker.get_mock().request_errors(RDKafkaApiKey::Produce, &[RDKafkaRespErr::RD_KAFKA_RESP_ERR_MSG_SIZE_TOO_LARGE]);
    let summary = shell.run_json(&broker.format_command("--until-end --dead-letter-topic invalid"));
    assert_eq!(summary["dead_letter_count"], 10);
    let dead_letters = broker.read_dead_letters();
    for _ in 0..10 {
        let message = dead_letters.poll(WAIT_TIMEOUT).unwrap().unwrap();
        assert!(message.headers().unwrap().iter().all(|header| header.key != "userseq-original-bytes"));
    }
}

/// Listens on a loopback port and closes every connection. Returns the port and the number of connections.
fn start_closing_listener() -> (u16, Arc<AtomicUsize>) {
    let (listener, connection_count) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(AtomicUsize::new(0)));
    let result = (listener.local_addr().unwrap().port(), Arc::clone(&connection_count));
    std::thread::spawn(move || {
        for _connection in listener.incoming() {
            connection_count.fetch_add(1, Ordering::SeqCst);
        }
    });
    result
}

#[test]
fn a_worker_does_not_return_to_a_failed_node() {
    let (shell, broker, (port, connection_count)) = (start_cluster(1), Broker::start(), start_closing_listener());
    let options = format!("--threads 1 --url 127.0.0.1:{port},{}", shell.url.as_ref().unwrap());
    let _consumer = Background::discard_log(shell.spawn(&broker.format_command(&options)));
    let counts = [0, 1].map(|id| {
        broker.produce_events(id..id + 1);
        wait_for_event_count(&shell, 2 + id as u64);
        connection_count.load(Ordering::SeqCst)
    });
    assert!(counts[0] > 0 && counts[1] == counts[0], "{counts:?}");
}

#[test]
fn an_unreachable_group_coordinator_causes_no_reconnection() {
    if run_in_own_process("consume::faults::an_unreachable_group_coordinator_causes_no_reconnection") {
        return;
    }
    let (shell, broker) = (start_cluster(1), Broker::start_brokers(2, TOPICS));
    let mock = broker.get_mock();
    (0..PARTITION_COUNT).for_each(|partition| mock.partition_leader("events", partition, Some(1)).unwrap());
    mock.coordinator(MockCoordinator::Group("userseq".to_owned()), 2).unwrap();
    broker.produce_events(0..30);
    mock.broker_down(2).unwrap();
    let first_address = broker.address.split(',').next().unwrap();
    let output = shell.run_to_exit(&format!("consume ads --brokers {first_address} --topic events --until-end"));
    let warnings = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success() && !warnings.contains("GroupCoordinator"), "{warnings}");
    assert_eq!(shell.count_events("ads"), 31);
}
