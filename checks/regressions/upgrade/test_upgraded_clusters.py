"""Clusters and backups that an earlier release wrote."""

import csv
import io
import json
import os
import random
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import HTTP_OPENER, Cluster, get_binary_path, has_exited, wait_until
from support.manual_cluster import ManualCluster
from support.memory_watchdog import MemoryWatchdog
from support.purge_status import check_purge_stays_pending, force_catalog_checkpoint, read_files
from support.tmpfs_cluster import TmpfsCluster


@pytest.mark.releases
def test_purge_waits_for_member_that_was_displaced_before_upgrade():
    """A purge waits for a member that was displaced before the upgrade.

    Steps, on five nodes whose addresses are reassigned, as by DHCP:
    1. Under release 0.3.0, kill node 4. A new node starts at its address, and replaces it.
    2. Complete an erasure, which makes the catalog write a checkpoint. Upgrade, and commit events.
    3. Kill node 3. The former directory of node 4 starts at its address, and rejoins. Nobody removes node 3 or empties
       its disk.
    4. Erase a user whose id is on the disk of node 3, and ask for the purge status.
    """
    user_ids = [f"secret{number}x" for number in range(1000)]
    node_options = ["--flush-interval", "2s", "--snapshot-retention", "3s"]
    node_indexes = list(range(5))
    retirement_seconds = 20
    binary_path = get_binary_path("0.3.0")
    with ManualCluster(5, node_options, thread_count=1, binary_path=binary_path) as cluster:
        for index in node_indexes:
            cluster.start_node(index)
        cluster.initialize(5)
        cluster.wait_until_healthy(node_indexes)
        cluster.create_dataset("ads")
        cluster.kill_nodes(4)
        new_directory = cluster.directory / "new-node"
        cluster.start_node(4, data_directory=new_directory)
        time.sleep(retirement_seconds)
        cluster.wait_until_healthy(node_indexes)
        force_catalog_checkpoint(cluster)

        cluster.kill_nodes(*node_indexes)
        cluster.binary_path = get_binary_path()
        for index in node_indexes:
            cluster.start_node(index, data_directory=new_directory if index == 4 else None)
        cluster.wait_until_healthy(node_indexes)
        cluster.send_rows("ads", [(user_id, 1790000000, "view") for user_id in user_ids])
        time.sleep(6)
        cluster.kill_nodes(3)
        content = read_files(cluster.get_data_directory(3))
        user_id = next(user_id for user_id in user_ids if user_id.encode() in content)
        cluster.start_node(3, data_directory=cluster.get_data_directory(4))
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=3)[0] == 200, 30, "the moved node to be ready")

        check_purge_stays_pending(cluster, user_id, down_index=3)


USER_ID = "erased.person@example.org"


def erase_user(cluster):
    """Erase the user, wait for the checkpoint that follows the truncation of the log, and return the sequence."""
    sequence = json.loads(cluster.run_checked_command("erase", "ads", USER_ID, "--yes").stdout)["sequence"]
    time.sleep(12)
    return sequence


def list_files_with_id(cluster):
    paths = (cluster.directory / "cluster").glob("node-*/slices/**/*")
    return sorted(
        str(path.relative_to(cluster.directory))
        for path in paths
        if path.is_file() and USER_ID.encode() in path.read_bytes()
    )


@pytest.mark.releases
def test_purge_waits_for_open_load_of_earlier_release():
    """A purge waits for an open load of an earlier release.

    Steps: with release 0.3.0, begin a load, add a part with a user's row, and erase that user.
    Wait until the catalog has a checkpoint after the erasure. Stop the nodes and start the new build. Ask for the
    purge, and search the data directories for the id.
    """
    header = "user_id,timestamp,event_type\n"
    options = ["--flush-interval", "1s", "--snapshot-retention", "1s"]
    with Cluster(3, options, thread_count=1, binary_path=get_binary_path("0.3.0")) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("base.csv", header + "ana,2026-11-01,view\n"))
        cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "nightly")
        path = cluster.write_file("nightly.csv", f"{header}{USER_ID},2026-11-02,click\n")
        cluster.run_checked_command("load-add", "ads", "--load", "nightly", "--part", 0, path)
        sequence = erase_user(cluster)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        sequence = sequence or erase_user(cluster)
        time.sleep(5)
        status = json.loads(cluster.run_checked_command("purge-status", sequence).stdout)
        paths = list_files_with_id(cluster)
        assert not (status["is_complete"] and paths), f"the purge is complete, but {USER_ID} is in {paths}"


@pytest.mark.releases
@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("release", ["0.3.0", "0.5.0"])
def test_upgrade_completes_beside_voter_with_full_disk(release):
    """An upgrade completes beside a voter with a full disk.

    Steps: three nodes of `release` commit a batch and are killed. Other files fill the disk of node 2. Start
    the current build on every node, and send a batch for 30 s. Then free the space.
    """
    binary_path = get_binary_path(release)
    with TmpfsCluster(3, disk_mebibytes=120, thread_count=1, binary_path=binary_path) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy(range(3))
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", 1790000000, "click")])
        cluster.kill_nodes(0, 1, 2)
        path = cluster.get_data_directory(2)
        (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free))
        cluster.binary_path = get_binary_path()
        for index in range(3):
            cluster.start_node(index)
        try:
            cluster.send_rows("ads", [("ben", 1790000000, "click")])
        except TimeoutError as error:
            pytest.fail(f"{error}; /v1/ready returns {cluster.request('GET', '/v1/ready')}")
        assert cluster.request("GET", "/v1/ready", index=2)[0] == 503
        (path / "other-file").unlink()
        cluster.wait_until_healthy(range(3))


@pytest.mark.releases
def test_nodes_of_two_releases_cooperate_or_refuse_each_other_by_version():
    """Nodes of two releases cooperate or refuse each other by version.

    Steps: start three nodes with release 0.3.0, load events, and upgrade one node, as
    docs/operations.md prescribes for releases of one protocol.
    """
    with Cluster(3, binary_path=get_binary_path("0.3.0")) as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\na,1790000000,click\n")
        assert cluster.run_command("load", "ads", path).returncode == 0
        cluster.kill_nodes(0)
        cluster.nodes[0]["argv"][0] = get_binary_path()
        cluster.restart_nodes(0)
        deadline = time.monotonic() + 30
        while (readiness := cluster.request("GET", "/v1/ready"))[0] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        is_refused_by_name = "version" in str(readiness) and "override-quorum" not in str(readiness)
        assert readiness[0] == 200 or is_refused_by_name, f"after 30 s the upgraded node reports {readiness}"


BATCH_COUNT = 60
BATCH_ROW_COUNT = 50_000


def send_batches(cluster: Cluster) -> int:
    """Return the number of acknowledged events."""
    event_count = 0
    for _ in range(BATCH_COUNT):
        if any(map(has_exited, cluster.pids.values())):
            break
        numbers = range(event_count, event_count + BATCH_ROW_COUNT)
        rows = "".join(f"{n % 20_000},2026-01-01T00:00:00Z,{n},{n}\n" for n in numbers)
        body = f"user_id,timestamp,event_type,event_id\n{rows}"
        if cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[0] == 200:
            event_count += BATCH_ROW_COUNT
        time.sleep(0.2)
    return event_count


@pytest.mark.releases
def test_many_stored_event_types_open_within_memory_limit():
    """Many stored event types open within the memory limit."""
    memory_limit = 500_000_000
    options = ["--memory-limit", str(memory_limit)]
    with Cluster(3, node_options=options, binary_path=get_binary_path("0.3.0")) as cluster:
        watchdog = MemoryWatchdog(cluster, 2 * memory_limit)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        event_count = send_batches(cluster)
        cluster.stop()
        watchdog.check_nodes(f"{event_count} events were acknowledged")
        cluster.binary_path, watchdog.max_bytes = get_binary_path(), 1.5 * memory_limit
        for node in cluster.nodes:
            node["argv"][0] = cluster.binary_path
        cluster.restart_nodes(0, 1, 2)

        # A last batch follows all earlier ones, of which one may have committed without an acknowledgement.
        watchdog.run_command(
            "ingest",
            "ads",
            cluster.write_file("last.csv", "user_id,timestamp,event_type\n1,2026-01-02,0\n"),
            retry_timeout="120s",
        )
        wait_until(lambda: watchdog.count_events("ads") % BATCH_ROW_COUNT == 1, 300, "the last batch to be visible")
        stored_count = watchdog.count_events("ads")
        assert stored_count - 1 - event_count in (0, BATCH_ROW_COUNT), f"{stored_count} of {event_count + 1} events"
        watchdog.run_command("backup", "ads", cluster.directory / "backup")
        watchdog.run_command("restore", "copy", cluster.directory / "backup")
        assert watchdog.count_events("copy") == stored_count, "the restored dataset has another count"


def write_events(cluster, name, indexes):
    rows = "".join(f"u{index % 100},2026-11-01T10:00:00Z,view_{index * 7919 % 100003}\n" for index in indexes)
    return cluster.write_file(name, "user_id,timestamp,event_type\n" + rows)


@pytest.mark.releases
def test_backup_with_many_event_types_can_be_restored():
    """A backup with many event types can be restored.

    Steps: one node with `--memory-limit 2GB`. (1) With release 0.3.0, load 12,000 event types
    and take a backup. Upgrade, restore it, and load the same file into the original dataset again. (2) With the new
    build alone, load 6,000 types, erase an empty range, load 6,000 others, back up and restore.
    """
    type_count = 12_000
    options = ["--memory-limit", "2GB"]
    with Cluster(1, node_options=options, binary_path=get_binary_path("0.3.0")) as cluster:
        path = write_events(cluster, "all.csv", range(type_count))
        cluster.run_checked_command("load", "old", path)
        cluster.run_checked_command("backup", "old", cluster.directory / "old-backup")
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        results = {
            "the restore of 0.3.0's backup": cluster.run_command(
                "restore", "old-copy", cluster.directory / "old-backup"
            ),
            "the repeated load": cluster.run_command("load", "old", path, "--append"),
        }
        cluster.run_checked_command("load", "new", write_events(cluster, "even.csv", range(0, type_count, 2)))
        cluster.run_checked_command("erase", "new", "--from", "2020-01-01", "--to", "2020-01-02", "--yes")
        if (
            cluster.run_command("load", "new", write_events(cluster, "odd.csv", range(1, type_count, 2))).returncode
            == 0
        ):
            cluster.run_checked_command("backup", "new", cluster.directory / "new-backup")
            results["the restore of a new backup"] = cluster.run_command(
                "restore", "new-copy", cluster.directory / "new-backup"
            )
        errors = {name: result.stderr.strip() for name, result in results.items() if result.returncode != 0}
        assert not errors, errors


QUERY = {
    "type": "retention",
    "start": {"event": "click"},
    "return": {"event": "click"},
    "periods": 7,
    "to": "2026-11-02",
}


def get_answer(cluster):
    status, body = cluster.query("ads", QUERY)
    assert status == 200, body
    return {"complete_until": body["complete_until"], "rows": body["rows"]}


@pytest.mark.releases
def test_erasure_does_not_lower_complete_until_after_upgrade():
    """An erasure does not lower `complete_until` after an upgrade.

    Steps: with release 0.2.0, load clicks of 2026-11-01, 2026-11-02 and, for user z only,
    2026-11-20. Upgrade. Run a retention query, erase user z, and run it again.
    """
    events = [("a", "2026-11-01"), ("a", "2026-11-02"), ("b", "2026-11-01"), ("z", "2026-11-20")]
    content = "user_id,timestamp,event_type\n" + "".join(
        f"{user_id},{date}T10:00:00Z,click\n" for user_id, date in events
    )
    with Cluster(1, binary_path=get_binary_path("0.2.0")) as cluster:
        path = cluster.write_file("events.csv", content)
        cluster.run_checked_command("load", "ads", path)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        expected = get_answer(cluster)
        cluster.run_checked_command("erase", "ads", "z", "--yes")
        actual = get_answer(cluster)
        assert actual == expected, f"after the erasure the answer is {actual}, expected {expected}"


@pytest.mark.releases
def test_export_across_first_load_has_each_event_once():
    """An export across the first load has each event once.

    Steps: 0.3.0 loads a million events of one user, without ids, with one date as their timestamp and an integer
    property. A feed runs until the upgrade. Then `GET D/export` begins. While it is being read, a load of 200 other
    rows commits and the feed goes on.
    """
    header = "user_id,timestamp,event_type,amount,url\n"
    event_count = 1_000_000
    signs = {"views": 1, "refunds": -1}

    def send_batches(cluster: Cluster, dataset_name: str, batch_count: int) -> None:
        for _ in range(batch_count):
            body = header + "".join(f"{user},{int(time.time())},click,1,\n" for user in range(200))
            status, reply = cluster.request(
                "POST", f"/v1/datasets/{dataset_name}/events", body, {"Content-Type": "text/csv"}
            )
            assert status == 200, reply
            assert cluster.query(dataset_name, {"type": "count", "min_snapshot": reply["sequence"]})[0] == 200

    def count_exported_rows(cluster: Cluster, dataset_name: str) -> tuple[int, int]:
        """Return the number of the bot's rows in the export, and that of the distinct ones."""
        path = cluster.write_file(
            f"{dataset_name}.csv", header + "".join(f"{user},2026-11-02,view,1,\n" for user in range(200))
        )
        with HTTP_OPENER.open(
            f"{cluster.urls[0]}/v1/datasets/{dataset_name}/export?format=csv", timeout=60
        ) as response:
            content = response.read(1_000_000)
            cluster.run_command("load", dataset_name, path).check_returncode()
            send_batches(cluster, dataset_name, 8)
            content += response.read()
        rows = [row for row in content.splitlines() if b"bot" in row]
        return len(rows), len(set(rows))

    with Cluster(1, ["--memory-limit", "1GiB"], binary_path=get_binary_path("0.3.0")) as cluster:
        for dataset_name, sign in signs.items():
            rows = "".join(f"bot,2026-11-01,view,{sign * index},{'x' * 50}\n" for index in range(1, event_count + 1))
            cluster.run_command("load", dataset_name, cluster.write_file("old.csv", header + rows)).check_returncode()
            send_batches(cluster, dataset_name, 1)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()

        with ThreadPoolExecutor() as executor:
            futures = {name: executor.submit(count_exported_rows, cluster, name) for name in signs}
        counts = {name: future.result() for name, future in futures.items()}
        assert set(counts.values()) == {(event_count, event_count)}, (
            f"expected {event_count} rows of the bot; the exports have (rows, distinct rows) {counts}"
        )


EVENT_COUNT = 12_000_000


@pytest.mark.releases
def test_first_replacement_after_upgrade_keeps_late_events():
    """The first replacement after an upgrade keeps late events.

    Steps: 0.3.0 loads 12 million events without ids, half with a decimal. After the upgrade, the node has one core. The
    first load is `load --replace-from --replace-to`. From 0.3 s after its start, the feed sends late events of that
    day.
    """
    header = "user_id,timestamp,event_type,event_id,cost\n"
    late_event_count = 20
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        history_path = cluster.write_file("history.csv", header)
        with history_path.open("a") as file:
            for index in range(EVENT_COUNT):
                day, cost = (1, "1.5") if random.random() < 0.5 else (9, "")
                file.write(f"{index % 3_000_000},2026-11-0{day},click{index % 29},,{cost}\n")
        cluster.run_command("load", "ads", history_path).check_returncode()
        cluster.stop()
        os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
        cluster.binary_path = get_binary_path()
        cluster.start()

        path = cluster.write_file("monday.csv", f"{header}1,2026-11-30T10:00:00Z,click,corrected,2.5\n")
        options = ["--replace-from", "2026-11-30", "--replace-to", "2026-12-01", "--yes"]
        with ThreadPoolExecutor() as executor:
            load = executor.submit(cluster.run_command, "load", "ads", path, *options)
            time.sleep(0.3)
            for index in range(late_event_count):
                body = f"{header}{index},2026-11-30T11:00:00Z,purchase,late-{index},9.5\n"
                status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
                assert status == 200, reply
                time.sleep(0.05)
            load.result().check_returncode()
        query = {"type": "count", "events": {"event": "purchase"}, "min_snapshot": reply["sequence"]}
        event_count = sum(row["events"] for row in cluster.query("ads", query)[1]["rows"])
        assert event_count == late_event_count, f"expected {late_event_count} acknowledged purchases, got {event_count}"


def get_total_cost(cluster):
    status, body = cluster.query("ads", {"type": "count", "sum": "cost"})
    assert status == 200, body
    return body["rows"][0]["sum"]


@pytest.mark.releases
def test_earlier_release_does_not_misread_new_backup():
    """An earlier release does not misread a new backup.

    Steps: load a cost of 0.0000004, save a report and back up. Restore with release 0.2.0, as after
    a rollback.
    """
    cost = "0.0000004"
    with Cluster(1) as cluster, Cluster(1, binary_path=get_binary_path("0.2.0")) as old_cluster:
        content = f"user_id,timestamp,event_type,cost\na,2026-11-01T10:00:00Z,impression,{cost}\n"
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", content))
        assert cluster.request("PUT", "/v1/datasets/ads/reports/total", {"query": {"type": "count"}})[0] == 200
        cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
        result = old_cluster.run_command("restore", "ads", cluster.directory / "backup")
        if result.returncode != 0:
            assert "version" in result.stderr, f"the refusal names no version: {result.stderr.strip()}"
            return
        actual, expected = get_total_cost(old_cluster), get_total_cost(cluster)
        assert actual == expected, f"the restore succeeds, and the sum is {actual}, expected {expected}"


@pytest.mark.releases
def test_old_backup_keeps_similarly_named_property():
    """An old backup keeps a similarly named property.

    Steps: with release 0.2.0, load 20,000 events with the property `campaign_id`. Start a backup,
    pause it, add the property `campaignId` with `dataset put`, and let it finish. Restore it with the current release,
    and count by `campaign_id`.
    """
    event_count = 20_000
    with Cluster(1, binary_path=get_binary_path("0.2.0")) as old_cluster, Cluster(1) as cluster:
        rows = "".join(f"u{number},1790000000,click,spring\n" for number in range(event_count))
        old_cluster.run_checked_command(
            "load", "ads", old_cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign_id\n" + rows)
        )
        backup_directory = old_cluster.directory / "backup"
        backup = old_cluster.spawn_process(
            [
                old_cluster.binary_path,
                "backup",
                "ads",
                backup_directory,
                "--file-events",
                "25",
                "--threads",
                "1",
                "--url",
                old_cluster.urls[0],
            ]
        )
        wait_until(lambda: backup_directory.exists() and len(os.listdir(backup_directory)) > 2, 30, "the first part")
        backup.send_signal(signal.SIGSTOP)
        assert not (backup_directory / "manifest.json").exists()
        old_cluster.run_checked_command("dataset", "put", "ads", "campaignId=string")
        backup.send_signal(signal.SIGCONT)
        assert backup.wait(60) == 0

        cluster.run_checked_command("restore", "ads", backup_directory)
        rows = cluster.query("ads", {"type": "count", "breakdown": ["campaign_id"]})[1]["rows"]
        counts = {row["group"][0]: row["events"] for row in rows}
        assert counts == {"spring": event_count}, (
            f"the events by campaign_id are {counts}, expected {event_count} of spring"
        )


@pytest.mark.releases
def test_upgrade_during_disk_replacement_completes():
    """An upgrade during a disk replacement completes.

    Steps: three nodes of release 0.3.0. Empty the directory of one and start it again at its
    address. Before it has become a voter, stop every node and start the new build on all three. That window is a second
    or two in a healthy cluster; here a paused node keeps it open.
    """
    old_binary_path = get_binary_path("0.3.0")
    with ManualCluster(3, thread_count=1, binary_path=old_binary_path) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        sequence = cluster.send_rows("ads", [("ana", 1_790_000_000, "click")])

        cluster.signal_node(1, signal.SIGSTOP)
        cluster.kill_nodes(2)
        shutil.rmtree(cluster.get_data_directory(2))
        cluster.start_node(2)
        time.sleep(4)

        cluster.kill_nodes(0, 1, 2)
        cluster.binary_path = get_binary_path()
        for index in range(3):
            cluster.start_node(index)
        try:
            cluster.wait_until_healthy([0, 1, 2], timeout=40)
        except TimeoutError:
            pytest.fail(f"all nodes run, but node 0 answers {cluster.request('GET', '/v1/ready')}")
        status, body = cluster.query("ads", {"type": "count", "min_snapshot": sequence})
        assert status == 200 and body["rows"][0]["events"] == 1, f"expected 1 event, got {status} {body}"


DATASET_PATH = "/v1/datasets/ads"
MODEL_HEADER = "user_id,timestamp,event_type,event_id,campaign,revenue\n"
QUERIES = [
    {"type": "count", "breakdown": ["campaigns.advertiser", "buyers.is_member", "crm.tier"], "sum": "revenue"},
    {"type": "count", "interval": "day"},
    {"type": "funnel", "steps": [{"event": "view"}, {"event": "click"}, {"event": "purchase"}]},
    {"type": "retention", "start": {"event": "view"}, "return": {"event": "click"}, "periods": 7},
    {"type": "attribution", "conversion": {"event": "purchase"}, "value": "revenue", "touches": [{"event": "click"}]},
]


def generate_rows(prefix, row_count, days=range(1, 9)):
    generator = random.Random(prefix)
    return {
        (
            f"u{generator.randrange(500)}",
            f"2026-11-{generator.choice(days):02}T{generator.randrange(24):02}:00:00Z",
            generator.choice(["view", "click", "purchase"]),
            f"{prefix}{index}",
            f"c{generator.randrange(5)}",
            f"{generator.randrange(100)}.25",
        )
        for index in range(row_count)
    }


def format_rows(rows):
    return MODEL_HEADER + "".join(",".join(row) + "\n" for row in sorted(rows))


def send_checked(cluster, method, path, body=None, key=None):
    headers = {
        **({"Idempotency-Key": key} if key else {}),
        **({"Content-Type": "text/csv"} if isinstance(body, str) else {}),
    }
    status, reply = cluster.request(method, path, body, headers)
    assert status == 200, f"{method} {path} returned {status} {reply}"
    return reply


def wait_for_commits(cluster):
    sequence = send_checked(
        cluster, "POST", "/v1/datasets/clock/events", "user_id,timestamp,event_type\na,2026-11-01,b\n"
    )
    for index in range(cluster.node_count):
        status, body = cluster.query("clock", {"type": "count", "min_snapshot": sequence["sequence"]}, index)
        assert status == 200, f"node {index} returned {status} {body}"


def get_answers(cluster, dataset_name="ads", index=0):
    answers = []
    for query in QUERIES:
        status, body = cluster.query(dataset_name, query, index)
        assert status == 200, f"{query} returned {status} {body}"
        answers.append({name: body[name] for name in ("rows", "complete_until", "warnings")})
    return answers


def get_definitions(cluster):
    paths = ["/v1/datasets", *(f"{DATASET_PATH}/{name}" for name in ("reports", "loads", "deletions"))]
    tables = send_checked(cluster, "GET", DATASET_PATH + "/tables")["tables"]
    return [tables, *(send_checked(cluster, "GET", path) for path in paths)]


def check_events(cluster, expected_rows, description):
    wait_for_commits(cluster)
    content = send_checked(cluster, "GET", DATASET_PATH + "/export?format=csv").decode()
    event_ids = sorted(row["event_id"] for row in csv.DictReader(io.StringIO(content)))
    expected_ids = sorted(row[3] for row in expected_rows)
    difference = sorted(set(event_ids) ^ set(expected_ids))[:5]
    assert event_ids == expected_ids, (
        f"{description}: {len(event_ids)} events, expected {len(expected_ids)}; {difference}"
    )


def run_scenario(node_count, flush_interval):
    old_binary_path = get_binary_path("0.3.0")
    options = ["--flush-interval", flush_interval]
    with Cluster(node_count, node_options=options, thread_count=1, binary_path=old_binary_path) as cluster:
        batches = {name: generate_rows(name, 3000) for name in ("base", "live", "open", "rest", "sealed")}
        batches["corrected"] = generate_rows("corrected", 300, [3])
        paths = {name: cluster.write_file(f"{name}.csv", format_rows(rows)) for name, rows in batches.items()}
        load_arguments = ["load", "ads", paths["base"], "--idempotency-key", "base"]
        load_commit = json.loads(cluster.run_checked_command(*load_arguments).stdout)
        send_checked(cluster, "PUT", "/v1/datasets/clock", {})
        cluster.run_checked_command("load", "dropped", paths["base"])
        campaigns = "campaign,advertiser\n" + "".join(f"c{index},a{index % 2}\n" for index in range(5))
        send_checked(cluster, "PUT", DATASET_PATH + "/tables/campaigns?key=campaign", campaigns)
        for tier_count in (2, 3):
            users = "user_id,tier\n" + "".join(f"u{index},t{index % tier_count}\n" for index in range(400))
            send_checked(cluster, "PUT", DATASET_PATH + "/tables/crm?key=user_id", users)
        audience = {"type": "users", "user_filters": [{"event": "purchase", "min_count": 2}]}
        send_checked(cluster, "PUT", DATASET_PATH + "/audiences/buyers", audience)
        send_checked(cluster, "PUT", DATASET_PATH + "/reports/daily", {"query": QUERIES[1]})
        link_path = send_checked(cluster, "POST", DATASET_PATH + "/reports/daily/link")["path"]
        cluster.run_checked_command("dataset", "time-to-live", "ads", "9000d", "--yes")
        wait_for_commits(cluster)
        backup_answers = get_answers(cluster)
        cluster.run_checked_command("backup", "ads", cluster.directory / "backup")

        cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "open")
        add_arguments = ["load-add", "ads", "--load", "open", "--part", 0, paths["open"]]
        cluster.run_checked_command(*add_arguments)
        # A commit that is refused for its conflicts leaves the load sealed.
        conflicts = cluster.write_file("conflicts.csv", format_rows({(*row[:5], "0.5") for row in batches["sealed"]}))
        cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "sealed")
        cluster.run_checked_command("load-add", "ads", "--load", "sealed", "--part", 0, paths["sealed"], conflicts)
        assert cluster.run_command("load-commit", "ads", "--load", "sealed", "--parts", 1).returncode == 1
        range_options = ["--replace-from", "2026-11-03", "--replace-to", "2026-11-04", "--yes"]
        cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "day", *range_options)
        cluster.run_checked_command("load-add", "ads", "--load", "day", "--part", 0, paths["corrected"])

        cluster.run_checked_command("dataset", "drop", "dropped", "--yes")
        selection = {"from": "2026-11-05", "to": "2026-11-06", "events": {"event": "click"}}
        keyed_requests = [
            ("/deletions", {"user_ids": ["u1", "u2"]}, "users"),
            ("/deletions", selection, "selection"),
            ("/deletions", {"before": "2026-11-02T00:00:00Z"}, "expiry"),
            ("/events", format_rows(batches["live"]), "live"),
        ]
        replies = [send_checked(cluster, "POST", DATASET_PATH + path, body, key) for path, body, key in keyed_requests]
        rows = batches["live"] | {
            row
            for row in batches["base"]
            if row[0] not in ("u1", "u2") and row[1] > "2026-11-02" and (row[1][:10], row[2]) != ("2026-11-05", "click")
        }
        check_events(cluster, rows, "before the upgrade")
        expected_answers, expected_definitions = get_answers(cluster), get_definitions(cluster)

        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        for index in range(node_count):
            answers = get_answers(cluster, index=index)
            assert answers == expected_answers, f"node {index} answers {answers}, expected {expected_answers}"
        definitions = get_definitions(cluster)
        assert definitions == expected_definitions, f"the catalog has {definitions}, expected {expected_definitions}"
        send_checked(cluster, "GET", link_path)
        for (path, body, key), expected_reply in zip(keyed_requests[:-1], replies):
            reply = send_checked(cluster, "POST", DATASET_PATH + path, body, key)
            assert reply == expected_reply, f"the repeated request {key!r} returned {reply}, expected {expected_reply}"
        headers = {"Content-Type": "text/csv", "Idempotency-Key": "live"}
        assert cluster.request("POST", DATASET_PATH + "/events", format_rows(batches["live"]), headers)[0] == 409
        commit = json.loads(cluster.run_checked_command(*load_arguments).stdout)
        assert commit == load_commit, f"the repeated load returned {commit}, expected {load_commit}"
        check_events(cluster, rows, "after the repeated requests")

        cluster.run_checked_command(*add_arguments)
        cluster.run_checked_command("load-add", "ads", "--load", "open", "--part", 1, paths["rest"])
        cluster.run_checked_command("load-commit", "ads", "--load", "open", "--parts", 2)
        cluster.run_checked_command(
            "load-commit", "ads", "--load", "sealed", "--parts", 1, "--on-conflict", "keep-first"
        )
        cluster.run_checked_command("load-commit", "ads", "--load", "day", "--parts", 1)
        rows -= {row for row in batches["base"] if row[1].startswith("2026-11-03")}
        rows |= batches["open"] | batches["rest"] | batches["sealed"] | batches["corrected"]
        check_events(cluster, rows, "after the commits of the loads")

        cluster.run_checked_command("restore", "copy", cluster.directory / "backup", "--with-erased-users")
        wait_for_commits(cluster)
        answers = get_answers(cluster, "copy")
        assert answers == backup_answers, f"the restored backup answers {answers}, expected {backup_answers}"
        cluster.run_checked_command("dataset", "compact", "ads")
        cluster.stop()
        cluster.node_options = ["--flush-interval", "1s", "--snapshot-retention", "1s"]
        cluster.start()
        check_events(cluster, rows, "after a compaction and a restart")
        purge_path = f"/v1/cluster/purges/{replies[2]['sequence']}"
        try:
            wait_until(lambda: send_checked(cluster, "GET", purge_path)["is_complete"], 120, "the purge")
        except TimeoutError as error:
            pytest.fail(f"{error}: {send_checked(cluster, 'GET', purge_path)}")


@pytest.mark.releases
def test_upgrade_keeps_every_answer():
    """An upgrade keeps every answer.

    Steps: with release 0.3.0, on one node and on four, store a load, live batches, tables, an
    audience, a report with a link, a time to live, a backup and a dropped dataset. Leave an open load, a sealed load,
    an open replacement, unpurged deletions and an unflushed log, and kill every node. Start the new build on the
    directories. Compare the answers, repeat the keyed requests, finish the loads, restore the backup, compact and
    restart.
    """
    for node_count, flush_interval in ((1, "10m"), (4, "10m"), (4, "1s")):
        run_scenario(node_count, flush_interval)


def query_advertisers(cluster):
    query = {"type": "count", "breakdown": ["campaign", "campaigns.advertiser"]}
    wait_until(lambda: cluster.query("ads", query)[0] in (200, 400), 30, "the node to answer")
    status, body = cluster.query("ads", query)
    return dict(row["group"] for row in body["rows"]) if status == 200 else body


@pytest.mark.releases
def test_string_lookup_with_two_spellings_of_date_survives_upgrade():
    """A string lookup with two spellings of a date survives an upgrade.

    Steps: with release 0.3.0, load NDJSON events whose newsletter campaigns are the strings "2026-03-13",
    "13.03.2026" and "spring", and put a table that gives each its advertiser. Query it, upgrade, and query it again.
    Put it again, and query it.
    """
    advertisers = {"2026-03-13": "acme", "13.03.2026": "zenith", "spring": "orbit"}
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        event = {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "click"}
        events = "\n".join(json.dumps({**event, "campaign": campaign}) for campaign in advertisers)
        cluster.run_command("load", "ads", cluster.write_file("events.ndjson", events)).check_returncode()
        rows = "\n".join(json.dumps({"campaign": key, "advertiser": name}) for key, name in advertisers.items())
        path = cluster.write_file("campaigns.ndjson", rows)
        put_arguments = ["table", "put", "ads", "campaigns", path, "--key", "campaign"]
        cluster.run_command(*put_arguments).check_returncode()
        assert query_advertisers(cluster) == advertisers
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        answers = [query_advertisers(cluster)]
        exit_code = cluster.run_command(*put_arguments).returncode
        answers.append(query_advertisers(cluster))
        assert answers == [advertisers] * 2, f"after the upgrade, and after a put with exit {exit_code}: {answers}"
