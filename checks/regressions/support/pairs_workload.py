"""The writes and reads of the feature-pair check, and the comparison of each answer with the model."""

import collections
import dataclasses
import functools
import itertools
import json
import threading
import time

from support.pairs_model import (
    COLUMNS,
    DAY,
    HISTORY_END,
    HISTORY_START,
    PROPERTIES,
    DatasetModel,
    build_events_sql,
    create_database,
)
from support.pairs_queries import Query, create_audience_query, find_difference, format_time, parse_time

# The `--where` options of a token, and the same filter in SQL.
ROW_FILTERS = {
    "none": ([], "true"),
    "one_advertiser": (["advertiser=a1"], "advertiser = 'a1'"),
    "two_properties": (
        ["advertiser=a0", "advertiser=a2", "channel=search"],
        "advertiser IN ('a0', 'a2') AND channel = 'search'",
    ),
    "event_types": (
        ["event_type=impression", "event_type=click", "event_type=purchase", "is_mobile=true"],
        "event_type <> 'page_view' AND is_mobile",
    ),
}
CORRECTION_COLUMNS = "user_id, timestamp, event_type, event_id, auction_id, advertiser, campaign"
EXPORT = Query("export", None, "")


class Dataset:
    """One thread at a time writes to a dataset, so the order of its commits is known."""

    def __init__(self, model):
        self.model, self.name = model, model.name
        self.files, self.batches, self.audiences, self.acknowledgements = [], [], [], []
        self.table_sequence, self.first_sequence = None, 0
        self.started_write_count, self.finished_write_count = 0, 0
        self.is_dropped = False

    def wait_for_writes(self, write_count):
        """Wait until the model has the first `write_count` writes."""
        while self.finished_write_count < write_count:
            time.sleep(0.05)


@dataclasses.dataclass
class Answer:
    dataset: Dataset
    query: Query
    filter_name: str
    index: int
    min_snapshot: int
    snapshot: int
    watermark: str | None
    reply: object
    started_write_count: int


class Workload:
    def __init__(self, cluster, seed, event_count, is_earlier_release=False):
        self.cluster, self.seed, self.event_count = cluster, seed, event_count
        self.is_earlier_release = is_earlier_release
        self.database, self.counts = create_database(), collections.Counter()
        self.numbers, self.next_serial, self.serial_lock = itertools.count(), 0, threading.Lock()
        self.tokens, self.newest_snapshots = {"none": cluster.admin_token}, collections.Counter()

    def create_dataset(self, rng):
        dataset = Dataset(DatasetModel(self.database, "events"))
        self.cluster.send_until_done(rng, "PUT", "/v1/datasets/events", {"properties": PROPERTIES})
        if not self.is_earlier_release:
            self.declare_identity(rng, dataset)
        self.load_file(dataset, self.write_file(self.draw_events(self.event_count, HISTORY_START, HISTORY_END)))
        return dataset

    def declare_identity(self, _, dataset):
        """Use the features of 0.5.0 from now on. A file of an earlier release cannot be loaded again."""
        self.run_command("dataset", "put", dataset.name, "--key", "auction_id", "--append")
        for name, (conditions, _) in list(ROW_FILTERS.items())[1:]:
            options = [word for condition in conditions for word in ("--where", condition)]
            self.tokens = {**self.tokens, name: self.cluster.create_token(name, "read", *options)}
        self.is_earlier_release, dataset.files = False, []

    def run_command(self, *arguments):
        return self.cluster.run_until_done(*arguments, on_failure=lambda message: print("retry:", message, flush=True))

    def create_key(self):
        return f"retry-{next(self.numbers)}"

    def draw_events(self, event_count, start, end):
        with self.serial_lock:
            serials = range(self.next_serial, self.next_serial + event_count)
            self.next_serial = serials.stop
        return build_events_sql(serials, range(start, end), self.event_count // 40, self.seed)

    def write_file(self, sql):
        path = self.cluster.directory / f"input-{next(self.numbers)}.parquet"
        with self.database.cursor() as cursor:
            cursor.execute(f"COPY ({sql}) TO '{path}'")
        return path

    def record_commit(self, dataset, reply):
        dataset.acknowledgements.append((time.time(), reply["sequence"]))
        return reply["sequence"]

    def send_load(self, dataset, path, *options):
        reply = self.run_command("load", dataset.name, path, "--idempotency-key", self.create_key(), *options)
        return self.record_commit(dataset, reply)

    def load_file(self, dataset, path):
        dataset.model.replace_events(self.send_load(dataset, path), path)
        dataset.files.append(path)

    def send_batch(self, rng, dataset, path):
        headers = {"Content-Type": "application/vnd.apache.parquet", "Idempotency-Key": self.create_key()}
        reply = self.cluster.send_until_done(
            rng, "POST", f"/v1/datasets/{dataset.name}/events", path.read_bytes(), headers
        )
        dataset.model.add_absent_events(self.record_commit(dataset, reply), path)

    def send_table(self, rng, dataset, table, path):
        """Put a table as a bulk load over HTTP, since `table put` has no idempotency key."""
        send, loads_path = functools.partial(self.cluster.send_until_done, rng), f"/v1/datasets/{dataset.name}/loads"
        load_id = send("POST", loads_path, {"table": table}, {"Idempotency-Key": self.create_key()})["load_id"]
        part_path, headers = f"{loads_path}/{load_id}/parts/0", {"Content-Type": "application/vnd.apache.parquet"}
        row_count = send("PUT", f"{part_path}/attempts/1/slices/0", path.read_bytes(), headers)["event_count"]
        send("PUT", part_path, {"attempt": 1, "slice_count": 1, "event_count": row_count})
        return send("POST", f"{loads_path}/{load_id}/commit")

    def send_deletion(self, rng, dataset, body):
        path, headers = f"/v1/datasets/{dataset.name}/deletions", {"Idempotency-Key": self.create_key()}
        return self.record_commit(dataset, self.cluster.send_until_done(rng, "POST", path, body, headers))

    def write_batch(self, rng, dataset):
        start = rng.choice([HISTORY_END - 2 * DAY, HISTORY_END - 2 * DAY, HISTORY_START])
        path = self.write_file(
            self.draw_events(rng.choice([3, 50, min(self.event_count // 200, 20000)]), start, HISTORY_END)
        )
        self.send_batch(rng, dataset, path)
        dataset.batches.append(path)

    def write_repeated_batch(self, rng, dataset):
        if dataset.batches:
            self.send_batch(rng, dataset, rng.choice(dataset.batches))

    def write_load(self, rng, dataset):
        start = HISTORY_START + rng.choice([117, rng.randrange(117)]) * DAY
        self.load_file(dataset, self.write_file(self.draw_events(self.event_count // 40, start, start + 3 * DAY)))

    def write_repeated_load(self, rng, dataset):
        """Add the deleted events of an earlier file again, and nothing else."""
        if dataset.files and not self.is_earlier_release:
            self.load_file(dataset, rng.choice(dataset.files))

    def write_correction(self, rng, dataset):
        """Move events to other advertisers and campaigns, with a file that lacks the other columns."""
        has_identity = "event_id IS NOT NULL" if self.is_earlier_release else "serial % 4 > 0"
        modulus, number = rng.choice([11, 101, 1009]), f"(serial + {rng.randrange(1, 4)})"
        path = self.write_file(f"""
        SELECT * REPLACE ('a' || {number} % 4 AS advertiser, 'c' || {number} % 320 AS campaign)
        FROM (SELECT {COLUMNS} FROM ({dataset.model.select_visible()}))
        WHERE {has_identity} AND serial % {modulus} = {rng.randrange(modulus)}""")
        columns = "*" if self.is_earlier_release else CORRECTION_COLUMNS
        dataset.model.replace_events(self.send_load(dataset, self.write_file(f"SELECT {columns} FROM '{path}'")), path)

    def write_replacement(self, rng, dataset):
        start = HISTORY_START + rng.randrange(116) * DAY
        end = start + rng.choice([1, 4]) * DAY
        in_range = f"epoch_us(timestamp) >= {start} AND epoch_us(timestamp) < {end}"
        path = self.write_file(f"""SELECT {COLUMNS} FROM ({self.draw_events(self.event_count // 100, start, end)}) UNION ALL
        SELECT {COLUMNS} FROM ({dataset.model.select_visible()}) WHERE {in_range} AND serial % 4 = 2""")
        sequence = self.send_load(
            dataset, path, "--replace-from", format_time(start), "--replace-to", format_time(end), "--yes"
        )
        dataset.model.delete_rows(sequence, in_range)
        dataset.model.add_absent_events(sequence, path)

    def write_erasure(self, rng, dataset):
        numbers = [rng.randrange(rng.choice([40, self.event_count // 40])) for _ in range(rng.choice([1, 8]))]
        user_ids = [f"person-{number}-id" if number % 2 else str(number) for number in numbers]
        dataset.model.erase_users(self.send_deletion(rng, dataset, {"user_ids": user_ids}), user_ids)

    def write_range_deletion(self, rng, dataset):
        start = rng.randrange(HISTORY_START, HISTORY_END)
        end, advertiser = start + rng.choice([1, 20]) * DAY, f"a{rng.randrange(4)}"
        matcher = {"event": "click", "where": [{"property": "advertiser", "op": "eq", "value": advertiser}]}
        sequence = self.send_deletion(
            rng, dataset, {"from": format_time(start), "to": format_time(end), "events": matcher}
        )
        condition = f"event_type = 'click' AND advertiser = '{advertiser}'"
        dataset.model.delete_rows(sequence, f"{condition} AND epoch_us(timestamp) BETWEEN {start} AND {end - 1}")

    def write_expiry(self, rng, dataset):
        cutoff = HISTORY_START + rng.randrange(30 * DAY)
        sequence = self.send_deletion(rng, dataset, {"before": format_time(cutoff)})
        dataset.model.delete_rows(sequence, f"epoch_us(timestamp) < {cutoff}")

    def write_tables(self, rng, dataset):
        for name, key, column in [("crm", "user_id", "tier"), ("campaigns", "campaign", "goal")]:
            path = self.write_file(f"""SELECT {key}, 't' || hash({key}, {rng.randrange(99)}) % 3 AS {column} FROM (SELECT
            DISTINCT {key} FROM {dataset.name}_events WHERE hash({key}, {rng.randrange(99)}) % 3 > 0 AND {key} IS NOT NULL)""")
            reply = self.send_table(rng, dataset, {"name": name, "key": key, "columns": {column: "string"}}, path)
            dataset.model.put_table(self.record_commit(dataset, reply), name, f"FROM '{path}'")
        dataset.table_sequence = dataset.table_sequence or reply["sequence"]

    def write_audience(self, rng, dataset):
        filter_name, name = rng.choice(list(self.tokens)), f"buyers{next(self.numbers)}"
        snapshot = dataset.acknowledgements[-1][1]
        body = {"type": "users", "user_filters": [{"event": "purchase", "min_count": 2}], "min_snapshot": snapshot}
        path = f"/v1/datasets/{dataset.name}/audiences/{name}"
        reply = self.cluster.send_until_done(rng, "PUT", path, body, token=self.tokens[filter_name])
        members = f"""SELECT user_id, NULL FROM ({dataset.model.select_visible()})
        WHERE event_type = 'purchase' AND {ROW_FILTERS[filter_name][1]} GROUP BY 1 HAVING count(*) >= 2"""
        dataset.model.put_table(self.record_commit(dataset, reply), name, members)
        dataset.audiences.append((filter_name, create_audience_query(name), reply["sequence"]))

    def write_compaction(self, rng, dataset):
        index = rng.choice(self.cluster.list_healthy_indexes())
        self.cluster.send(index, self.cluster.admin_token, "POST", f"/v1/datasets/{dataset.name}/compact")

    def run_write(self, rng, dataset, name):
        dataset.started_write_count += 1
        try:
            getattr(self, f"write_{name}")(rng, dataset)
        finally:
            dataset.finished_write_count += 1
        self.counts[f"write {name}"] += 1

    def back_up(self, dataset, previous_backup=None):
        """Return the directory and the snapshot of a new backup, and what may be sent again after its restore."""
        directory = self.cluster.directory / "backups" / f"backup-{next(self.numbers)}"
        inputs, min_snapshot = (list(dataset.files), list(dataset.batches)), dataset.acknowledgements[-1][1]
        options = ["--previous", previous_backup[0]] if previous_backup else []
        reply = self.run_command("backup", dataset.name, directory, "--file-events", self.event_count // 3, *options)
        # The backup of release 0.3.0 can lack the newest commit.
        assert reply["snapshot"] >= min_snapshot or self.is_earlier_release, (reply, min_snapshot)
        self.counts["incremental backup" if reply.get("required_backups") else "full backup"] += 1
        return directory, reply["snapshot"], inputs

    def restore(self, dataset, backup):
        (directory, snapshot, inputs), name = backup, f"restored{next(self.numbers)}"
        dataset.wait_for_writes(dataset.started_write_count)
        restored = Dataset(DatasetModel(self.database, name, dataset.model, snapshot))
        restored.audiences = [(*audience[:2], 0) for audience in dataset.audiences if audience[2] <= snapshot]
        has_tables = dataset.table_sequence and dataset.table_sequence <= snapshot
        restored.files, restored.batches = map(list, inputs)
        options = [] if self.is_earlier_release else ["--with-erased-users"]
        restored.first_sequence = self.record_commit(restored, self.run_command("restore", name, directory, *options))
        restored.table_sequence = restored.first_sequence if has_tables else None
        self.counts["restore"] += 1
        return restored

    def send_query(self, index, dataset, query, filter_name, min_snapshot, snapshot=None):
        """Return an Answer, or the status and the body of an error."""
        token, path = self.tokens[filter_name], f"/v1/datasets/{dataset.name}"
        options = {"snapshot": snapshot} if snapshot else {"min_snapshot": min_snapshot}
        lower_bound = snapshot or max(min_snapshot, self.newest_snapshots[index])
        if query is EXPORT:
            # An export has no `min_snapshot`, but its node never goes back to a snapshot before that of this query.
            status, reply, headers = self.cluster.send(
                index, token, "POST", f"{path}/query", {"type": "count", **options}
            )
            if status == 200:
                parameters = f"format=parquet&snapshot={snapshot}" if snapshot else "format=parquet"
                status, reply, headers = self.cluster.send(index, token, "GET", f"{path}/export?{parameters}")
            read = {"snapshot": int(headers.get("Userseq-Snapshot", 0))}
        elif isinstance(query.body, str):
            body = {
                "sql": query.body.replace("DATASET", dataset.name),
                "variables": {name: str(value) for name, value in options.items()},
            }
            status, reply, _ = self.cluster.send(index, token, "POST", "/v1/sql", body)
            read = reply["read"] if status == 200 else None
        else:
            status, reply, _ = self.cluster.send(index, token, "POST", f"{path}/query", {**query.body, **options})
            read = reply
        if status != 200:
            return status, reply
        self.newest_snapshots[index] = max(self.newest_snapshots[index], read["snapshot"])
        return Answer(
            dataset,
            query,
            filter_name,
            index,
            lower_bound,
            read["snapshot"],
            read.get("watermark"),
            reply,
            dataset.started_write_count,
        )

    def check_answer(self, answer):
        """Return a description of how `answer` breaks a promise, or None."""
        dataset, query, row_filter = answer.dataset, answer.query, ROW_FILTERS[answer.filter_name][1]
        if query is EXPORT:
            path = self.cluster.write_file(f"export-{next(self.numbers)}.parquet", answer.reply)
            exported = f"SELECT {COLUMNS} FROM '{path}'"
            sql = f"""SELECT 'surplus', * FROM ({exported} EXCEPT ALL FROM ads)
            UNION ALL SELECT 'missing', * FROM (FROM ads EXCEPT ALL {exported})"""
            rows = dataset.model.compute_rows(sql, answer.snapshot, row_filter)
            problem = rows and f"{len(rows)} different rows, such as {rows[:3]}"
            if not problem:
                path.unlink()
        else:
            expected_rows = dataset.model.compute_rows(query.expected_sql, answer.snapshot, row_filter)
            problem = find_difference(query.extract_rows(answer.reply), expected_rows)
        if answer.snapshot < answer.min_snapshot:
            problem = f"the snapshot is below {answer.min_snapshot}"
        if answer.watermark:
            watermark = parse_time(answer.watermark) / 1e6
            if any(sequence > answer.snapshot and ack < watermark for ack, sequence in dataset.acknowledgements):
                problem = f"the snapshot lacks a commit that was acknowledged before {answer.watermark}"
        self.counts[f"answer {query.kind}"] += 1
        self.counts["answers with a row filter"] += answer.filter_name != "none"
        self.counts["answers of a restored dataset"] += dataset.first_sequence > 0
        description = f"{dataset.name}, node {answer.index}, snapshot {answer.snapshot}, filter {answer.filter_name}"
        return f"{description}: {problem}: {json.dumps(query.body)}" if problem else None
