"""The workload and the reference model of `history_check.py --workload large`: millions of events, with heavy users.

Every identity has an index into fixed arrays. The model is one array with the value of `v` of each, or -1 if absent.
"""

import io
import random
import threading

import numpy as np
import pyarrow as pa

from support.history_check import Workload
from support.history_model import BASE_TIME, DAY, TYPES, HistoryChecker, format_time

USER_COUNT = 100_000
EVENTS_PER_USER = 20
HEAVY_USER_SIZES = [1_500_000, 400_000, 100_000]
USER_SIZES = np.array(HEAVY_USER_SIZES + [EVENTS_PER_USER] * USER_COUNT)
USER_STARTS = np.cumsum(USER_SIZES) - USER_SIZES
USER_IDS = np.repeat(np.arange(len(USER_SIZES)), USER_SIZES)
GENERATOR = np.random.default_rng(0)
TIMESTAMPS = BASE_TIME + GENERATOR.integers(0, 10 * 86_400, len(USER_IDS)) * 1_000_000
TYPE_CODES = GENERATOR.choice(4, len(USER_IDS), p=[0.6, 0.1, 0.25, 0.05])
QUERIES = {
    "count": {"type": "count", "breakdown": ["event_type"], "sum": "v"},
    "top_groups": {"type": "count", "breakdown": ["v"], "limit": 20},
    "filtered": {"type": "count", "events": {"where": [{"property": "s", "op": "eq", "value": "s7"}]}, "sum": "v"},
    "funnel": {"type": "funnel", "steps": [{"event": "click"}, {"event": "purchase"}]},
}


def generate_rows(seed, row_count, day):
    """Return distinct indexes in random order, all on `day` unless that is None, and their values."""
    generator = np.random.default_rng(seed)
    indexes = np.unique(generator.integers(0, len(USER_IDS), row_count * (1 if day is None else 10)))
    if day is not None:
        indexes = indexes[(TIMESTAMPS[indexes] - BASE_TIME) // DAY == day]
    return generator.permutation(indexes), generator.integers(0, 1_000_000, len(indexes))


def encode_rows(indexes, values):
    encode_texts = lambda codes, texts: pa.DictionaryArray.from_arrays(pa.array(codes.astype("int32")), texts)
    table = pa.table(
        {
            "user_id": USER_IDS[indexes],
            "timestamp": pa.array(TIMESTAMPS[indexes], pa.timestamp("us", "UTC")),
            "event_type": encode_texts(TYPE_CODES[indexes], TYPES),
            "event_id": indexes,
            "v": values,
            "s": encode_texts(values % 1000, [f"s{number}" for number in range(1000)]),
        }
    )
    output = io.BytesIO()
    with pa.ipc.new_stream(output, table.schema) as writer:
        writer.write_table(table)
    return output.getvalue(), {"Content-Type": "application/vnd.apache.arrow.stream"}


class LargeWorkload(Workload):
    def write_live(self, rng, dataset):
        key, rows = self.create_key(), (rng.getrandbits(60), rng.choice([100, 1000, 1000, 5000] * 8 + [150_000]), None)
        body, headers = encode_rows(*generate_rows(*rows))
        for _ in range(rng.choice([1] * 9 + [2])):
            self.send_with_retries(
                rng, "batch", dataset, "POST", "/events", body, {**headers, "Idempotency-Key": key}, key=key, rows=rows
            )

    def write_load(self, rng, dataset):
        key, day = self.create_key(), rng.choice([None, rng.randrange(10)])
        rows = (
            rng.getrandbits(60),
            rng.choice([5_000, 30_000, 200_000] if day is not None else [5_000, 50_000, 1_000_000]),
            day,
        )
        body = day is not None and {
            "replace": {"from": format_time(BASE_TIME + day * DAY), "to": format_time(BASE_TIME + (day + 1) * DAY)}
        }
        begin = self.send_with_retries(
            rng, "begin", dataset, "POST", "/loads", body or None, {"Idempotency-Key": key}, key=key
        )
        if begin["status"] != 200:
            return
        load_id, (indexes, values) = begin["reply"]["load_id"], generate_rows(*rows)
        for part, selection in enumerate(np.array_split(np.arange(len(indexes)), 2)):
            slices = [
                encode_rows(indexes[rows_of_slice], values[rows_of_slice])
                for rows_of_slice in np.array_split(selection, rng.choice([1, 3, 3, 80]))
            ]
            if not self.stage_part(rng, dataset, load_id, part, slices):
                return
        self.is_stopping.wait(rng.choice([0, 0, 0, 5, self.options.max_open_seconds]))
        self.send_with_retries(
            rng,
            "load",
            dataset,
            "POST",
            f"/loads/{load_id}/commit",
            key=key,
            rows=rows,
            replaced_snapshot=begin["reply"].get("replaced_snapshot"),
        )

    def write_deletion(self, rng, dataset):
        key, day, type_code = self.create_key(), rng.randrange(10), rng.randrange(4)
        users = rng.sample(range(3, USER_COUNT), 300) + rng.choice([[], [], [], [rng.randrange(3)]])
        body, deletion = rng.choice(
            [
                ({"user_ids": users}, ("users", users)),
                ({"before": format_time(BASE_TIME + DAY // 4)}, ("before", BASE_TIME + DAY // 4)),
                (
                    {
                        "from": format_time(BASE_TIME + day * DAY),
                        "to": format_time(BASE_TIME + (day + 1) * DAY),
                        "events": {"event": TYPES[type_code]},
                    },
                    ("day", day, type_code),
                ),
            ]
        )
        self.send_with_retries(
            rng, "deletion", dataset, "POST", "/deletions", body, {"Idempotency-Key": key}, key=key, deletion=deletion
        )

    def run_query(self, rng, dataset, name, node=None, **options):
        entry = self.send(
            rng,
            "query",
            dataset,
            "POST",
            "/query",
            {**QUERIES[name], **options},
            node=node,
            timeout=40,
            name=name,
            options=options,
        )
        if entry["status"] == 200 and "snapshot" not in options:
            self.recent_snapshots.append((entry["end"], entry["reply"]["snapshot"]))

    def read_query(self, rng, dataset):
        snapshot = self.choose_snapshot(rng)
        self.run_query(
            rng,
            dataset,
            rng.choice(list(QUERIES)),
            **({"snapshot": snapshot} if snapshot and rng.random() < 0.4 else {}),
        )

    def start_threads(self):
        rng, self.datasets = random.Random(self.options.seed), ["large"]
        self.send_with_retries(rng, "create", "large", "PUT", "", {"properties": {"v": "integer", "s": "string"}})
        tasks = [(self.write_live, 0.4)] * 3 + [(self.write_load, 8)] * 2 + [(self.read_query, 0.6)] * 3
        tasks += [(self.write_deletion, self.options.deletion_interval), (self.compact_dataset, 60)]
        threads = [
            threading.Thread(
                target=self.repeat_operation, args=(operation, "large", interval, rng.random()), daemon=True
            )
            for operation, interval in tasks
        ]
        [thread.start() for thread in threads]
        return threads

    def read_final_state(self):
        for node in self.cluster.list_members():
            for name in QUERIES:
                self.run_query(random.Random(0), "large", name, node, min_snapshot=self.last_sequence)


def compute_answer(name, values):
    indexes = np.flatnonzero((values >= 0) & (values % 1000 == 7) if name == "filtered" else values >= 0)
    users, stored_values, type_codes = USER_IDS[indexes], values[indexes], TYPE_CODES[indexes]
    count_users = lambda selection: int(np.count_nonzero(np.bincount(users[selection])))
    describe_rows = lambda group, selection: {
        "group": group,
        "events": int(selection.sum()),
        "users": count_users(selection),
        "sum": int(stored_values[selection].sum()),
    }
    if name == "filtered":
        return [describe_rows([], stored_values >= 0)]
    if name == "count":
        rows = [describe_rows([event_type], type_codes == code) for code, event_type in enumerate(TYPES)]
        return sorted((row for row in rows if row["events"]), key=lambda row: (-row["events"], row["group"]))
    if name == "top_groups":
        counts = np.bincount(stored_values, minlength=1_000_000)
        ranks = -counts * 1_000_000 + np.arange(1_000_000)
        top_values = np.sort(np.partition(ranks, 20)[:20]) % 1_000_000
        is_top = np.isin(stored_values, top_values, kind="table")
        return [
            {
                "group": [int(value)],
                "events": int(counts[value]),
                "users": len(set(users[is_top][stored_values[is_top] == value])),
            }
            for value in top_values
            if counts[value]
        ]
    first_clicks, last_purchases = np.full(len(USER_SIZES), 2**62), np.zeros(len(USER_SIZES), dtype="int64")
    np.minimum.at(first_clicks, users[type_codes == 1], TIMESTAMPS[indexes[type_codes == 1]])
    np.maximum.at(last_purchases, users[type_codes == 3], TIMESTAMPS[indexes[type_codes == 3]])
    return [{"group": [], "users": [int((first_clicks < 2**62).sum()), int((first_clicks <= last_purchases).sum())]}]


class LargeHistoryChecker(HistoryChecker):
    def check_contents(self, dataset):
        values, days, replaced_indexes, answers = np.full(len(USER_IDS), -1), (TIMESTAMPS - BASE_TIME) // DAY, {}, {}
        steps = [(commit["reply"]["sequence"], 0, commit) for commit in self.commits.values()]
        steps += [
            (commit["replaced_snapshot"], 1, commit)
            for commit in self.commits.values()
            if commit.get("replaced_snapshot") is not None
        ]
        for sequence, role, entry in sorted(
            steps + [(entry["reply"]["snapshot"], 2, entry) for entry in self.reads], key=lambda step: step[:2]
        ):
            if role == 2:
                if (sequence, entry["name"]) not in answers:
                    answers[sequence, entry["name"]] = (compute_answer(entry["name"], values), int((values >= 0).sum()))
                (expected_rows, event_count), reply = answers[sequence, entry["name"]], entry["reply"]
                self.expect(
                    f"{entry['name']}",
                    reply["rows"] == expected_rows,
                    entry,
                    lambda: (sequence, reply["rows"][:2], expected_rows[:2]),
                )
                self.expect(
                    "event_count",
                    reply["stats"]["event_count"] == event_count,
                    entry,
                    lambda: (sequence, reply["stats"]["event_count"], event_count),
                )
            elif role == 1:
                replaced_indexes[entry["key"]] = np.flatnonzero((values >= 0) & (days == entry["rows"][2]))
            elif entry["kind"] == "deletion":
                kind, *arguments = entry["deletion"]
                values[
                    np.isin(USER_IDS, arguments[0])
                    if kind == "users"
                    else TIMESTAMPS < arguments[0]
                    if kind == "before"
                    else (days == arguments[0]) & (TYPE_CODES == arguments[1])
                ] = -1
            else:
                indexes, new_values = generate_rows(*entry["rows"])
                values[replaced_indexes.pop(entry["key"], [])] = -1
                values[indexes] = (
                    new_values
                    if entry["kind"] == "load"
                    else np.where(values[indexes] < 0, new_values, values[indexes])
                )
