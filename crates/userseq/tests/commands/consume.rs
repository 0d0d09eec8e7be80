//! `userseq consume`, against librdkafka's own broker, which runs in this process on a loopback port. The
//! ignored test needs `tansu` on the `PATH`: `cargo install tansu@0.6.0 --locked --features dynostore`.

use std::any::Any;
use std::net::TcpStream;
use std::ops::Range;
use std::process::{Child, Command, Stdio};

use rdkafka::admin::{AdminClient, AdminOptions, NewTopic, TopicReplication};
use rdkafka::bindings::{
    rd_kafka_handle_mock_cluster, rd_kafka_mock_broker_set_host_port, rd_kafka_mock_partition_delete_records,
    rd_kafka_mock_topic_delete,
};
use rdkafka::consumer::{BaseConsumer, Consumer};
use rdkafka::message::Headers;
use rdkafka::mocking::MockCluster;
use rdkafka::producer::{BaseProducer, BaseRecord, DefaultProducerContext, Producer};
use rdkafka::types::{RDKafkaApiKey, RDKafkaRespErr};
use rdkafka::{ClientConfig, Message, Offset, TopicPartitionList};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;
use userseq_testkit::cluster::{WAIT_TIMEOUT, reserve_ports, wait_until};

use crate::shell::{Background, Shell, assert_contains, format_purchases, wait_for_success};

mod checksum_proxy;
mod faults;

const PARTITION_COUNT: i32 = 3;
const TOPICS: [(&str, i32); 2] = [("events", PARTITION_COUNT), ("invalid", 1)];

/// A server with [`TOPICS`].
struct Broker {
    address: String,
    producer: BaseProducer,
    server: Box<dyn Any>,
}

impl Broker {
    fn start() -> Self {
        Self::start_with(TOPICS)
    }

    fn start_with(topics: [(&str, i32); 2]) -> Self {
        Self::start_brokers(1, topics)
    }

    fn start_brokers(broker_count: u8, topics: [(&str, i32); 2]) -> Self {
        let owner: BaseProducer =
            ClientConfig::new().set("test.mock.num.brokers", broker_count.to_string()).create().unwrap();
        let cluster = owner.client().mock_cluster().unwrap();
        topics.iter().for_each(|(name, partition_count)| cluster.create_topic(name, *partition_count, 1).unwrap());
        let address = cluster.bootstrap_servers();
        drop(cluster);
        Self::connect(address, owner)
    }

    /// Starts a broker whose transaction markers have valid checksums.
    fn start_transactional() -> Self {
        let broker = Self::start();
        let port = checksum_proxy::start_checksum_proxy(broker.address.clone());
        // SAFETY: as in `delete_partition_messages_before`.
        unsafe {
            let cluster = rd_kafka_handle_mock_cluster(broker.get_owner().native_ptr());
            rd_kafka_mock_broker_set_host_port(cluster, 1, c"127.0.0.1".as_ptr(), port.into());
        }
        let address = format!("127.0.0.1:{port}");
        Self { producer: create_config(&address).create().unwrap(), address, server: broker.server }
    }

    fn get_owner(&self) -> &rdkafka::client::Client<DefaultProducerContext> {
        self.server.downcast_ref::<BaseProducer>().unwrap().client()
    }

    fn get_mock(&self) -> MockCluster<'_, DefaultProducerContext> {
        self.get_owner().mock_cluster().unwrap()
    }

    fn recreate_topic(&mut self) {
        // SAFETY: as in `delete_messages_before`.
        let outcome = unsafe {
            rd_kafka_mock_topic_delete(rd_kafka_handle_mock_cluster(self.get_owner().native_ptr()), c"events".as_ptr())
        };
        assert_eq!(outcome, RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR);
        self.get_mock().create_topic("events", PARTITION_COUNT, 1).unwrap();
        self.producer = create_config(&self.address).create().unwrap();
    }

    /// Does what retention does to partition 0.
    fn delete_messages_before(&self, offset: i64) {
        self.delete_partition_messages_before(0, offset);
    }

    fn delete_partition_messages_before(&self, partition: i32, offset: i64) {
        // SAFETY: the owner and its cluster outlive the call, and the name ends with a zero byte.
        let outcome = unsafe {
            let cluster = rd_kafka_handle_mock_cluster(self.get_owner().native_ptr());
            rd_kafka_mock_partition_delete_records(cluster, c"events".as_ptr(), partition, offset)
        };
        assert_eq!(outcome, RDKafkaRespErr::RD_KAFKA_RESP_ERR_NO_ERROR);
    }

    fn start_tansu() -> Self {
        let mut port_reservations = Vec::new();
        let address = format!("127.0.0.1:{}", reserve_ports(1, &mut port_reservations));
        let (mut command, url) = (Command::new("tansu"), format!("tcp://{address}"));
        command.args([
            "broker",
            "--storage-engine=memory://tansu/",
            "--listener-url",
            &url,
            "--advertised-listener-url",
            &url,
        ]);
        let process =
            Background(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().expect("cannot run tansu"));
        wait_until("the broker listens", || Ok(TcpStream::connect(&address).is_ok())).unwrap();
        let admin: AdminClient<_> = create_config(&address).create().unwrap();
        let topics =
            TOPICS.map(|(name, partition_count)| NewTopic::new(name, partition_count, TopicReplication::Fixed(1)));
        let outcomes = futures::executor::block_on(admin.create_topics(&topics, &AdminOptions::new())).unwrap();
        assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
        Self::connect(address, (process, port_reservations))
    }

    fn connect(address: String, server: impl Any) -> Self {
        let producer = create_config(&address)
            .set("compression.type", "zstd")
            .set("message.max.bytes", "10000000")
            .create()
            .unwrap();
        Self { address, producer, server: Box::new(server) }
    }

    fn produce(&self, messages: impl IntoIterator<Item = (i32, String)>) {
        for (partition, value) in messages {
            self.producer.send(BaseRecord::<(), _>::to("events").partition(partition).payload(&value)).unwrap();
        }
        self.producer.flush(WAIT_TIMEOUT).unwrap();
    }

    /// Commits one transaction in partition 0. Its marker takes the offset after the messages.
    fn produce_transaction(&self, ids: Range<i32>) {
        let producer: BaseProducer = create_config(&self.address).set("transactional.id", "test").create().unwrap();
        producer.init_transactions(WAIT_TIMEOUT).and_then(|()| producer.begin_transaction()).unwrap();
        for id in ids {
            producer.send(BaseRecord::<(), _>::to("events").partition(0).payload(&format_event(id))).unwrap();
        }
        producer.commit_transaction(WAIT_TIMEOUT).unwrap();
    }

    fn produce_events(&self, ids: Range<i32>) {
        self.produce(ids.map(|id| (id % PARTITION_COUNT, format_event(id))));
    }

    fn read_dead_letters(&self) -> BaseConsumer {
        // `poll` returns `None` before its timeout when it handles the outcome of an automatic offset commit.
        let consumer: BaseConsumer =
            create_config(&self.address).set("group.id", "test").set("enable.auto.commit", "false").create().unwrap();
        let mut assignment = TopicPartitionList::new();
        assignment.add_partition_offset("invalid", 0, Offset::Beginning).unwrap();
        consumer.assign(&assignment).unwrap();
        consumer
    }

    fn format_command(&self, options: &str) -> String {
        format!("consume ads --brokers {} --topic events {options}", self.address)
    }
}

fn create_config(address: &str) -> ClientConfig {
    ClientConfig::new().set("bootstrap.servers", address).clone()
}

fn format_event(id: i32) -> String {
    json!({"user_id": id, "timestamp": "2026-11-01T10:00:00Z", "event_type": "click", "event_id": id}).to_string()
}

/// Starts a cluster whose dataset `ads` has one event.
fn start_cluster(node_count: u16) -> Shell {
    let shell = Shell::start_cluster(node_count);
    shell.write_file("first.csv", format_purchases(&[(1, "1.5")]));
    shell.run("load ads first.csv");
    shell
}

fn wait_for_event_count(shell: &Shell, expected_count: u64) {
    wait_until("the events are visible", || Ok(shell.count_events("ads") >= expected_count)).unwrap();
    assert_eq!(shell.count_events("ads"), expected_count);
}

fn send_signal(process: &Child, signal: Signal) {
    kill_process(Pid::from_child(process), signal).unwrap();
}

#[test]
fn consumers_that_are_killed_or_compete_lose_no_message() {
    let (mut shell, broker) = (start_cluster(3), Broker::start());
    for round in 0..6 {
        let _consumers = [0, 1].map(|_| Background(shell.spawn(&broker.format_command(""))));
        broker.produce_events(round * 1000..round * 1000 + 500);
        let minimum_count = u64::try_from(round).unwrap() * 1000 + 2;
        wait_until("a consumer commits", || Ok(shell.count_events("ads") >= minimum_count)).unwrap();
        broker.produce_events(round * 1000 + 500..(round + 1) * 1000);
        if round == 2 {
            let cluster = shell.cluster.as_mut().unwrap();
            cluster.kill_node(0).and_then(|()| cluster.restart_node(0)).unwrap();
        }
    }
    shell.run(&broker.format_command("--until-end"));
    wait_for_event_count(&shell, 6001);
    assert_eq!(shell.run_json(&broker.format_command("--until-end"))["event_count"], 0);
}

/// Duplicate removal would hide a second commit, so the events are erased before the paused consumer resumes.
#[test]
fn a_paused_consumer_cannot_commit_messages_again() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    let paused_consumer = Background(shell.spawn(&broker.format_command("")));
    broker.produce_events(0..30);
    wait_for_event_count(&shell, 31);
    send_signal(&paused_consumer.0, Signal::STOP);
    broker.produce_events(30..60);
    assert_eq!(shell.run_json(&broker.format_command("--until-end"))["event_count"], 30);
    shell.run("erase ads --before 2026-12-01T00:00:00Z --yes");
    wait_until("the erasure is visible", || Ok(shell.count_events("ads") == 0)).unwrap();

    broker.produce_events(60..63);
    send_signal(&paused_consumer.0, Signal::CONT);
    wait_for_event_count(&shell, 3);
}

#[test]
fn invalid_messages_stop_the_consumer_or_go_to_the_dead_letter_topic() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    let invalid_values = [
        format_event(1).replace("2026-11-01T10:00:00Z", "yesterday"),
        "user_id,timestamp".to_owned(),
        format!("{}\n{}", format_event(2), format_event(3)),
        format_event(4).replace("event_id", "undeclared"),
        String::new(),
    ];
    let valid_values = (10..).map(|id| format_event(id).replace(',', ",\r\n"));
    let values = valid_values.zip(invalid_values.clone()).flat_map(<[String; 2]>::from);
    broker.produce(values.map(|value| (0, value)));
    let error = shell.run_failing(&broker.format_command("--until-end"));
    assert_contains(&error, &["partition 0, offset 1", "\"timestamp\"", "\"yesterday\"", "--dead-letter-topic"]);

    let command = broker.format_command("--until-end --dead-letter-topic invalid");
    assert_eq!(shell.run_json(&command)["dead_letter_count"], 5);
    assert_eq!(shell.count_events("ads"), 6);
    let consumer = broker.read_dead_letters();
    for (index, expected_value) in invalid_values.iter().enumerate() {
        let message = consumer.poll(WAIT_TIMEOUT).unwrap().unwrap();
        assert_eq!(message.payload().unwrap_or_default(), expected_value.as_bytes());
        let offset = message.headers().unwrap().iter().find(|header| header.key == "userseq-offset").unwrap();
        assert_eq!(offset.value.unwrap(), (2 * index + 1).to_string().as_bytes());
    }

    // A batch without any valid message advances the offsets too.
    broker.produce([(1, "{".to_owned())]);
    assert_eq!(shell.run_json(&command)["dead_letter_count"], 1);
    assert_eq!(shell.run_json(&command)["dead_letter_count"], 0);
}

#[test]
fn the_decimal_separator_of_the_dataset_invalidates_only_messages_with_another() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    shell.write_file("first.csv", "user_id,timestamp,event_type,price\nben,2026-11-01,buy,0.5\n");
    shell.run("load ads first.csv --add-columns --append");
    let format_row =
        |price| json!({"user_id": "ana", "timestamp": "2026-11-01", "event_type": "buy", "price": price}).to_string();
    broker.produce(["1.250", "3,5", "2.125"].map(|price| (0, format_row(price))));
    let summary = shell.run_json(&broker.format_command("--until-end --dead-letter-topic invalid"));
    assert_eq!((&summary["event_count"], &summary["dead_letter_count"]), (&json!(2), &json!(1)));
}

#[test]
fn a_message_that_is_stored_with_another_spelling_stops_the_consumer() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    let format_row = |event_type: &str, due: &str| {
        format!(r#"{{"user_id": "ana", "timestamp": "2026-11-01", "event_type": {event_type}, "due": "{due}"}}"#)
    };
    let stored_rows = [format_row("\"101.0\"", "soon"), format_row("7", "2026-03-01T10:00:00Z")];
    shell.write_file("stored.ndjson", stored_rows.join("\n"));
    shell.run("load ads stored.ndjson --add-columns");
    assert_eq!(shell.count_events("ads"), 3);
    let rows = [format_row("101.0", "soon"), format_row("7", "2026-03-01 10:00:00"), format_row("8", "2026-03-01")];
    broker.produce(rows.map(|row| (0, row)));
    for options in ["--until-end", "--until-end --dead-letter-topic invalid"] {
        assert_contains(&shell.run_failing(&broker.format_command(options)), &["--key", "--append"]);
    }
    assert_eq!(shell.count_events("ads"), 3);
}

#[test]
fn an_offset_that_the_topic_lacks_is_an_error() {
    let (shell, broker, recreated_broker) = (start_cluster(1), Broker::start(), Broker::start());
    broker.produce_events(0..30);
    assert_eq!(shell.run_json(&broker.format_command("--until-end --partitions 0,2"))["event_count"], 20);
    assert_contains(&shell.run_failing(&broker.format_command("--partitions 7")), &["no partition 7"]);
    recreated_broker.produce_events(100..103);
    assert_contains(&shell.run_failing(&recreated_broker.format_command("--until-end")), &["--source"]);
    assert_eq!(shell.run_json(&recreated_broker.format_command("--until-end --source second"))["event_count"], 3);
}

#[test]
fn a_recreated_topic_that_has_passed_the_offsets_is_an_error() {
    let (shell, broker, recreated_broker) = (start_cluster(1), Broker::start(), Broker::start());
    broker.produce_events(0..30);
    shell.run(&broker.format_command("--until-end"));
    recreated_broker.produce_events(100..200);
    let error = shell.run_failing(&recreated_broker.format_command("--until-end"));
    assert_contains(&error, &["recreated or truncated", "offset 9 ", "--source"]);
    assert_eq!(shell.count_events("ads"), 31);
}

#[test]
fn a_topic_that_is_recreated_under_a_running_consumer_is_an_error() {
    let (shell, mut broker) = (start_cluster(1), Broker::start());
    let mut consumer = Background(shell.spawn(&broker.format_command("")));
    broker.produce_events(0..30);
    wait_for_event_count(&shell, 31);
    send_signal(&consumer.0, Signal::STOP);
    broker.recreate_topic();
    broker.produce_events(100..200);
    send_signal(&consumer.0, Signal::CONT);
    wait_until(
        "the consumer stops or skips",
        || Ok(consumer.0.try_wait()?.is_some() || shell.count_events("ads") > 31),
    )
    .unwrap();
    assert_eq!(shell.count_events("ads"), 31);
    assert_contains(&std::io::read_to_string(consumer.0.stderr.take().unwrap()).unwrap(), &["recreated"]);
}

/// `broker_down` closes the listener and binds its port again, and aborts the process if that fails. A child that another
/// test is spawning holds the old listener until its `exec`, so a test that calls it needs a process of its own.
/// Returns `false` in that process, and `true` once the test has passed there.
fn run_in_own_process(test_name: &str) -> bool {
    const ISOLATION_VARIABLE: &str = "USERSEQ_TEST_IS_ISOLATED";
    if std::env::var_os(ISOLATION_VARIABLE).is_some() {
        return false;
    }
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.args(["--exact", test_name]).env(ISOLATION_VARIABLE, "1");
    let output = command.stderr(Stdio::inherit()).output().unwrap();
    assert_contains(&String::from_utf8_lossy(&output.stdout), &["ok. 1 passed"]);
    true
}

#[test]
fn a_consumer_outlasts_an_outage_of_the_broker() {
    if run_in_own_process("consume::a_consumer_outlasts_an_outage_of_the_broker") {
        return;
    }
    let (shell, broker) = (start_cluster(1), Broker::start());
    let _consumer = Background::discard_log(shell.spawn(&broker.format_command("")));
    for round in 1..=2 {
        broker.produce_events(round * 100..round * 100 + 30);
        wait_for_event_count(&shell, 1 + 30 * round as u64);
        broker.get_mock().broker_down(1).and_then(|()| broker.get_mock().broker_up(1)).unwrap();
    }
}

#[test]
fn retention_is_a_loss_only_if_it_deleted_unread_messages() {
    let (shell, broker) = (start_cluster(1), Broker::start_transactional());
    let command = broker.format_command("--until-end");
    broker.produce_transaction(1..2);
    assert_eq!(shell.run_json(&command)["event_count"], 1);
    broker.delete_messages_before(2);
    assert_eq!(shell.run_json(&command)["event_count"], 0);

    broker.produce([(0, format_event(2))]);
    broker.produce([(0, format_event(3))]);
    broker.delete_messages_before(3);
    assert_contains(&shell.run_failing(&command), &["deleted offsets 2 to 2 of partition 0", "auto.offset.reset"]);
    shell.write_file("kafka.properties", "auto.offset.reset=earliest");
    assert_eq!(shell.run_json(&format!("{command} --kafka-config kafka.properties"))["event_count"], 1);
}

#[test]
fn an_option_whose_column_the_first_messages_lack_is_reported() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    broker.produce_events(0..3);
    let output = shell.run_to_exit(&broker.format_command("--until-end --user-id acount,user_id"));
    assert_contains(&String::from_utf8_lossy(&output.stderr), &["warning: topic \"events\": no column \"acount\""]);
    assert_eq!(shell.count_events("ads"), 4);
}

#[test]
fn a_tombstone_is_skipped() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    broker.producer.send(BaseRecord::<_, ()>::to("events").partition(0).key("deleted")).unwrap();
    broker.produce_events(0..3);
    assert_eq!(shell.run_json(&broker.format_command("--until-end"))["event_count"], 3);
}

#[test]
fn a_large_invalid_message_is_a_dead_letter_and_is_cut_if_the_broker_refuses_it() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    let value = format_event(1).replace("2026-11-01T10:00:00Z", &"x".repeat(2_000_000));
    let dead_letters = broker.read_dead_letters();
    for errors in [&[][..], &[RDKafkaRespErr::RD_KAFKA_RESP_ERR_MSG_SIZE_TOO_LARGE]] {
        broker.produce([(0, value.clone())]);
        broker.get_mock().request_errors(RDKafkaApiKey::Produce, errors);
        let summary = shell.run_json(&broker.format_command("--until-end --dead-letter-topic invalid"));
        assert_eq!(summary["dead_letter_count"], 1);
        let message = dead_letters.poll(WAIT_TIMEOUT).unwrap().unwrap();
        let is_cut = message.headers().unwrap().iter().any(|header| header.key == "userseq-original-bytes");
        assert!(value.as_bytes().starts_with(message.payload().unwrap()));
        assert_eq!([is_cut, message.payload().unwrap().len() < value.len()], [!errors.is_empty(); 2]);
    }
}

#[test]
fn no_permission_for_a_consumer_group_is_needed() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    broker.produce_events(0..30);
    let errors = [RDKafkaRespErr::RD_KAFKA_RESP_ERR_GROUP_AUTHORIZATION_FAILED; 1000];
    broker.get_mock().request_errors(RDKafkaApiKey::FindCoordinator, &errors);
    assert_eq!(shell.run_json(&broker.format_command("--until-end"))["event_count"], 30);
}

#[test]
fn a_failed_authentication_is_explained() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    let properties = "security.protocol=sasl_plaintext\nsasl.mechanism=PLAIN\nsasl.username=a\nsasl.password=b";
    shell.write_file("kafka.properties", properties);
    assert_contains(&shell.run_failing(&broker.format_command("--kafka-config kafka.properties")), &["SASL"]);
}

#[cfg(feature = "kafka-tls")]
#[test]
fn messages_and_dead_letters_travel_over_tls_with_scram() {
    use crate::kafka_gateway::{Gateway, PASSWORD, USERNAME};

    let (shell, broker) = (start_cluster(1), Broker::start());
    broker.produce_events(0..30);
    broker.produce([(0, "invalid".to_owned())]);
    let [gateway, other_gateway] = [(); 2].map(|()| Gateway::start(broker.address.clone()).unwrap());
    broker.get_mock().apiversion(RDKafkaApiKey::ApiVersion, Some(0), Some(2)).unwrap();
    // SAFETY: as in `delete_messages_before`.
    unsafe {
        let cluster = rd_kafka_handle_mock_cluster(broker.get_owner().native_ptr());
        rdkafka::bindings::rd_kafka_mock_broker_set_host_port(cluster, 1, c"127.0.0.1".as_ptr(), gateway.port.into());
    }
    let configure_command = |authority: &Gateway, password: &str| {
        let mechanism = "security.protocol=sasl_ssl\nssl.ca.location=authority.pem\nsasl.mechanism=SCRAM-SHA-256";
        shell.write_file("authority.pem", &authority.certificate_pem);
        shell
            .write_file("kafka.properties", format!("{mechanism}\nsasl.username={USERNAME}\nsasl.password={password}"));
        let options = "--until-end --dead-letter-topic invalid --kafka-config kafka.properties";
        format!("consume ads --brokers 127.0.0.1:{} --topic events {options}", gateway.port)
    };
    assert_contains(&shell.run_failing(&configure_command(&other_gateway, PASSWORD)), &["certificate verify failed"]);
    assert_contains(&shell.run_failing(&configure_command(&gateway, "wrong")), &["SASL", "invalid credentials"]);
    let summary = shell.run_json(&configure_command(&gateway, PASSWORD));
    assert_eq!([&summary["event_count"], &summary["dead_letter_count"]], [30, 1]);
    assert_eq!(shell.count_events("ads"), 31);
}

/// Only the message before the stored offset differs, as after an unclean leader election.
#[test]
fn a_truncated_log_is_an_error_before_and_after_it_passes_the_offset() {
    let (shell, broker, truncated_broker) = (start_cluster(1), Broker::start(), Broker::start());
    let produce = |broker: &Broker, ids: Range<i32>| {
        for id in ids {
            let value = format_event(id);
            let record = BaseRecord::<(), _>::to("events").partition(0).timestamp(1).payload(&value);
            broker.producer.send(record).unwrap();
        }
        broker.producer.flush(WAIT_TIMEOUT).unwrap();
    };
    produce(&broker, 0..10);
    shell.run(&broker.format_command("--until-end"));
    produce(&truncated_broker, 0..9);
    let command = truncated_broker.format_command("--until-end");
    assert_contains(&shell.run_failing(&command), &["recreated or truncated", "it ends at offset 9, before 10"]);
    produce(&truncated_broker, 100..105);
    assert_contains(&shell.run_failing(&command), &["recreated or truncated", "offset 9 holds another message"]);
    assert_eq!(shell.count_events("ads"), 11);
}

/// The mock cannot add partitions, so a second broker stands for the grown topic.
#[test]
fn consumers_that_divide_a_topic_read_its_added_partitions() {
    let (shell, broker, grown_broker) =
        (start_cluster(1), Broker::start(), Broker::start_with([("events", 7), ("invalid", 1)]));
    shell.run(&broker.format_command("--until-end --partitions 0"));
    grown_broker.produce((0..7).map(|partition| (partition, format_event(partition))));
    for (partitions, expected_count) in [("0", 3), ("1,2", 4)] {
        let summary = shell.run_json(&grown_broker.format_command(&format!("--until-end --partitions {partitions}")));
        assert_eq!(summary["event_count"], expected_count);
    }
}

#[test]
fn the_lag_metric_covers_partitions_that_nobody_reads() {
    let (shell, broker, mut port_reservations) = (start_cluster(1), Broker::start(), Vec::new());
    let address = format!("127.0.0.1:{}", reserve_ports(1, &mut port_reservations));
    broker.produce_events(0..30);
    let _consumer =
        Background(shell.spawn(&broker.format_command(&format!("--partitions 0,1 --metrics-listen {address}"))));
    wait_for_event_count(&shell, 21);
    let metrics = wait_for_success(shell.spawn_script(&format!("curl --silent --fail {address}/metrics")));
    for (partition, lag) in [(0, 0), (1, 0), (2, 10)] {
        let labels = format!(r#"dataset="ads",topic="events",partition="{partition}""#);
        assert_contains(&metrics, &[&format!("userseq_consumer_lag_messages{{{labels}}} {lag}\n")]);
        assert_contains(&metrics, &[&format!("userseq_consumer_committed_offset{{{labels}}} {}\n", 10 - lag)]);
    }
}

#[test]
fn a_restored_dataset_resumes_at_the_offsets_of_its_snapshot() {
    let (shell, broker) = (start_cluster(1), Broker::start());
    let consume = broker.format_command("--until-end");
    broker.produce_events(0..30);
    shell.run(&consume);
    let snapshot = shell.run_json("erase ads 7 --yes")["sequence"].take();
    broker.produce_events(30..40);
    shell.run(&consume);
    shell.run(&format!("backup ads backup --snapshot {snapshot}"));

    shell.run("erase ads --before 2026-12-01T00:00:00Z --yes");
    assert_contains(&shell.run_failing("restore ads backup"), &["offset 14 of partition 0", "new dataset"]);
    shell.run("dataset drop ads --yes");
    assert_eq!(shell.run_json("restore ads backup")["event_count"], 30);
    // Reading from the start would bring user 7 back, and reading from the newest offsets would lose ten events.
    assert_eq!(shell.run_json(&consume)["event_count"], 10);
    assert_eq!(shell.count_events("ads"), 40);

    let recreated_broker = Broker::start();
    recreated_broker.produce_events(100..200);
    shell.run("restore copy backup");
    assert_contains(
        &shell.run_failing(&recreated_broker.format_command("--until-end").replace("consume ads", "consume copy")),
        &["recreated"],
    );
}

/// Tansu 0.6.0 skips the rest of a producer's batch if a fetch starts inside it, so no consumer is killed here.
#[test]
#[ignore = "needs Tansu"]
fn tansu_delivers_messages_and_takes_dead_letters() {
    let (shell, broker) = (start_cluster(1), Broker::start_tansu());
    let command = broker.format_command("--until-end --dead-letter-topic invalid");
    broker.produce_events(0..3000);
    broker.produce([(1, "{".to_owned())]);
    let summary = shell.run_json(&command);
    assert_eq!([&summary["event_count"], &summary["dead_letter_count"]], [3000, 1]);
    broker.produce_events(3000..3030);
    assert_eq!(shell.run_json(&command)["event_count"], 30);
    assert_eq!(shell.count_events("ads"), 3031);
}
