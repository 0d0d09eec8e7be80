"""Seeded writes of known events: each is stored once, whatever ids, clients and declarations it arrives with.

The oracle knows the serial number of every event, and none of the rules by which nodes compare rows. It permits a further copy,
or a missing one, only where docs/identity.md says that the rows cannot decide. Odd seeds store the serial number as a property.
Even seeds hide it, so that distinct events have identical rows, and compare the counts of each user, timestamp and type.

It has no faults, stale nodes, idempotency keys, renames or corrections of values. Two writes run concurrently, but nothing
pauses one between its probe and its commit.
"""

import contextlib
import copy
import itertools
import json
import random
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import pyarrow
import pytest
from userseq import Client, RequestError

from support.harness import Cluster, get_binary_path
from support.kafka_broker import KafkaBroker

PROPERTIES = ["serial=integer", "auction_id=integer", "page=string", "bid=integer", "note=unknown"]
# The days are more than 48 hours apart.
DAYS = ["2026-03-01", "2026-03-08", "2026-03-15"]
FILE_CLIENTS, LIVE_CLIENTS = ["load", "ingest_file", "frame"], ["batch", "stdin", "kafka"]
REPLACING_CLIENTS = ["load", "frame"]
ID_COLUMNS = [(), ("event_id",), ("auction_id",), ("event_id", "auction_id")]
OPERATION_WEIGHTS = {
    "write_new_input": 10,
    "write_known_input": 8,
    "write_concurrently": 2,
    "reread_file": 3,
    "replace_day": 2,
    "reload_export": 2,
    "declare_append": 2,
    "declare_key": 1,
    "widen_property": 1,
    "delete_day": 1,
    "restore_backup": 1,
}
OPERATION_COUNT = 40


@dataclass(frozen=True)
class Event:
    serial: int
    position: tuple
    page: str


@dataclass(frozen=True, eq=False)
class Input:
    """Rows of one day. Each is an event, and the names of the ids that it carries."""

    name: str
    client: str
    day: str
    rows: tuple


class Oracle:
    """The bounds of the number of stored copies."""

    def __init__(self):
        self.has_key = self.is_append = False
        # For each event, the inputs that may each have stored a copy, with the ids that the copy has.
        self.copies = defaultdict(dict)
        self.required_events, self.min_tie_counts = set(), Counter()

    def has_common_id(self, id_names, other_names):
        return any(name in other_names and (self.has_key or name == "event_id") for name in id_names)

    def may_add_copy(self, event, source, id_names):
        copies = self.copies[event]
        if source in copies or any(self.has_common_id(id_names, names) for names in copies.values()):
            return False
        is_rebatched = source.client in LIVE_CLIENTS and any(other.client in LIVE_CLIENTS for other in copies)
        return not copies or self.is_append or is_rebatched

    def replace_copies(self, event, id_names):
        """Give the copies that a loaded row replaces its `auction_id`, also a null one. They keep an `event_id` that it lacks."""
        for source, names in self.copies[event].items():
            if self.has_common_id(id_names, names):
                self.copies[event][source] = set(id_names) | set(names) & {"event_id"}

    def add_rows(self, source, rows, client=None):
        for event, id_names in rows:
            if (client or source.client) in REPLACING_CLIENTS:
                self.replace_copies(event, id_names)
            if self.may_add_copy(event, source, id_names):
                self.copies[event][source] = id_names
            self.required_events.add(event)
        # Of identical rows, only those of one file, or of one batch and one kind of id, are known to be distinct events.
        for (position, _), count in Counter((event.position, id_names) for event, id_names in rows).items():
            self.min_tie_counts[position] = max(self.min_tie_counts[position], 1 if source.client == "kafka" else count)
        if source.client in FILE_CLIENTS:
            self.min_tie_counts |= Counter(event.position for event, _ in rows)

    def delete_day(self, day):
        self.required_events = {event for event in self.required_events if not event.position[1].startswith(day)}
        self.copies = defaultdict(dict, {event: self.copies[event] for event in self.required_events})
        self.min_tie_counts = Counter({event.position: self.min_tie_counts[event.position] for event in self.copies})

    def merge(self, other):
        """Permit the outcomes of `other` too, which has applied the same writes in another order."""
        for event, copies in other.copies.items():
            for source, names in copies.items():
                self.copies[event][source] = set(names) & set(self.copies[event].get(source, names))

    def check_rows(self, stored_rows, stores_serials):
        stored_counts = Counter((position, serial if stores_serials else None) for position, serial in stored_rows)
        min_counts, max_counts = Counter(), Counter()
        for event in self.required_events:
            subject = event.position, event.serial if stores_serials else None
            min_counts[subject] = 1 if stores_serials else self.min_tie_counts[event.position]
            max_counts[subject] += len(self.copies[event])
        assert not min_counts - stored_counts, f"lost events: {min_counts - stored_counts}"
        assert not stored_counts - max_counts, f"doubled events: {stored_counts - max_counts}"


class Run:
    """Has one method for each of OPERATION_WEIGHTS, and `send_CLIENT` for each client."""

    def __init__(self, cluster, broker, seed):
        self.cluster, self.broker, self.generator = cluster, broker, random.Random(seed)
        self.stores_serials, self.oracle, self.inputs, self.counter = seed % 2 == 1, Oracle(), [], itertools.count()
        self.dataset, self.has_feed, self.varies_chunks = "ads", False, True
        self.id_columns = [(), *self.generator.sample(ID_COLUMNS, self.generator.randint(0, 4))]
        self.events = {day: [self.generate_event(day) for _ in range(14)] for day in DAYS}
        cluster.run_checked_command("dataset", "put", self.dataset, *PROPERTIES)

    def generate_event(self, day):
        user_id, event_type = self.generator.choice([("ann", "click"), ("ann", "view"), ("bob", "click")])
        timestamp = f"{day}T10:00:0{self.generator.randrange(2)}"
        return Event(next(self.counter), (user_id, timestamp, event_type), self.generator.choice(["/a", "/b", "/c"]))

    def generate_input(self, clients=FILE_CLIENTS + LIVE_CLIENTS, day=None):
        generator, day = self.generator, day or self.generator.choice(DAYS)
        id_columns = generator.choices(self.id_columns, k=generator.choice([1, 1, 2]))
        events = generator.sample(self.events[day], generator.choice([2, 6, 12]))
        rows = tuple((event, generator.choice(id_columns)) for event in events)
        source = Input(f"input-{next(self.counter)}", generator.choice(clients), day, rows)
        self.inputs.append(source)
        return source

    def list_records(self, source):
        for event, id_names in source.rows:
            user_id, timestamp, event_type = event.position
            record = {"user_id": user_id, "timestamp": f"{timestamp}Z", "event_type": event_type, "page": event.page}
            record |= {"serial": event.serial if self.stores_serials else None}
            yield record | {name: event.serial if name in id_names else None for name in ID_COLUMNS[-1]}

    def format_lines(self, source):
        return "".join(json.dumps(record) + "\n" for record in self.list_records(source))

    def write_file(self, source):
        """A third of the rows have an invalid `bid`, and a third an invalid `offer`, which may be read as that property."""
        records = [
            record | {name: "n/k" if event.serial % 3 == index else 1 for index, name in enumerate(["bid", "offer"])}
            for record, (event, _) in zip(self.list_records(source), source.rows, strict=True)
        ]
        return self.cluster.write_file(f"{source.name}.ndjson", "".join(json.dumps(it) + "\n" for it in records))

    def run_write_command(self, command, *arguments, **options):
        """Return whether the write is accepted. Any error but a refusal fails the test."""
        result = self.cluster.run_command(command, self.dataset, *arguments, **options)
        print(" ", command, *arguments, "->", result.stderr[-300:] if result.returncode else "accepted")
        assert result.returncode == 0 or "--replace-from" in result.stderr, result.stderr
        return result.returncode == 0

    def send_load(self, source, *options):
        return self.run_write_command("load", self.write_file(source), "--rename=bid=", "--rename=offer=", *options)

    def send_ingest_file(self, source):
        return self.run_write_command("ingest", self.write_file(source), "--rename=bid=", "--rename=offer=")

    def send_stdin(self, source):
        return self.run_write_command("ingest", input=self.format_lines(source))

    def send_frame(self, source):
        """The chunks of the frame differ between calls, except after an upgrade: ids at the times of old rows depend on them."""
        table = pyarrow.Table.from_pylist(list(self.list_records(source)))
        middle = next(self.counter) % len(table) if self.varies_chunks else 1
        with Client(self.cluster.urls) as client:
            try:
                client.load(self.dataset, pyarrow.concat_tables([table[:middle], table[middle:]]))
            except RequestError as error:
                assert error.code == "ambiguous_identity", error
                return False
        return True

    def send_batch(self, source):
        """The body is as R writes it, with a `note` that is null until that property has become a `string`."""
        records = [record | {"note": None} for record in self.list_records(source)]
        lines = [map(json.dumps, records[0])] + [map(format_r_value, record.items()) for record in records]
        body, path = "".join(",".join(line) + "\n" for line in lines), f"/v1/datasets/{self.dataset}/events"
        status, reply = self.cluster.request("POST", path, body, {"Content-Type": "text/csv"})
        assert status == 200 or reply["error"]["code"] == "ambiguous_identity", reply
        return status == 200

    def send_kafka(self, source):
        """A known input is read again under another name."""
        if source.name not in self.broker.topics:
            self.broker.topics[source.name] = []
            self.broker.add_partition(source.name)
            self.broker.append_messages(source.name, 0, list(self.list_records(source)))
        options = ["--topic", source.name, "--source", f"source-{next(self.counter)}", "--until-end"]
        return self.run_write_command("consume", "--brokers", self.broker.address, *options)

    def send_input(self, source, client=None):
        is_accepted = getattr(self, f"send_{client or source.client}")(source)
        print(
            " ", source.name, client or source.client, [(it.serial, *names) for it, names in source.rows], is_accepted
        )
        if source.client in LIVE_CLIENTS:
            assert is_accepted or not self.has_feed, "a running feed was refused"
            self.has_feed |= is_accepted
        return is_accepted

    def write_input(self, source, client=None):
        previous_rows = self.list_stored_rows()
        if self.send_input(source, client):
            self.oracle.add_rows(source, source.rows, client)
        else:
            assert self.list_stored_rows() == previous_rows, "a refused write has changed the events"
            assert any(position[1].startswith(source.day) for position, _ in previous_rows), "an empty day was refused"

    def write_new_input(self):
        self.write_input(self.generate_input())

    def write_known_input(self):
        for source in self.generator.sample(self.inputs, min(len(self.inputs), 1)):
            is_file = source.client in FILE_CLIENTS[:2]
            self.write_input(source, self.generator.choice(FILE_CLIENTS[:2]) if is_file else None)

    def write_concurrently(self):
        day = self.generator.choice(DAYS)
        sources = [self.generate_input(["load"], day), self.generate_input(["load", "batch"], day)]
        with ThreadPoolExecutor() as executor:
            first_outcome = executor.submit(self.send_input, sources[0])
            time.sleep(self.generator.random() / 5)
            outcomes = [self.send_input(sources[1]), first_outcome.result()][::-1]
        sources, other_oracle = list(itertools.compress(sources, outcomes)), copy.copy(self.oracle)
        other_oracle.copies = defaultdict(dict, {event: dict(copies) for event, copies in self.oracle.copies.items()})
        for oracle, ordered_sources in [(self.oracle, sources), (other_oracle, sources[::-1])]:
            for source in ordered_sources:
                oracle.add_rows(source, source.rows)
        self.oracle.merge(other_oracle)

    def reread_file(self):
        """Load a file with settings that reject some of its rows."""
        files = [source for source in self.inputs if source.client == "load"]
        source, index = self.generator.choice(files or [self.generate_input(["load"])]), self.generator.randrange(2)
        rows = [(event, id_names) for event, id_names in source.rows if event.serial % 3 != index]
        options = [["--rename=offer="], ["--rename=bid=", "--rename=offer=bid"]][index]
        options += ["--rejected-rows", self.cluster.directory / f"rejected-{next(self.counter)}"]
        options += self.generator.choice([[], ["--allow-reread"]])
        if rows and self.run_write_command("load", self.write_file(source), *options):
            self.oracle.add_rows(source, rows)

    def replace_day(self):
        source = self.generate_input(["load"])
        if self.send_load(source, "--replace-from", source.day, "--replace-to", f"{source.day}T23:00:00Z", "--yes"):
            self.oracle.delete_day(source.day)
            self.oracle.add_rows(source, source.rows)

    def reload_export(self):
        previous_rows, directory = self.list_stored_rows(), self.cluster.directory / f"export-{next(self.counter)}"
        if previous_rows:
            options = self.generator.choice([[], ["--columns", "page"], ["--columns", "page,auction_id"]])
            self.cluster.run_checked_command("export", self.dataset, directory, "--generated-ids", *options)
            self.run_write_command("load", directory)
            assert self.list_stored_rows() == previous_rows, "an export has changed its own dataset"

    def declare_append(self):
        self.oracle.is_append ^= True
        self.cluster.run_checked_command("dataset", "put", self.dataset, f"--append={self.oracle.is_append}".lower())

    def declare_key(self):
        result = self.cluster.run_command("dataset", "put", self.dataset, "--key", "auction_id")
        assert result.returncode == 0 or "merge" in result.stderr, result.stderr
        self.oracle.has_key |= result.returncode == 0

    def widen_property(self):
        row = {"user_id": "widener", "timestamp": "2026-01-01", "event_type": "note", "event_id": 1, "note": "text"}
        assert self.run_write_command("load", self.cluster.write_file("note.ndjson", json.dumps(row)))

    def delete_day(self):
        day = self.generator.choice(DAYS)
        with Client(self.cluster.urls) as client:
            client.erase_events(self.dataset, start=day, end=f"{day}T23:00:00Z")
        self.oracle.delete_day(day)

    def restore_backup(self):
        """Continue with a restored copy."""
        previous_rows, name = self.list_stored_rows(), f"restored-{next(self.counter)}"
        self.cluster.run_checked_command("backup", self.dataset, self.cluster.directory / name)
        self.cluster.run_checked_command("restore", name, self.cluster.directory / name)
        self.dataset, self.has_feed = (
            name,
            self.has_feed and any(it.client in LIVE_CLIENTS for it in self.list_sources()),
        )
        assert self.list_stored_rows() == previous_rows, "a restored copy has other events"

    def ingest_mixed_file(self):
        """Give a file with every kind of id to `load` and to `ingest`, each in a restored copy. Both must have one outcome."""
        day, name = self.generator.choice(DAYS), f"mixed-{next(self.counter)}"
        if self.generator.random() < 0.5:
            events = self.generator.sample(self.events[day], 12)
        else:
            events = [Event(next(self.counter), (name, *it.position[1:]), it.page) for it in self.events[day]]
        source = Input(name, "ingest_file", day, tuple(zip(events, itertools.cycle(ID_COLUMNS))))
        self.cluster.run_checked_command("backup", self.dataset, self.cluster.directory / name)
        outcomes = []
        for client in FILE_CLIENTS[:2]:
            self.dataset = f"{name}-{client}"
            self.cluster.run_checked_command("restore", self.dataset, self.cluster.directory / name)
            outcomes.append((self.send_input(source, client), self.list_stored_rows()))
        assert outcomes[0] == outcomes[1], "load and ingest differ"
        if outcomes[0][0]:
            self.oracle.add_rows(source, source.rows)

    def list_sources(self):
        return [source for copies in self.oracle.copies.values() for source in copies]

    def list_stored_rows(self):
        path = f"/v1/datasets/{self.dataset}"
        query = {"type": "count", "min_snapshot": self.cluster.request("GET", f"{path}/tables")[1]["snapshot"]}
        snapshot = self.cluster.query(self.dataset, query)[1]["snapshot"]
        content = self.cluster.request("GET", f"{path}/export?format=arrow&snapshot={snapshot}")[1]
        return sorted(
            ((row["user_id"], row["timestamp"].isoformat()[:19], row["event_type"]), row["serial"] or 0)
            for row in pyarrow.ipc.open_stream(content).read_all().to_pylist()
            if row["event_type"] != "note"
        )

    def run_operations(self, names):
        for name in names:
            print(name)
            getattr(self, name)()
            self.oracle.check_rows(self.list_stored_rows(), self.stores_serials)


def format_r_value(item):
    name, value = item
    return json.dumps(value) if value is not None else "" if name == "event_id" else "NA"


@pytest.mark.parametrize(
    ("seed", "release"),
    [
        *(pytest.param(seed, None, marks=pytest.mark.extended) for seed in range(4)),
        *(pytest.param(seed, None, marks=pytest.mark.slow) for seed in [*range(4, 100), 2526]),
        *(pytest.param(seed, "0.5.0", marks=pytest.mark.releases) for seed in [*range(100, 110), 126, 141]),
    ],
)
def test_each_true_event_is_stored_once(seed, release):
    """With `release`, that makes the first writes, and is then upgraded."""
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(Cluster(1, binary_path=get_binary_path(release)))
        run = Run(cluster, stack.enter_context(KafkaBroker({}, topic_id=1001)), seed)
        run.run_operations(name for name in ["declare_append", "declare_key"] if run.generator.random() < 0.5)
        if release:
            run.varies_chunks = False
            for day in DAYS[:2] * 3:
                run.write_input(run.generate_input(["load", "frame", *LIVE_CLIENTS], day))
            cluster.stop()
            cluster.binary_path = get_binary_path()
            cluster.start()
        run.run_operations(run.generator.choices(*zip(*OPERATION_WEIGHTS.items(), strict=True), k=OPERATION_COUNT))
        run.run_operations(["ingest_mixed_file"] * 3)
