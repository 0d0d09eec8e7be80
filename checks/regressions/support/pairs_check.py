"""Combine the features of userseq under faults, and compare every answer with DuckDB.

    USERSEQ_BIN=... python -m support.pairs_check --seed 1 --duration 300 --nodes 9 --window-rows 200

It prints each violation and exits with 1 if there is one. The cluster's directory is then kept.
"""

import argparse
import collections
import json
import queue
import random
import shutil
import sys
import threading
import time
import traceback

from support.harness import get_binary_path, has_exited
from support.pairs_cluster import RETRIED_STATUSES, FaultyCluster
from support.pairs_queries import QUERY_GENERATORS
from support.pairs_workload import EXPORT, Answer, Workload

WRITE_WEIGHTS = {
    "batch": 14,
    "repeated_batch": 3,
    "load": 2,
    "repeated_load": 1,
    "correction": 2,
    "replacement": 2,
    "erasure": 3,
    "range_deletion": 1,
    "expiry": 0.5,
    "tables": 0.7,
    "audience": 0.7,
    "compaction": 0.7,
}
# The writes that each earlier release lacks. The `cluster start` of 0.1.0 cannot secure a cluster.
MISSING_WRITES = {"0.2.0": {"replacement", "range_deletion", "tables", "audience"}, "0.3.0": (), "0.4.0": ()}
FAULT_NAMES = [name.removeprefix("inject_") for name in vars(FaultyCluster) if name.startswith("inject_")]


class Check:
    def __init__(self, cluster, options):
        self.cluster, self.options, self.rng = cluster, options, random.Random(options.seed)
        self.workload = Workload(cluster, options.seed, options.events, bool(options.upgrade_from))
        self.answers, self.violations, self.threads = queue.Queue(100), [], []
        self.recent_snapshots, self.is_stopping = collections.deque(maxlen=200), threading.Event()
        self.record_file, self.fault_name = (cluster.directory / "record.ndjson").open("w", buffering=1), None
        self.datasets, self.backups = [], []

    def record(self, **entry):
        self.record_file.write(
            json.dumps({"time": time.time(), "fault": self.fault_name, **entry}, default=repr) + "\n"
        )

    def report_violation(self, message):
        self.violations.append(message)
        self.record(violation=message)
        print(time.strftime("%X"), "VIOLATION", message[:1500], flush=True)

    def start_thread(self, operation, interval):
        def repeat_operation(rng):
            while not self.is_stopping.wait(rng.uniform(0, 2 * interval)):
                try:
                    operation(rng)
                except Exception:
                    self.report_violation(traceback.format_exc()[-1500:])
                    self.is_stopping.set()

        self.threads.append(threading.Thread(target=repeat_operation, args=(random.Random(self.rng.random()),)))
        self.threads[-1].start()

    def write_randomly(self, rng, dataset, excluded_names=()):
        weights = {name: weight for name, weight in WRITE_WEIGHTS.items() if name not in excluded_names}
        name = rng.choices(list(weights), list(weights.values()))[0]
        self.workload.run_write(rng, dataset, name)
        self.record(write=name, dataset=dataset.name, sequence=dataset.acknowledgements[-1][1])

    def read_randomly(self, rng):
        dataset, filter_name = rng.choice(self.datasets), rng.choice(["none", *self.workload.tokens])
        query = EXPORT if rng.random() < 0.02 else rng.choice(QUERY_GENERATORS)(rng)
        min_snapshot, snapshot = dataset.acknowledgements[rng.choice([0, 0, -1])][1], None
        if dataset.audiences and rng.random() < 0.05:
            filter_name, query, sequence = rng.choice(dataset.audiences)
            min_snapshot = max(min_snapshot, sequence)
        elif query.uses_tables:
            if not dataset.table_sequence:
                return
            filter_name, min_snapshot = "none", max(min_snapshot, dataset.table_sequence)
        if self.recent_snapshots and rng.random() < 0.2:
            return_time, snapshot = rng.choice(self.recent_snapshots)
            snapshot = snapshot if snapshot >= min_snapshot and time.time() < return_time + 30 else None
        index = rng.choice(self.cluster.members if rng.random() < 0.03 else self.cluster.list_healthy_indexes())
        self.read(index, dataset, query, filter_name, min_snapshot, snapshot)

    def read(self, index, dataset, query, filter_name, min_snapshot, snapshot=None):
        start_time, was_affected = time.time(), index in self.cluster.affected_indexes
        answer = self.workload.send_query(index, dataset, query, filter_name, min_snapshot, snapshot)
        entry = {
            "node": index,
            "dataset": dataset.name,
            "filter": filter_name,
            "query": query.body,
            "start": start_time,
        }
        if isinstance(answer, Answer):
            self.record(**entry, snapshot=answer.snapshot, reply=None if query is EXPORT else answer.reply)
            if not snapshot:
                self.recent_snapshots.append((time.time(), answer.snapshot))
            return self.answers.put(answer)
        self.record(**entry, error=answer, requested_snapshot=snapshot)
        if dataset.is_dropped and answer[0] in (0, 400, 404):
            return
        if answer[0] not in RETRIED_STATUSES and not (answer[0] == 410 and snapshot and time.time() > start_time + 30):
            self.report_violation(f"{answer} for {entry}, min_snapshot {min_snapshot}, snapshot {snapshot}")
        elif not was_affected and index not in self.cluster.affected_indexes:
            print(
                time.strftime("%X"),
                f"failure on the unaffected node {index} during {self.fault_name}: {answer}",
                flush=True,
            )
            self.workload.counts["failures on unaffected nodes"] += 1

    def check_answers(self):
        while answer := self.answers.get():
            answer.dataset.wait_for_writes(answer.started_write_count)
            try:
                if problem := self.workload.check_answer(answer):
                    self.report_violation(problem)
            except Exception:
                self.report_violation(f"{answer.query.body}: {traceback.format_exc()[-1000:]}")

    def check_dataset(self, dataset):
        """Export the newest snapshot with each row filter."""
        for filter_name in self.workload.tokens:
            index = self.rng.choice(self.cluster.list_healthy_indexes())
            self.read(index, dataset, EXPORT, filter_name, dataset.acknowledgements[-1][1])

    def cycle_backup(self, rng):
        """Extend the chain of backups, restore one of them, and use the copy like the original."""
        original = self.datasets[0]
        self.backups.append(self.workload.back_up(original, self.backups[-1] if self.backups else None))
        self.use_backup(rng, rng.choice(self.backups[-2:]))

    def use_backup(self, rng, backup):
        original, restored = self.datasets[0], self.workload.restore(self.datasets[0], backup)
        self.record(restore=backup[:2], dataset=restored.name, sequence=restored.first_sequence)
        if self.options.upgrade_from and backup is self.backups[0]:
            self.workload.declare_identity(rng, restored)
        self.datasets = [original, restored]
        self.check_dataset(restored)
        for name in ("repeated_load", "repeated_batch", "correction"):
            self.workload.run_write(rng, restored, name)
        for _ in range(8):
            self.write_randomly(rng, restored)
        self.check_dataset(restored)
        self.datasets, restored.is_dropped = [original], True
        self.cluster.send_until_done(
            rng, "DELETE", f"/v1/datasets/{restored.name}", headers={"Idempotency-Key": self.workload.create_key()}
        )

    def run_earlier_release(self, dataset, node_options):
        """Write with an earlier release, take a backup with it, upgrade, and restore that backup."""
        release, deadline = self.options.upgrade_from, time.time() + 70
        while time.time() < deadline:
            self.write_randomly(self.rng, dataset, MISSING_WRITES[release])
        backup = self.workload.back_up(dataset)
        for name in ("load", "batch", "correction", "batch", "erasure"):
            self.workload.run_write(self.rng, dataset, name)
        self.cluster.upgrade_nodes(node_options)
        self.workload.declare_identity(self.rng, dataset)
        self.check_dataset(dataset)
        # The events of such a backup get new generated ids, so its inputs are not sent again.
        self.backups.append((*backup[:2], ([], [])))

    def inject_faults(self):
        names, deadline = [], time.time() + self.options.duration
        while time.time() < deadline and not self.is_stopping.wait(self.rng.uniform(2, 8)):
            names = names or self.rng.sample(self.options.faults, len(self.options.faults))
            name, start_time = names.pop(), time.time()
            if name in ("add_nodes", "replace_node") and len(self.cluster.nodes) > self.options.nodes + 4:
                continue
            self.fault_name = name
            with getattr(self.cluster, f"inject_{name}")(self.rng):
                self.record(affected_nodes=sorted(self.cluster.affected_indexes))
                time.sleep(self.rng.uniform(3, 15))
            self.cluster.wait_until_healthy()
            print(time.strftime("%X"), f"{name}: healthy after {time.time() - start_time:.0f} s", flush=True)
            self.fault_name = None
            self.workload.counts["faults"] += 1

    def run(self, node_options):
        checkers = [threading.Thread(target=self.check_answers, daemon=True) for _ in range(2)]
        for checker in checkers:
            checker.start()
        dataset = self.workload.create_dataset(self.rng)
        self.datasets = [dataset]
        try:
            if self.options.upgrade_from:
                self.run_earlier_release(dataset, node_options)
            self.start_thread(lambda rng: self.write_randomly(rng, dataset), 0.2)
            for _ in range(4):
                self.start_thread(self.read_randomly, 0.05)
            if self.backups:
                self.use_backup(self.rng, self.backups[0])
            self.start_thread(self.cycle_backup, 5)
            self.inject_faults()
        except Exception:
            self.report_violation(traceback.format_exc()[-1500:])
        self.is_stopping.set()
        for thread in self.threads:
            thread.join()
        self.check_dataset(dataset)
        for _ in checkers:
            self.answers.put(None)
        for checker in checkers:
            checker.join()
        for index in self.cluster.members:
            if index in self.cluster.pids and has_exited(self.cluster.pids[index]):
                self.report_violation(f"node {index} has exited")
        for log_path in self.cluster.directory.rglob("*.log"):
            if b"panicked" in log_path.read_bytes():
                self.report_violation(f"{log_path.name} reports a panic")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=300, help="seconds of faults")
    parser.add_argument("--nodes", type=int, default=9)
    parser.add_argument("--events", type=int, default=200_000, help="the size of the first load")
    parser.add_argument("--window-rows", type=int, help="give the stores time windows of this many rows")
    parser.add_argument("--faults", nargs="+", choices=FAULT_NAMES, default=FAULT_NAMES)
    parser.add_argument("--upgrade-from", choices=MISSING_WRITES)
    parser.add_argument("--node-options", default="", help="further options of `userseq node`")
    options = parser.parse_args()
    node_options = ["--flush-interval=10s", *options.node_options.split()]
    node_options += [f"--window-rows={options.window_rows}"] if options.window_rows else []
    with FaultyCluster(
        options.nodes, [] if options.upgrade_from else node_options, binary_path=get_binary_path(options.upgrade_from)
    ) as cluster:
        print("directory:", cluster.directory, flush=True)
        check = Check(cluster, options)
        check.run(node_options)
        cluster.stop()
        if check.violations or check.workload.counts["failures on unaffected nodes"]:
            print("the logs, data and record are in", shutil.copytree(cluster.directory, f"{cluster.directory}-kept"))
    counts = check.workload.counts
    print(dict(sorted(counts.items())))
    for prefix in ("write ", "answer "):
        print(f"{prefix.strip()}s:", sum(count for name, count in counts.items() if name.startswith(prefix)))
    print("violations:", len(check.violations))
    return 1 if check.violations else 0


if __name__ == "__main__":
    sys.exit(main())
