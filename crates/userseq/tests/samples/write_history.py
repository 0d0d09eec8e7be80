"""Writes a sample for `commands/upgrade`: what released executables stored, and what they answered.

Usage: write_history.py OUTPUT.tar.gz NODE_COUNT FIRST_PORT EXECUTABLE [EXECUTABLE_FOR_THE_SECOND_DAY]

The archive has the directories of the killed nodes, `backup`, `inputs` and `expected.json`. The latter lists each
query with its rows in the `backup`, in the `opened` directories, and after the open load is `committed`.
"""

import json
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

HEADER = "user_id,timestamp,event_type,event_id,campaign,revenue\n"
STEPS = [{"event": "impression"}, {"event": "click"}, {"event": "purchase"}]
QUERIES: list[dict[str, Any]] = [
    {"type": "count", "sum": "revenue"},
    {"type": "count", "sum": "revenue", "interval": "day", "breakdown": ["event_type", "campaign"]},
    {"type": "funnel", "steps": STEPS, "breakdown": ["campaign"]},
    {"type": "retention", "start": STEPS[0], "return": STEPS[2], "periods": 2, "to": "2026-11-02"},
    {"type": "paths", "anchor": STEPS[0], "depth": 3},
    {
        "type": "attribution",
        "conversion": STEPS[2],
        "touches": [STEPS[1]],
        "value": "revenue",
        "breakdown": ["campaign"],
        "models": ["first_touch", "last_touch"],
    },
]
TABLE_QUERIES: list[dict[str, Any]] = [
    {"type": "count", "sum": "revenue", "breakdown": ["campaigns.advertiser", "profiles.country"]},
]


def create_rows(day: int, users: str, row_count: int, has_ids: bool = False) -> list[str]:
    """Returns rows of 8 users at 6 times, so that many share their user, time and type, and some are identical."""
    generator = random.Random(f"{day} {users}")
    rows = []
    for index in range(row_count):
        event_type = generator.choice(STEPS)["event"]
        revenue = generator.choice(["1.5", "20"]) if event_type == "purchase" else ""
        user_id, timestamp = f"{users}-{generator.randrange(8)}", f"2026-11-0{day}T1{generator.randrange(6)}:00:00Z"
        event_id = f"e{day}-{index}" if has_ids else ""
        rows.append(f"{user_id},{timestamp},{event_type},{event_id},{generator.choice(['spring', 'fall'])},{revenue}")
    return rows


def read_version(executable: str) -> str:
    return subprocess.check_output([executable, "--version"], text=True).split()[1]


def write_inputs(version: str) -> None:
    bot_rows = [f"bot,2026-11-01T09:{index % 60:02}:00Z,click,,campaign-{index % 7}," for index in range(3000)]
    # Release 0.2.0 rounds both revenues to 1.
    precise_rows = [f"precise,2026-11-01T08:00:00Z,purchase,,spring,1.000000{digit}" for digit in (1, 2)]
    plain_rows, id_rows = create_rows(1, "plain", 300), create_rows(1, "known", 100, has_ids=True)
    # From 0.5.0 on, a load of these rows is refused, since the feed has rows of their day without ids.
    late_corrections = [row.replace("fall", "summer") for row in id_rows[30:60]] * (version < "0.5")
    inputs = {
        "ids": id_rows,
        "plain": plain_rows + bot_rows + precise_rows,
        "second-day": create_rows(2, "plain", 200) + create_rows(2, "known", 50, has_ids=True),
        "correction": [row.replace("spring", "winter") for row in id_rows[:30]],
        "replaced-day": create_rows(3, "plain", 60),
        "replacing-day": create_rows(3, "other", 40),
        "open-load": create_rows(4, "plain", 50) + late_corrections,
        "feed-0": create_rows(7, "live", 60),
        "feed-1": create_rows(8, "live", 60) + create_rows(8, "known", 10, has_ids=True),
        # The releases drop these rows, since they compare values.
        "feed-2": plain_rows[:40] + precise_rows[:1] + create_rows(8, "live", 20),
    }
    Path("inputs").mkdir()
    for name, rows in inputs.items():
        Path(f"inputs/{name}.csv").write_text(HEADER + "\n".join(rows) + "\n")
    Path("inputs/campaigns.csv").write_text("campaign,advertiser\nspring,acme\nfall,globex\n")
    Path("inputs/profiles.csv").write_text("user_id,country\nplain-0,de\nplain-2,fr\nknown-1,fr\nknown-3,us\n")


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 180
    while not condition():
        assert time.monotonic() < deadline, "timeout"
        time.sleep(0.2)


class Cluster:
    def __init__(self, executable: str, address: str) -> None:
        self.executable, self.url = executable, f"http://{address}"
        self.has_tables = read_version(executable) >= "0.3"

    def run_command(self, arguments: str) -> Any:
        options = ["--url", self.url, "--format", "json", "--retry-timeout", "60s"]
        output = subprocess.check_output([self.executable, *arguments.split(), *options], text=True)
        return json.loads(output) if output.startswith("{") else None

    def send_batch(self, index: int) -> int:
        offsets = {"source": "topic", "partitions": [{"partition": 0, "from": index or None, "to": index + 1}]}
        headers = {"Content-Type": "text/csv", "Idempotency-Key": f"feed-{index}"}
        headers["Userseq-Offsets"] = json.dumps(offsets)
        body = Path(f"inputs/feed-{index}.csv").read_bytes()
        request = urllib.request.Request(f"{self.url}/v1/datasets/ads/events", body, headers)
        return int(json.load(urllib.request.urlopen(request))["sequence"])

    def list_answers(self, sequence: int) -> list[dict[str, Any]]:
        answers = []
        for query in QUERIES + TABLE_QUERIES * self.has_tables:
            text = json.dumps({**query, "min_snapshot": sequence}, separators=(",", ":"))
            answers.append({"query": query, "rows": self.run_command(f"query ads {text}")["rows"]})
        return answers


@contextmanager
def start_cluster(executable: str, node_count: int, first_port: int) -> Iterator[Cluster]:
    """Runs the nodes of the working directory, and ends them with SIGKILL."""
    addresses = [f"127.0.0.1:{first_port + index}" for index in range(node_count)]
    processes = []
    try:
        for index, address in enumerate(addresses):
            options = f"--data-dir node-{index} --zone zone-{index} --listen {address} --join {addresses[0]}"
            command = [executable, "node", "--threads", "2", *options.split()]
            processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        cluster = Cluster(executable, addresses[0])
        cluster.run_command(f"cluster init --nodes {node_count}")
        wait_until(lambda: sum(node["voter"] for node in cluster.run_command("status")["nodes"]) == node_count)
        yield cluster
    finally:
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()


def write_first_day(cluster: Cluster) -> None:
    """The purge leaves all of this in runs and in a checkpoint of the catalog."""
    cluster.run_command("load ads inputs/ids.csv")
    cluster.run_command("load ads inputs/plain.csv --idempotency-key plain")
    cluster.send_batch(0)
    sequence = cluster.run_command("erase ads known-7 --yes")["sequence"]
    purge_url = f"{cluster.url}/v1/cluster/purges/{sequence}"
    wait_until(lambda: json.load(urllib.request.urlopen(purge_url))["is_complete"])


def write_second_day(cluster: Cluster) -> dict[str, Any]:
    for name in ["second-day", "correction", "plain", "replaced-day"]:
        sequence = cluster.run_command(f"load ads inputs/{name}.csv")["sequence"]
    if cluster.has_tables:
        cluster.run_command("load ads inputs/replacing-day.csv --replace-from 2026-11-03 --replace-to 2026-11-04 --yes")
        cluster.run_command('erase ads --from 2026-11-02 --to 2026-11-03 --events {"event":"impression"} --yes')
        cluster.run_command('report save ads revenue {"type":"count","sum":"revenue"}')
        cluster.run_command("table put ads campaigns inputs/campaigns.csv --key campaign")
        sequence = cluster.run_command("table put ads profiles inputs/profiles.csv --key user_id")["sequence"]
    expected = {"backup": cluster.list_answers(sequence)}
    cluster.run_command("backup ads backup")
    cluster.run_command("erase ads known-3 --yes")
    time.sleep(5)  # A deletion causes a flush and a checkpoint. The later commits are only in the logs.
    for name in ["second-day", "plain"]:
        cluster.run_command(f"load ads inputs/{name}.csv")
    cluster.run_command("load-begin ads --idempotency-key open")
    cluster.run_command("load-add ads --load open --part 0 inputs/open-load.csv")
    cluster.send_batch(1)
    return {**expected, "opened": cluster.list_answers(cluster.send_batch(2))}


def main() -> None:
    output_path, node_count, first_port = Path(sys.argv[1]).resolve(), int(sys.argv[2]), int(sys.argv[3])
    executables = [os.path.abspath(path) for path in sys.argv[4:]]
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryDirectory() as archived_directory:
        os.chdir(directory)
        write_inputs(read_version(executables[-1]))
        with start_cluster(executables[0], node_count, first_port) as cluster:
            write_first_day(cluster)
        with start_cluster(executables[-1], node_count, first_port) as cluster:
            expected = write_second_day(cluster)
        # The reserve of disk space has no content, and a node creates it again.
        shutil.copytree(".", archived_directory, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*reserve*"))
        with start_cluster(executables[-1], node_count, first_port) as cluster:
            sequence = cluster.run_command("load-commit ads --load open --parts 1")["sequence"]
            expected["committed"] = cluster.list_answers(sequence)
        os.chdir(archived_directory)
        Path("expected.json").write_text(json.dumps(expected))
        subprocess.run(["tar", "--owner=0", "--group=0", "-czf", output_path, *sorted(os.listdir())], check=True)


if __name__ == "__main__":
    main()
