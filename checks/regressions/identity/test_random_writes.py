"""Seeded writes of the same events through every format and client, with faults: each counts right or is refused whole."""

import csv
import io
import itertools
import json
import random
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

import pyarrow
import pyarrow.parquet
import pytest
from userseq import Client, DeliveryError, RequestError

from support.harness import Cluster, wait_until
from support.kafka_broker import KafkaBroker

PROPERTIES = {"auction_id": "integer", "campaign": "string", "revenue": "integer"}
COLUMNS = ["user_id", "timestamp", "event_type", "event_id", *PROPERTIES]
DECLARATIONS = {
    "ids": {},
    "key": {"key": ["auction_id"]},
    "ids_or_key": {"key": ["auction_id"], "append": True},
    "append": {"append": True},
    "undeclared": {},
}
ID_COLUMNS = {
    "ids": [["event_id"]],
    "key": [["auction_id"]],
    "ids_or_key": [["event_id"], ["auction_id"], ["event_id", "auction_id"]],
}
CONTENT_TYPES = {
    "csv": "text/csv",
    "ndjson": "application/x-ndjson",
    "parquet": "application/vnd.apache.parquet",
    "arrow": "application/vnd.apache.arrow.stream",
}
BULK_CLIENTS = ["load", "load_add", "http_slices", "python_load"]
LIVE_CLIENTS = ["ingest_stdin", "http_batch", "python_ingest", "python_producer", "kafka"]
CLIENTS = [*BULK_CLIENTS, "ingest_file", *LIVE_CLIENTS]
# Each write has rows of one day, and the days are more than 48 hours apart.
DAYS = ["2026-03-01", "2026-03-08", "2026-03-15"]
CLICK, PURCHASE = {"event": "click"}, {"event": "purchase"}
QUERIES = [
    {"type": "count", "sum": "revenue"},
    {"type": "funnel", "steps": [CLICK, PURCHASE]},
    {"type": "attribution", "conversion": PURCHASE, "touches": [CLICK], "models": ["first_touch", "last_touch"]},
]


@dataclass
class Write:
    name: str
    client: str
    file_format: str
    rows: list
    idempotency_key: str | None


def get_position(row):
    return row["user_id"], row["timestamp"][:19], row["event_type"]


def get_values(row):
    return *get_position(row), *map(row.get, COLUMNS[3:])


def generate_writes(generator, mode, round_count):
    """Each round uses every client. Some writes repeat an earlier one, or send its rows in another way."""
    positions = list(itertools.product(["7", "07", "ann", "bob", "cat", "dan"], range(3), ["click", "purchase"]))
    events = list(enumerate(generator.choices(positions, k=100)))
    writes = []
    for client in itertools.chain(*(generator.sample(CLIENTS, len(CLIENTS)) for _ in range(round_count))):
        day, names = generator.choice(DAYS), generator.sample(["campaign", "revenue"], generator.randint(0, 2))
        rows, id_names = [], generator.choice(ID_COLUMNS.get(mode, [[]]))
        for number, (user_id, second, event_type) in generator.sample(events, generator.choice([4, 4, 30, 80])):
            values = {"campaign": generator.choice(["a", "b", None]), "revenue": generator.choice([0, 5, None])}
            row = {"user_id": user_id, "timestamp": f"{day}T10:00:0{second}Z", "event_type": event_type}
            row |= {name: f"e{number}" if name == "event_id" else number for name in id_names}
            rows += [row | {name: values[name] for name in names}] * generator.choice([1, 1, 1, 2, 3])
        if writes and generator.random() < 0.25:
            rows = generator.choice(writes).rows
        name, file_format = f"write-{len(writes)}", generator.choice(list(CONTENT_TYPES))
        writes.append(
            Write(name, client, file_format, generator.sample(rows, len(rows)), generator.choice([name, None]))
        )
        yield writes[-1]
        if generator.random() < 0.4:
            yield generator.choice(writes)
        if generator.random() < 0.4:
            name, live_client = f"write-{len(writes)}", generator.choice(LIVE_CLIENTS[:3])
            key = None if writes[-1].idempotency_key else name
            writes.append(replace(writes[-1], name=name, client=live_client, idempotency_key=key))
            yield writes[-1]


def has_partial_key(row, other_row):
    """Return whether two ties have one `event_id`, and only one of them has the key."""
    has_same_id = "event_id" in row and row["event_id"] == other_row.get("event_id")
    return has_same_id and ("auction_id" in row) != ("auction_id" in other_row)


class Model:
    """The rules of docs/identity.md."""

    def __init__(self, mode):
        self.mode, self.events, self.loaded_times, self.live_times = mode, {}, set(), set()

    def list_ids(self, write):
        if self.mode in ID_COLUMNS:
            return [row.get("auction_id", row.get("event_id")) for row in write.rows]
        rows = tuple(map(get_values, write.rows))
        match write.client:
            case "load" | "load_add" | "ingest_file":
                source = "file", encode_rows(write.rows, write.file_format)
            case "http_slices" | "python_load":
                source = "file", write.name
            case "http_batch" | "python_ingest":
                source = "batch", frozenset(Counter(rows).items()), write.idempotency_key
            case "ingest_stdin":
                source = "stream", rows[0] if self.mode == "append" else None
            case "python_producer":
                source = "producer", object()
            case _:
                source = "kafka", write.name
        return [(source, row, rows[:index].count(row)) for index, row in enumerate(rows)]

    def apply_write(self, write, stored_counts):
        """Return whether `write` is accepted. `stored_counts` decide only what the rules leave open."""
        rows = {(get_position(row), row_id): row for row, row_id in zip(write.rows, self.list_ids(write), strict=True)}
        times = {(row["timestamp"][:10], row["event_type"]) for row in write.rows}
        if write.client in BULK_CLIENTS or (write.client == "ingest_file" and self.mode not in ID_COLUMNS):
            new_positions = {position for position, _ in rows.keys() - self.events.keys()}
            has_overlap = any(position in new_positions for position, _ in self.events)
            if self.mode == "undeclared" and new_positions and (has_overlap or times & self.live_times):
                return False
            if any(self.has_partial_key(row, rows) for row in rows.values()):
                return False
            self.events |= {identity: self.events.get(identity, {}) | row for identity, row in rows.items()}
            self.loaded_times |= times
        else:
            if self.mode == "undeclared" and not self.live_times and times & self.loaded_times:
                return False
            rows = {identity: row for identity, row in rows.items() if identity not in self.events}
            if self.mode in ID_COLUMNS:
                self.events |= {identity: row for identity, row in rows.items() if not self.has_partial_key(row, {})}
            else:
                self.events |= self.remove_repeats(rows, stored_counts)
            self.live_times |= times
        return True

    def has_partial_key(self, row, replaced_identities):
        events = (event for identity, event in self.events.items() if identity not in replaced_identities)
        return any(get_position(event) == get_position(row) and has_partial_key(row, event) for event in events)

    def count_matches(self, source, values):
        """Return the numbers of stored events that a live row repeats because they are equal, and that it may repeat."""
        equal_count, agreeing_count = 0, 0
        for (position, (stored_source, *_)), event in self.events.items():
            kinds, is_equal = {source[0], stored_source[0]}, get_values(event) == values
            if position != values[:3] or stored_source == source:
                continue
            if kinds == {"batch"}:
                equal_count += is_equal and source[1] == stored_source[1] and None in (source[2], stored_source[2])
            elif self.mode == "undeclared" and kinds & {"stream", "file"}:
                equal_count += is_equal
                agrees = all(None in pair or pair[0] == pair[1] for pair in zip(values, get_values(event), strict=True))
                agreeing_count += "file" in kinds and agrees and not is_equal
        return equal_count, agreeing_count

    def remove_repeats(self, rows, stored_counts):
        added_counts, kept_rows = stored_counts - Counter(map(get_values, self.events.values())), {}
        for source, values in {row_id[:2] for _, row_id in rows}:
            identities = [identity for identity in rows if identity[1][:2] == (source, values)]
            equal_count, agreeing_count = self.count_matches(source, values)
            max_count = max(len(identities) - equal_count, 0)
            # Each message of Kafka may be in a batch of its own.
            min_count = 0 if source[0] == "kafka" and equal_count + agreeing_count else max_count - agreeing_count
            kept_count = max(min_count, min(added_counts[values], max_count))
            kept_rows |= {identity: rows[identity] for identity in identities[len(identities) - kept_count :]}
        return kept_rows


def create_table(rows):
    schema = pyarrow.schema((name, "int64" if PROPERTIES.get(name) == "integer" else "string") for name in rows[0])
    return pyarrow.Table.from_pylist(rows, schema)


def encode_rows(rows, file_format):
    if file_format == "ndjson":
        return "".join(json.dumps(row) + "\n" for row in rows).encode()
    if file_format == "csv":
        csv.writer(text := io.StringIO()).writerows([rows[0], *map(dict.values, rows)])
        return text.getvalue().encode()
    table, output = create_table(rows), io.BytesIO()
    open_writer = pyarrow.parquet.ParquetWriter if file_format == "parquet" else pyarrow.ipc.new_stream
    with open_writer(output, table.schema) as writer:
        writer.write_table(table, 16)
    return output.getvalue()


class WriteError(Exception):
    pass


class Writer:
    """Has one method `send_CLIENT` for each of CLIENTS."""

    def __init__(self, cluster, broker):
        self.cluster, self.broker, self.counter = cluster, broker, itertools.count()
        self.client = Client(cluster.urls, retry_timeout=120)

    def send_write(self, write):
        """Return whether `write` is accepted. Any error but a refusal fails the test."""
        try:
            getattr(self, f"send_{write.client}")(write)
        except (WriteError, RequestError, DeliveryError) as error:
            assert "--replace-from" in str(error), error
            return False
        return True

    def send_request(self, method, path, body=None, headers=None, dataset="ads"):
        def try_request():
            response = self.cluster.request(
                method, f"/v1/datasets/{dataset}{path}", body, headers, next(self.counter) % 3
            )
            return response[0] not in (0, 429, 503) and response

        status, reply = wait_until(try_request, 120, f"{method} {path}")
        if status != 200:
            raise WriteError(status, reply)
        return reply

    def run_command(self, command, *arguments, **options):
        result = self.cluster.run_command(command, "ads", *arguments, "--retry-timeout", "100s", **options)
        if result.returncode:
            raise WriteError(result.stderr)

    def write_file(self, write):
        return self.cluster.write_file(f"input-{next(self.counter)}", encode_rows(write.rows, write.file_format))

    def send_load(self, write):
        self.run_command("load", self.write_file(write))

    def send_load_add(self, write):
        key = f"load-{next(self.counter)}"
        self.run_command("load-begin", "--idempotency-key", key)
        for path in [self.write_file(write)] * 2:
            self.run_command("load-add", "--load", key, "--part", 0, path)
        self.run_command("load-commit", "--load", key, "--parts", 1)

    def send_ingest_file(self, write):
        self.run_command("ingest", self.write_file(write))

    def send_ingest_stdin(self, write):
        file_format = "arrow" if write.file_format == "parquet" else write.file_format
        self.run_command("ingest", input=encode_rows(write.rows, file_format).decode("latin-1"), encoding="latin-1")

    def send_http_batch(self, write):
        headers = {"Content-Type": CONTENT_TYPES[write.file_format]}
        headers |= {"Idempotency-Key": write.idempotency_key} if write.idempotency_key else {}
        self.send_request("POST", "/events", encode_rows(write.rows, write.file_format), headers)

    def send_http_slices(self, write):
        path, slices = f"/loads/{self.send_request('POST', '/loads')['load_id']}", [write.rows[::2], write.rows[1::2]]
        for index in [1, 0, 1]:
            body, content_type = encode_rows(slices[index], write.file_format), CONTENT_TYPES[write.file_format]
            self.send_request("PUT", f"{path}/parts/0/attempts/1/slices/{index}", body, {"Content-Type": content_type})
        self.send_request("PUT", f"{path}/parts/0", {"attempt": 1, "slice_count": 2, "event_count": len(write.rows)})
        assert len({self.send_request("POST", f"{path}/commit")["sequence"] for _ in range(2)}) == 1

    def send_python_load(self, write):
        self.client.load("ads", create_table(write.rows))

    def send_python_ingest(self, write):
        self.client.ingest("ads", create_table(write.rows), idempotency_key=write.idempotency_key)

    def send_python_producer(self, write):
        with self.client.create_producer("ads", linger_seconds=60) as producer:
            for row in write.rows:
                producer.send(row)

    def send_kafka(self, write):
        """A repeated write reads its topic again under another source name."""
        if not self.broker.list_messages(write.name):
            for partition in range(2):
                self.broker.append_messages(write.name, partition, write.rows[partition::2])
        options = ["--topic", write.name, "--source", f"source-{next(self.counter)}", "--until-end"]
        self.run_command("consume", "--brokers", self.broker.address, *options)

    def inject_fault(self, fault, index, delay_seconds):
        time.sleep(delay_seconds)
        if fault == "compact":
            self.send_request("POST", "/compact")
        elif fault == "pause":
            self.cluster.signal_node(index, signal.SIGSTOP)
            time.sleep(1)
            self.cluster.signal_node(index, signal.SIGCONT)
        elif fault == "kill":
            self.cluster.kill_nodes(index)
        elif fault == "restart":
            self.cluster.kill_nodes(0, 1, 2)
            self.cluster.restart_nodes(0, 1, 2)

    def run_query(self, query, dataset="ads"):
        """The answer includes every acknowledged commit."""
        sequence = self.send_request("GET", "/tables", dataset=dataset)["snapshot"]
        return self.send_request("POST", "/query", query | {"min_snapshot": sequence}, dataset=dataset)

    def count_stored_rows(self):
        snapshot = self.run_query({"type": "count"})["snapshot"]
        content = self.send_request("GET", f"/export?format=arrow&snapshot={snapshot}")
        rows = pyarrow.ipc.open_stream(content).read_all().to_pylist()
        return Counter(get_values(row | {"timestamp": row["timestamp"].isoformat()}) for row in rows)


@pytest.mark.parametrize("mode", DECLARATIONS)
@pytest.mark.parametrize(
    ("seed", "round_count"),
    [
        (0, 1),
        pytest.param(1, 2, marks=pytest.mark.extended),
        *(pytest.param(seed, 4, marks=pytest.mark.slow) for seed in range(2, 12)),
    ],
)
def test_each_write_counts_right_or_is_refused_whole(mode, seed, round_count):
    generator, model = random.Random(f"{mode}-{seed}"), Model(mode)
    writes = list(generate_writes(generator, mode, round_count))
    definition = {"properties": PROPERTIES, "identity": DECLARATIONS[mode]}
    with (
        Cluster(3, ["--flush-interval", "2s"]) as cluster,
        KafkaBroker({write.name: 2 for write in writes}) as broker,
        ThreadPoolExecutor() as executor,
    ):
        writer = Writer(cluster, broker)
        writer.send_request("PUT", "", definition)
        for write in writes:
            fault = generator.choices([None, "compact", "pause", "kill", "restart"], [8, 3, 2, 2, 1])[0]
            print(write.name, write.client, write.file_format, len(write.rows), fault)
            injection = executor.submit(writer.inject_fault, fault, generator.randrange(3), generator.random() ** 2 / 4)
            is_accepted = writer.send_write(write)
            injection.result()
            cluster.restart_nodes(*{0, 1, 2} - cluster.pids.keys())
            stored_counts = writer.count_stored_rows()
            assert is_accepted == model.apply_write(write, stored_counts)
            assert stored_counts == Counter(map(get_values, model.events.values()))
        if mode == "undeclared" and model.loaded_times & model.live_times:
            assert "may count twice" in cluster.run_checked_command("dataset", "list", "--format", "json").stdout

        # Ties are ordered by their values, so one load of the same events gives the same answers.
        writer.send_request("PUT", "", definition, dataset="expected")
        rows = generator.sample(list(model.events.values()), len(model.events))
        cluster.run_checked_command("load", "expected", cluster.write_file("expected", encode_rows(rows, "ndjson")))
        for query in [query | {"breakdown": ["campaign"]} for query in QUERIES]:
            assert writer.run_query(query)["rows"] == writer.run_query(query, "expected")["rows"]


@pytest.mark.extended
@pytest.mark.parametrize("client", BULK_CLIENTS)
def test_load_keeps_absent_columns_across_restart_of_all_nodes(client):
    rows = [
        {"user_id": f"u{index}", "timestamp": DAYS[0], "event_type": "click", "event_id": "e"} for index in range(50)
    ]
    with Cluster(3, ["--flush-interval", "2s"]) as cluster, ThreadPoolExecutor() as executor:
        writer = Writer(cluster, None)
        writer.send_request("PUT", "", {"properties": PROPERTIES})
        writer.send_write(Write("feed", "http_batch", "csv", [row | {"campaign": "a"} for row in rows], None))
        for revenue, delay_seconds in enumerate([0.01, 0.02, 0.03, 0.05, 0.07, 0.1, 0.15, 0.2, 0.3]):
            injection = executor.submit(writer.inject_fault, "restart", 0, delay_seconds)
            writer.send_write(Write("load", client, "csv", [row | {"revenue": revenue} for row in rows], None))
            injection.result()
            assert Counter(row[-2:] for row in writer.count_stored_rows().elements()) == {("a", revenue): len(rows)}
