"""Run a cluster under load and faults, record every request and reply, and check the record.

    USERSEQ_BIN=... python -m support.history_check --seed 1 --duration 240 --nodes 6 --faults kill,pause,cut_zone
    python -m support.history_check --check-only OUTPUT_DIRECTORY

Exit status: 0 without a violation, 1 with one. history_cluster.py lists the requirements, and history_model.py has the
reference model and the checks.
"""

import argparse
import collections
import csv
import io
import itertools
import json
import pickle
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
import traceback
import zlib
from pathlib import Path

from support.history_cluster import NamespaceCluster
from support.history_model import (
    BASE_TIME,
    HOUR,
    QUERY_NAMES,
    TYPES,
    HistoryChecker,
    build_query,
    check_history,
    format_time,
)
from support.namespaces import enter_private_namespaces

SCHEMA = {"properties": {"c": "string", "v": "integer", "u": "unknown"}, "identity": {"append": True}}
USERS = [str(number) if number % 2 else f"user-{number}" for number in range(300)]
CAMPAIGNS = [f"c{number}" for number in range(6)]
RETRIED_STATUSES = (0, 429, 503, 504)


class Workload:
    def __init__(self, cluster, options):
        self.cluster, self.options, self.record = cluster, options, []
        self.is_stopping, self.start_time = threading.Event(), time.time()
        self.retry_deadline = self.start_time + options.duration + 420
        self.key_numbers = itertools.count()
        self.datasets = options.datasets.split(",")
        self.recent_batches = {name: collections.deque(maxlen=60) for name in self.datasets}
        self.all_batches = collections.defaultdict(list)
        self.recent_snapshots = collections.deque(maxlen=3000)
        self.last_sequence, self.table_sequences, self.audiences = 0, {}, {}

    def get_progress(self):
        return (time.time() - self.start_time) / self.options.duration

    def send(
        self, rng, kind, dataset, method, path, body=None, headers=None, node=None, timeout=15, is_raw=False, **fields
    ):
        node, start = node or rng.choice(self.cluster.list_members()), time.time()
        status, reply, reply_headers = node.send_request(
            method, f"/v1/datasets/{dataset}{path}", body, headers, timeout, is_raw
        )
        if is_raw and status == 200:
            reply = {"snapshot": int(reply_headers["Userseq-Snapshot"]), "content": zlib.compress(reply, 1)}
        entry = dict(
            kind=kind,
            dataset=dataset,
            node=node.index,
            start=start,
            end=time.time(),
            status=status,
            reply=reply,
            **fields,
        )
        self.record.append(entry)
        if status == 200 and isinstance(reply, dict):
            self.last_sequence = max(self.last_sequence, reply.get("sequence", 0))
        return entry

    def send_with_retries(self, rng, *arguments, can_abandon=False, **fields):
        for attempt in range(2000):
            timeout = rng.choice([0.004, 0.02]) if rng.random() < 0.05 and attempt == 0 else rng.choice([3, 15, 40])
            entry = self.send(rng, *arguments, timeout=timeout, **fields)
            if entry["status"] not in RETRIED_STATUSES or time.time() > self.retry_deadline:
                break
            if can_abandon and attempt == 0 and entry["status"] == 429:
                break
            time.sleep(min(0.02 * attempt, 0.5))
        return entry

    def create_key(self):
        return f"key-{next(self.key_numbers)}"

    def create_rows(self, rng, dataset, row_count, users, hours=range(0, 144, 6), can_widen=True):
        rows, is_widened = [], can_widen and self.get_progress() > 0.4 and dataset != "cycle"
        for _ in range(row_count):
            timestamp = BASE_TIME + rng.choice(hours) * HOUR
            if dataset == "ttl":
                timestamp = int(time.time() - rng.uniform(2, 90)) * 1_000_000
            properties = {"c": rng.choice(CAMPAIGNS + [None]), "v": rng.choice([None, *range(5)])}
            if is_widened and rng.random() < 0.1:
                properties.update(v=rng.randrange(20) / 4, u=rng.choice(["x", "y"]))
            properties = tuple(sorted((name, value) for name, value in properties.items() if value is not None))
            if rng.random() < 0.1:
                row = (rng.choice(users), timestamp, "ping", None, properties[:1])
                rows += [row] * rng.choice([1, 1, 2, 3])
            else:
                rows.append((rng.choice(users), timestamp, rng.choice(TYPES), str(rng.randrange(1, 3)), properties))
        return rows

    @staticmethod
    def encode_rows(rng, rows):
        objects = [
            {
                "user_id": user,
                "timestamp": format_time(timestamp),
                "event_type": event_type,
                **({"event_id": event_id} if event_id else {}),
                **dict(properties),
            }
            for user, timestamp, event_type, event_id, properties in rows
        ]
        if rng.random() < 0.5:
            return "".join(json.dumps(row) + "\n" for row in objects), {"Content-Type": "application/x-ndjson"}
        output = io.StringIO()
        writer = csv.DictWriter(output, list(dict.fromkeys(name for row in objects for name in row)))
        writer.writeheader()
        writer.writerows(objects)
        return output.getvalue(), {"Content-Type": "text/csv"}

    def send_batch(self, rng, dataset, rows, key, kind="batch"):
        # A key names one body, so its repeats have the same format.
        body, headers = self.encode_rows(random.Random(key), rows)
        return self.send_with_retries(
            rng,
            kind,
            dataset,
            "POST",
            "/events?add_columns=true",
            body,
            {**headers, "Idempotency-Key": key},
            can_abandon=True,
            key=key,
            rows=rows,
        )

    def write_live(self, rng, dataset):
        recent, choice = self.recent_batches[dataset], rng.random()
        if recent and choice < 0.08 and dataset != "cycle":
            key, rows = rng.choice(rng.choice([list(recent), self.all_batches[dataset]]))
            self.send_batch(rng, dataset, rows, key)
        elif recent and choice < 0.14 and dataset != "cycle":
            key, rows = rng.choice(list(recent))
            self.send_batch(rng, dataset, rows + self.create_rows(rng, dataset, 5, USERS), key, "reused_key")
        else:
            rows = self.create_rows(rng, dataset, rng.choice([1, 5, 20, 80]), rng.sample(USERS, 3) + USERS[:1])
            if recent and choice < 0.3 and dataset != "cycle":
                rows += rng.choice(list(recent))[1][:40]
            if dataset.startswith("mixed") and rng.random() < 0.01:
                rows.append(
                    (USERS[1], BASE_TIME, "click", str(rng.randrange(3, 99)), ((f"x{rng.randrange(8)}", "text"),))
                )
                key = self.create_key()
                return self.send_batch(rng, dataset, rows, key)
            key = self.create_key()
            if self.send_batch(rng, dataset, rows, key)["status"] == 200 and len(rows) < 150:
                self.all_batches[dataset].append((key, rows))
                recent.append((key, rows))

    def stage_part(self, rng, dataset, load_id, part, slices, is_finished=True):
        attempt, event_count = rng.getrandbits(63), 0
        for index, (body, headers) in enumerate(slices):
            path = f"/loads/{load_id}/parts/{part}/attempts/{attempt}/slices/{index}"
            entry = self.send_with_retries(rng, "slice", dataset, "PUT", path, body, headers)
            if entry["status"] != 200:
                return False
            event_count += entry["reply"]["event_count"]
        body = {"attempt": attempt, "slice_count": len(slices), "event_count": event_count}
        return (
            not is_finished
            or self.send_with_retries(rng, "part", dataset, "PUT", f"/loads/{load_id}/parts/{part}", body)["status"]
            == 200
        )

    def write_load(self, rng, dataset):
        key, body, hours, replaced_range = self.create_key(), None, range(0, 144, 6), None
        if dataset != "ttl" and rng.random() < 0.35:
            first_hour = rng.randrange(0, 132, 6)
            hours = range(first_hour, first_hour + 12, 6)
            replaced_range = (BASE_TIME + first_hour * HOUR, BASE_TIME + (first_hour + 12) * HOUR)
            body = {"replace": {"from": format_time(replaced_range[0]), "to": format_time(replaced_range[1])}}
        begin = self.send_with_retries(rng, "begin", dataset, "POST", "/loads", body, {"Idempotency-Key": key}, key=key)
        if begin["status"] != 200:
            return
        load_id, users, parts = begin["reply"]["load_id"], rng.sample(USERS, rng.choice([10, 40])) + USERS[:1], []
        for _ in range(rng.randint(1, 3)):
            slices = [
                self.create_rows(rng, dataset, rng.choice([20, 300]), users, hours) for _ in range(rng.randint(1, 3))
            ]
            if not replaced_range and dataset != "cycle":
                slices += [rows for _, rows in list(self.recent_batches[dataset])[-3:]]
            parts.append(slices)
        bodies = [[self.encode_rows(rng, rows) for rows in slices] for slices in parts]
        for part in rng.sample(range(len(parts) + 1), len(parts) + 1):
            if part == len(parts) or rng.random() < 0.3:
                abandoned_rows = self.create_rows(rng, dataset, 30, users, hours)
                self.stage_part(rng, dataset, load_id, part, [self.encode_rows(rng, abandoned_rows)], is_finished=False)
            if part < len(parts) and not self.stage_part(rng, dataset, load_id, part, bodies[part]):
                return self.send_with_retries(rng, "abort", dataset, "DELETE", f"/loads/{load_id}")
        if dataset != "cycle":
            self.is_stopping.wait(rng.choice([0, 0, 0, 0, 2, 10, self.options.max_open_seconds]))
        if rng.random() < 0.1:
            return self.send_with_retries(rng, "abort", dataset, "DELETE", f"/loads/{load_id}")
        rows = [row for slices in parts for rows in slices for row in rows]
        sources = [
            [(hash((part, index, bodies[part][index][0])), rows) for index, rows in enumerate(slices)]
            for part, slices in enumerate(parts)
        ]
        for _ in range(rng.choice([1, 1, 2])):
            self.send_with_retries(
                rng,
                "load",
                dataset,
                "POST",
                f"/loads/{load_id}/commit?on_conflict=keep-first",
                key=key,
                rows=rows,
                parts=sources,
                replaced_range=replaced_range,
                replaced_snapshot=begin["reply"].get("replaced_snapshot"),
            )

    def write_deletion(self, rng, dataset):
        key, choice, start = self.create_key(), rng.random(), BASE_TIME + rng.randrange(0, 138, 6) * HOUR
        if choice < 0.5 or dataset == "ttl":
            users = rng.sample(USERS, 4)
            body, deletion = {"user_ids": users}, ("users", users)
        elif choice < 0.6:
            body, deletion = (
                {"before": format_time(BASE_TIME + 6 * HOUR)},
                ("range", 0, BASE_TIME + 6 * HOUR, None, None),
            )
        else:
            event_type, bound = rng.choice(TYPES + ["ping"]), rng.choice([None, 2])
            matcher = {"event": event_type, "where": [{"property": "v", "op": "gt", "value": bound}] if bound else []}
            body = {"from": format_time(start), "to": format_time(start + 12 * HOUR), "events": matcher}
            deletion = ("range", start, start + 12 * HOUR, event_type, bound)
        for _ in range(rng.choice([1, 1, 2])):
            self.send_with_retries(
                rng,
                "deletion",
                dataset,
                "POST",
                "/deletions",
                body,
                {"Idempotency-Key": key},
                key=key,
                deletion=deletion,
            )

    def write_table(self, rng, dataset, name=None):
        name, key = name or rng.choice(["lookup", "crm"]), self.create_key()
        key_column, keys = ("c", rng.sample(CAMPAIGNS, 4)) if name == "lookup" else ("user_id", rng.sample(USERS, 200))
        rows = {row_key: rng.choice("pqr") for row_key in keys}
        body = {"table": {"name": name, "key": key_column, "columns": {"g": "string"}}}
        begin = self.send_with_retries(rng, "begin_table", dataset, "POST", "/loads", body, {"Idempotency-Key": key})
        if begin["status"] != 200:
            return
        load_id, text = (
            begin["reply"]["load_id"],
            f"{key_column},g\n" + "".join(f"{row_key},{value}\n" for row_key, value in rows.items()),
        )
        if self.stage_part(rng, dataset, load_id, 0, [(text, {"Content-Type": "text/csv"})]):
            entry = self.send_with_retries(
                rng, "table", dataset, "POST", f"/loads/{load_id}/commit", key=key, name=name, rows=rows
            )
            if entry["status"] == 200:
                self.table_sequences.setdefault((dataset, name), entry["reply"]["sequence"])

    def write_audience(self, rng, dataset):
        entry = self.run_query(rng, dataset, "count")
        if entry["status"] != 200:
            return
        name, snapshot = self.create_key(), entry["reply"]["snapshot"]
        body = {
            "type": "users",
            "events": {"event": "purchase", "where": [{"property": "v", "op": "eq", "value": 4}]},
            "snapshot": snapshot,
        }
        entry = self.send(
            rng, "audience", dataset, "PUT", f"/audiences/{name}", body, timeout=40, key=name, source_snapshot=snapshot
        )
        if entry["status"] == 200:
            self.audiences[dataset] = (name, entry["reply"]["sequence"])

    def run_query(self, rng, dataset, name, node=None, parameter=None, **options):
        body = {**build_query(name, parameter), **options}
        entry = self.send(
            rng,
            "query",
            dataset,
            "POST",
            "/query",
            body,
            node=node,
            timeout=20,
            name=name,
            parameter=parameter,
            options=options,
        )
        if entry["status"] == 200 and "snapshot" not in options:
            self.recent_snapshots.append((entry["end"], entry["reply"]["snapshot"]))
        return entry

    def choose_snapshot(self, rng):
        returned_time, snapshot = rng.choice(list(self.recent_snapshots) or [(0, 0)])
        return snapshot if time.time() - returned_time < 58 else None

    def read_query(self, rng, _):
        dataset, name, parameter, options, choice = (
            rng.choice(self.datasets),
            rng.choice(QUERY_NAMES),
            None,
            {},
            rng.random(),
        )
        min_sequence = 0
        if name in ("lookup", "crm"):
            min_sequence = self.table_sequences.get((dataset, name))
        elif name == "audience":
            parameter, min_sequence = self.audiences.get(dataset, (None, None))
        elif name == "timeline":
            parameter = rng.choice(USERS)
        if min_sequence is None:
            return
        snapshot = self.choose_snapshot(rng)
        if choice < 0.3 and snapshot and snapshot >= min_sequence:
            options["snapshot"] = snapshot
        elif choice < 0.4:
            options.update(min_snapshot=self.last_sequence, timeout="10s")
        elif min_sequence:
            options.update(min_snapshot=min_sequence, timeout="10s")
        if rng.random() < 0.15:
            seeds = [rng.random() for _ in range(3)]
            threads = [
                threading.Thread(
                    target=self.run_query, args=(random.Random(seed), dataset, name, None, parameter), kwargs=options
                )
                for seed in seeds
            ]
            [thread.start() for thread in threads]
            [thread.join() for thread in threads]
        else:
            self.run_query(rng, dataset, name, None, parameter, **options)

    def read_export(self, rng, dataset=None, node=None):
        snapshot = self.choose_snapshot(rng) if rng.random() < 0.5 and not node else None
        self.send(
            rng,
            "export",
            dataset or rng.choice(self.datasets),
            "GET",
            "/export?format=ndjson" + (f"&snapshot={snapshot}" if snapshot else ""),
            node=node,
            is_raw=True,
            timeout=30,
            options={"snapshot": snapshot} if snapshot else {},
        )

    def compact_dataset(self, rng, _):
        self.send(rng, "compact", rng.choice(self.datasets), "POST", "/compact", timeout=30)

    def write_cycle(self, rng, dataset):
        for _ in range(rng.randint(3, 30)):
            rng.choice([self.write_live] * 5 + [self.write_load])(rng, dataset)
            if self.is_stopping.wait(0.3):
                return
        key = self.create_key()
        self.send_with_retries(rng, "drop", dataset, "DELETE", "", None, {"Idempotency-Key": key}, key=key)
        self.send_with_retries(rng, "create", dataset, "PUT", "", SCHEMA)
        self.send_with_retries(rng, "drop", dataset, "DELETE", "", None, {"Idempotency-Key": key}, key=key)

    def repeat_operation(self, operation, dataset, interval, seed):
        rng = random.Random(seed)
        while not self.is_stopping.wait(rng.uniform(0, 2 * interval)) and time.time() < self.retry_deadline:
            try:
                operation(rng, dataset)
            except Exception:
                traceback.print_exc()

    def start_threads(self):
        rng, tasks = random.Random(self.options.seed), []
        for dataset in self.datasets:
            assert self.send_with_retries(rng, "create", dataset, "PUT", "", SCHEMA)["status"] == 200
            if dataset.startswith("mixed"):
                tasks += [(self.write_live, dataset, 0.12)] * 4 + [(self.write_load, dataset, 2)] * 3
                tasks += [
                    (self.write_deletion, dataset, self.options.deletion_interval),
                    (self.write_table, dataset, 8),
                    (self.write_audience, dataset, 10),
                ]
            elif dataset.startswith("live"):
                tasks += [(self.write_live, dataset, 0.1)] * 4
            elif dataset == "ttl":
                self.send_with_retries(rng, "create", dataset, "PUT", "/time-to-live", {"time_to_live": "60s"})
                tasks += [
                    (self.write_live, dataset, 0.3),
                    (self.write_load, dataset, 5),
                    (self.write_deletion, dataset, 10),
                ]
            elif dataset.startswith("idle"):
                self.write_live(rng, dataset)
                tasks += [(self.write_live, dataset, 70), (self.write_deletion, dataset, 150)]
            elif dataset == "cycle":
                tasks += [(self.write_cycle, dataset, 1)]
        tasks += [(self.read_query, None, 0.1)] * 6 + [(self.read_export, None, 1.5), (self.compact_dataset, None, 15)]
        threads = [
            threading.Thread(target=self.repeat_operation, args=(*task, rng.random()), daemon=True) for task in tasks
        ]
        [thread.start() for thread in threads]
        return threads

    def read_final_state(self):
        rng = random.Random(0)
        for dataset in self.datasets:
            for node in self.cluster.list_members():
                self.run_query(rng, dataset, "count", node, min_snapshot=self.last_sequence, timeout="15s")
                self.read_export(rng, dataset, node)
        for dataset in self.datasets:
            self.send_with_retries(rng, "deletions", dataset, "GET", "/deletions")


class FaultInjector:
    """Each `inject_NAME` method injects one fault, waits and ends it."""

    def __init__(self, cluster, workload, options):
        self.cluster, self.workload, self.options = cluster, workload, options
        self.rng = random.Random(options.seed + 1)

    def choose_node(self):
        leaders = self.cluster.find_nodes("leader")
        return leaders[0] if leaders and self.rng.random() < 0.4 else self.rng.choice(self.cluster.list_members())

    def choose_zone(self):
        zone = self.choose_node().zone
        return [node for node in self.cluster.list_members() if node.zone == zone]

    def list_others(self, nodes):
        return [node for node in self.cluster.list_members() if node not in nodes]

    def hold_fault(self, nodes, is_survivable=True, seconds=None):
        self.entry.update(nodes=sorted({*self.entry["nodes"], *(node.index for node in nodes)}))
        self.entry["is_survivable"] &= is_survivable
        time.sleep(
            self.rng.uniform(self.options.min_fault_seconds, self.options.fault_seconds) if seconds is None else seconds
        )

    def restart_nodes(self, nodes, prepare_disk=lambda node: None, **options):
        [self.cluster.kill_node(node) for node in nodes]
        self.hold_fault(nodes, **options)
        for node in nodes:
            prepare_disk(node)
            if node.is_member:
                self.cluster.start_node(node)

    def pause_nodes(self, nodes, **options):
        [self.cluster.signal_node(node, signal.SIGSTOP) for node in nodes]
        self.hold_fault(nodes, **options)
        [self.cluster.signal_node(node, signal.SIGCONT) for node in nodes]

    def cut_nodes(self, nodes, is_inbound=True, is_outbound=True, others=None, verdict="drop", **options):
        others, build = others or self.list_others(nodes), self.cluster.build_cut_rules
        self.cluster.set_rules(build(others, nodes, verdict) * is_inbound + build(nodes, others, verdict) * is_outbound)
        self.hold_fault(nodes, **options)
        self.cluster.set_rules([])

    def inject_none(self):
        self.hold_fault([])

    def inject_kill(self):
        self.restart_nodes([self.choose_node()])

    def inject_kill_zone(self):
        self.restart_nodes(self.choose_zone())

    def inject_kill_all(self):
        self.restart_nodes(self.cluster.list_members(), is_survivable=False, seconds=1)

    def inject_power_loss(self):
        self.restart_nodes(
            self.cluster.list_members(), self.cluster.clear_volatile_record, is_survivable=False, seconds=1
        )

    def inject_kill_two_zones(self):
        self.restart_nodes(self.list_others(self.choose_zone()), is_survivable=False)

    def inject_reboot(self):
        self.restart_nodes([self.choose_node()], self.cluster.clear_volatile_record)

    def inject_pause(self):
        self.pause_nodes([self.choose_node()])

    def inject_pause_zone(self):
        self.pause_nodes(self.choose_zone())

    def inject_pause_two_zones(self):
        self.pause_nodes(self.list_others(self.choose_zone()), is_survivable=False)

    def inject_cut(self):
        self.cut_nodes([self.choose_node()])

    def inject_cut_zone(self):
        self.cut_nodes(self.choose_zone())

    def inject_cut_inbound(self):
        self.cut_nodes(self.rng.choice([[self.choose_node()], self.choose_zone()]), is_outbound=False)

    def inject_cut_outbound(self):
        self.cut_nodes(self.rng.choice([[self.choose_node()], self.choose_zone()]), is_inbound=False)

    def inject_reset(self):
        self.cut_nodes(self.choose_zone(), verdict="numgen random mod 100 < 5 reject with tcp reset")

    def inject_loss(self):
        self.cut_nodes(
            self.cluster.list_members(),
            others=self.cluster.list_members(),
            verdict="numgen random mod 100 < 15 drop",
            is_survivable=False,
        )

    def inject_cut_between_zones(self):
        first_zone = self.choose_zone()
        zone_name = self.rng.choice(self.list_others(first_zone)).zone
        second_zone = [node for node in self.cluster.list_members() if node.zone == zone_name]
        self.entry["nodes"] = [node.index for node in second_zone]
        self.cut_nodes(first_zone, others=second_zone)

    def inject_cut_from_leader(self):
        leaders = self.cluster.find_nodes("leader")
        self.cut_nodes([self.rng.choice(self.list_others(leaders))], others=leaders)

    def choose_replicas(self):
        partitions = self.cluster.list_members()[0].send_request("GET", "/v1/cluster/partitions")[1]["partitions"]
        urls = [url.rstrip("/") for url in self.rng.choice(partitions)["replicas"]]
        return [node for node in self.cluster.list_members() if any(url.endswith(node.address) for url in urls)]

    def inject_kill_partition(self):
        self.restart_nodes(self.choose_replicas(), is_survivable=False)

    def inject_kill_two_replicas(self):
        self.restart_nodes(self.rng.sample(self.choose_replicas(), 2), is_survivable=False)

    def inject_cut_two_replicas(self):
        self.cut_nodes(self.rng.sample(self.choose_replicas(), 2), is_survivable=False)

    def inject_lose_last_replica(self):
        """Stop two replicas of a partition, replace the disk of the third, and start all."""
        last_replica, *other_replicas = self.rng.sample(self.choose_replicas(), 3)
        [self.cluster.kill_node(node) for node in other_replicas]
        self.hold_fault(other_replicas, is_survivable=False)
        self.restart_nodes([last_replica], lambda node: shutil.rmtree(node.directory), seconds=1)
        self.restart_nodes(other_replicas)

    def inject_crash_loop(self):
        for _ in range(8):
            self.restart_nodes(
                self.rng.sample(self.cluster.list_members(), self.rng.choice([1, 1, 2])),
                is_survivable=False,
                seconds=self.rng.uniform(0, 1),
            )
            time.sleep(self.rng.uniform(0, 2))

    def inject_reboot_beside_dead_voter(self):
        dead_voter, rebooted_voter = self.rng.sample(self.cluster.find_nodes("voter"), 2)
        self.cluster.kill_node(dead_voter)
        self.hold_fault([dead_voter], is_survivable=False, seconds=self.rng.uniform(0, 6))
        self.restart_nodes([rebooted_voter], self.cluster.clear_volatile_record, seconds=0.5)
        self.restart_nodes([dead_voter])

    def inject_reboot_beside_emptied_voter(self):
        dead_voter, rebooted_voter = self.rng.sample(self.cluster.find_nodes("voter"), 2)
        self.cluster.kill_node(dead_voter)
        self.hold_fault([dead_voter], is_survivable=False, seconds=self.rng.uniform(0, 6))
        self.restart_nodes([rebooted_voter], self.cluster.clear_volatile_record, seconds=0.5)
        self.restart_nodes([dead_voter], lambda node: shutil.rmtree(node.directory))

    def inject_destroy_node(self):
        """Kill a node for good, add one at a new address in its zone, and remove the dead one."""
        node = self.choose_node()
        self.cluster.kill_node(node)
        node.is_member = False
        self.hold_fault([node])
        self.hold_fault([self.cluster.add_node(node.zone)], seconds=self.rng.uniform(0, 3))
        for _ in range(12):
            status, reply, _ = self.rng.choice(self.cluster.list_members()).send_request(
                "POST", "/v1/cluster/remove-node", {"node": node.address}, timeout=15
            )
            if status == 200:
                return
            time.sleep(1)
        self.entry["failure"] = f"remove-node: {status} {reply}"

    def inject_empty_disk(self):
        self.restart_nodes([self.choose_node()], lambda node: shutil.rmtree(node.directory))

    def inject_empty_zone_disks(self):
        self.restart_nodes(self.choose_zone(), lambda node: shutil.rmtree(node.directory))

    def inject_old_disk(self):
        node = self.choose_node()
        path = self.cluster.copy_disk(node)
        self.hold_fault([node])
        self.restart_nodes(
            [node],
            lambda _: (shutil.rmtree(node.directory), path.rename(node.directory)),
            seconds=self.rng.uniform(0, 4),
        )

    def inject_further_faults(self):
        """Inject faults that lose no disk, without waiting for the repair of the previous fault."""
        self.entry["is_survivable"] = False
        for _ in range(2):
            time.sleep(self.rng.uniform(0, 2))
            self.rng.choice(
                [
                    self.inject_crash_loop,
                    self.inject_power_loss,
                    self.inject_kill,
                    self.inject_pause_zone,
                    self.inject_cut_outbound,
                    self.inject_cut_inbound,
                    self.inject_kill_all,
                ]
            )()

    def inject_empty_disk_and_more(self):
        self.inject_empty_disk()
        self.inject_further_faults()

    def inject_old_disk_and_more(self):
        self.inject_old_disk()
        self.inject_further_faults()

    def inject_add_nodes_and_more(self):
        self.inject_add_nodes()
        self.inject_further_faults()

    def inject_remove_node_and_more(self):
        remover = threading.Thread(target=self.inject_remove_node)
        remover.start()
        self.inject_further_faults()
        remover.join()

    def inject_add_nodes(self):
        if len(self.cluster.list_members()) < self.options.max_nodes:
            self.hold_fault(
                [self.cluster.add_node() for _ in range(self.rng.choice([1, 3]))], seconds=self.rng.uniform(0.5, 3)
            )
            self.rng.choice([self.inject_none, self.inject_kill, self.inject_pause, self.inject_cut])()

    def inject_remove_node(self):
        members = self.cluster.list_members()
        candidates = [node for node in members if sum(other.zone == node.zone for other in members) > 1]
        if candidates:
            node = self.rng.choice(candidates)
            self.hold_fault([node], seconds=0)
            for _ in range(200):
                status, reply, _ = self.rng.choice(self.list_others([node])).send_request(
                    "POST", "/v1/cluster/remove-node", {"node": node.address}, timeout=15
                )
                if status == 200:
                    node.is_member = False
                    return self.cluster.kill_node(node)
                if time.time() > self.entry["start"] + 240:
                    break
                time.sleep(1)
            self.entry["failure"] = f"remove-node: {status} {reply}"

    def inject_faults(self):
        names, deadline = [], time.time() + self.options.duration
        time.sleep(5)
        while time.time() < deadline:
            names = names or self.rng.sample(self.options.faults.split(","), len(self.options.faults.split(",")))
            self.entry = {
                "kind": "fault",
                "name": names.pop(),
                "start": time.time(),
                "nodes": [],
                "is_survivable": True,
            }
            self.workload.record.append(self.entry)
            getattr(self, f"inject_{self.entry['name']}")()
            self.entry["end"] = time.time()
            if not self.cluster.wait_until_healthy(120):
                self.entry["failure"] = f"not healthy 120 s after the fault: {self.cluster.get_status()}"
            self.entry["recovery_time"] = time.time()
            for node in self.cluster.list_members():
                if node.process.poll() is not None:
                    self.entry["failure"] = f"node {node.index} exited with {node.process.returncode}"
                    self.cluster.start_node(node)
            print(
                time.strftime("%X", time.gmtime(self.entry["start"])),
                self.entry["name"],
                self.entry["nodes"],
                f"held {self.entry['end'] - self.entry['start']:.0f} s,",
                f"recovered in {time.time() - self.entry['end']:.0f} s",
                self.entry.get("failure", ""),
                flush=True,
            )
            time.sleep(self.rng.uniform(0, self.options.quiet_seconds))


def main():
    fault_names = [name[7:] for name in vars(FaultInjector) if name.startswith("inject_") and name != "inject_faults"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=240, help="seconds of load")
    parser.add_argument("--faults", default=",".join(fault_names), help="default: %(default)s")
    parser.add_argument("--workload", choices=["mixed", "large"], default="mixed", help="large needs numpy and pyarrow")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--zones", type=int, choices=[1, 3], default=3, help="with 1, choose no fault of a zone")
    parser.add_argument("--max-nodes", type=int, default=10)
    parser.add_argument("--fault-seconds", type=float, default=20, help="the longest duration of a fault")
    parser.add_argument("--min-fault-seconds", type=float, default=1.5)
    parser.add_argument("--quiet-seconds", type=float, default=4, help="the longest interval between faults")
    parser.add_argument(
        "--max-open-seconds", type=float, default=30, help="the longest delay before the commit of a load"
    )
    parser.add_argument("--deletion-interval", type=float, default=4)
    parser.add_argument(
        "--datasets", default="mixed,live,ttl,idle,cycle", help="names that start with mixed, live or idle; ttl; cycle"
    )
    parser.add_argument("--node-options", default="", help="further options of `userseq node`")
    parser.add_argument("--data-in-memory", action="store_true", help="keep the data directories on a private tmpfs")
    parser.add_argument("--output-directory")
    parser.add_argument("--check-only", metavar="OUTPUT_DIRECTORY")
    options = parser.parse_args()
    workload_class, checker_class = Workload, HistoryChecker
    if options.workload == "large":
        from support.history_large import LargeHistoryChecker as checker_class
        from support.history_large import LargeWorkload as workload_class
    if options.check_only:
        sys.exit(check_history(checker_class(pickle.loads((Path(options.check_only) / "record.pickle").read_bytes()))))
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    output_directory = Path(options.output_directory or tempfile.mkdtemp(prefix="userseq-history-"))
    with (
        enter_private_namespaces(),
        NamespaceCluster(
            output_directory,
            options.nodes,
            options.node_options.split(),
            is_in_memory=options.data_in_memory,
            zone_count=options.zones,
        ) as cluster,
    ):
        workload = workload_class(cluster, options)
        threads = workload.start_threads()
        FaultInjector(cluster, workload, options).inject_faults()
        workload.is_stopping.set()
        workload.retry_deadline = time.time() + 90
        [thread.join(max(0, workload.retry_deadline + 45 - time.time())) for thread in threads]
        workload.read_final_state()
    record = list(workload.record)
    (output_directory / "record.pickle").write_bytes(pickle.dumps(record))
    print(f"output directory: {output_directory}", flush=True)
    sys.exit(check_history(checker_class(record)))


if __name__ == "__main__":
    main()
