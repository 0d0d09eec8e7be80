"""A purge is complete only when no disk has the deleted bytes."""

import contextlib
import json
import socket
import time
from pathlib import Path

import pytest

from support.data_directories import find_files
from support.harness import Cluster, wait_until
from support.manual_cluster import ManualCluster
from support.purge_status import check_purge_stays_pending, read_files

EMAIL = "hGfNcDsWeUoAiX"
USER_ID = "qZxKwVjYpLmTbR"


def run_checked_command(cluster, *arguments):
    process = cluster.run_command(*arguments, "--format", "json", timeout=200)
    assert process.returncode == 0, process.stderr
    return json.loads(process.stdout)


@pytest.mark.extended
def test_purge_waits_for_files_of_dropped_table():
    """A purge waits for the files of a dropped table.

    Steps, with default settings:
    1. Put a user table, and wait until the log is truncated.
    2. Run `table drop`, and `purge-status SEQUENCE --wait` with the printed sequence.
    3. Search the data directories for a value of the table.
    """
    with Cluster(3) as cluster:
        run_checked_command(
            cluster,
            "load",
            "ads",
            cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,click\n"),
        )
        table_path = cluster.write_file("crm.csv", f"user_id,email\nana,{EMAIL}\n")
        run_checked_command(cluster, "table", "put", "ads", "crm", table_path, "--key", "user_id")
        wait_until(
            lambda: not any(any((Path(node["data_dir"]) / "slices").iterdir()) for node in cluster.nodes),
            120,
            "log truncation",
        )
        assert find_files(cluster, EMAIL)
        arguments = ["table", "drop", "ads", "crm"]
        sequence = run_checked_command(cluster, *arguments, "--yes")["sequence"]
        process = cluster.run_command("purge-status", sequence, "--wait", "--format", "json", timeout=200)
        if process.returncode != 0:
            return
        paths = find_files(cluster, EMAIL)
        assert not paths, f"purge-status printed {process.stdout.strip()}, but the table's value is in {paths}"


@pytest.mark.extended
def test_purge_waits_for_files_of_replaced_table():
    """A purge waits for the files of a replaced table.

    Steps, with `--flush-interval 2s --snapshot-retention 30s`:
    1. Put a user table, and wait until the log is truncated.
    2. Replace it with a table that lacks one user, and run `purge-status SEQUENCE --wait` with the printed sequence.
    3. Search the data directories for that user's value.
    """

    def put_table(cluster, rows):
        return run_checked_command(
            cluster,
            "table",
            "put",
            "ads",
            "crm",
            cluster.write_file("crm.csv", f"user_id,email\n{rows}"),
            "--key",
            "user_id",
        )

    with Cluster(3, node_options=["--flush-interval", "2s", "--snapshot-retention", "30s"]) as cluster:
        run_checked_command(
            cluster,
            "load",
            "ads",
            cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,click\n"),
        )
        put_table(cluster, f"ana,{EMAIL}\nbob,other\n")
        wait_until(
            lambda: not any(any((Path(node["data_dir"]) / "slices").iterdir()) for node in cluster.nodes),
            60,
            "log truncation",
        )
        assert find_files(cluster, EMAIL)
        commit = put_table(cluster, "bob,other\n")
        process = cluster.run_command("purge-status", commit["sequence"], "--wait", "--format", "json", timeout=100)
        if process.returncode != 0:
            return
        paths = find_files(cluster, EMAIL)
        assert not paths, f"purge-status printed {json.loads(process.stdout)}, but the replaced value is in {paths}"


def send_checked(cluster, method, path, body=None):
    status, response = cluster.request(method, path, body, {"Content-Type": "text/csv"})
    assert status == 200, (method, path, status, response)
    return response


def wait_for_purge(cluster, sequence, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline:
        if send_checked(cluster, "GET", f"/v1/cluster/purges/{sequence}")["is_complete"]:
            return True
        time.sleep(0.5)
    return False


@pytest.mark.extended
def test_purge_waits_for_staged_slices_of_erased_user():
    """A purge waits for staged slices of the erased user.

    Steps:
    1. Load a user's events. Stage a second load with the same user, whose commit gets 409 for a conflict and is not
       aborted. (A load whose loader was killed has the same effect on the slices.)
    2. Erase the user, and wait until `purge-status` reports `is_complete`.
    3. Search the data directories for the user id.
    """
    dataset_path = "/v1/datasets/ads"
    header = "user_id,timestamp,event_type,event_id,page\n"
    with Cluster(3, node_options=["--snapshot-retention", "5s", "--flush-interval", "3s"]) as cluster:
        events_path = cluster.write_file("events.csv", header + f"{USER_ID},2026-11-01T09:00:00Z,click,1,home\n")
        cluster.run_checked_command("load", "ads", events_path)
        load_path = f"{dataset_path}/loads/{send_checked(cluster, 'POST', f'{dataset_path}/loads')['load_id']}"
        rows = "".join(f"{USER_ID},2026-11-02T09:00:00Z,click,2,{page}\n" for page in ("home", "cart"))
        send_checked(cluster, "PUT", f"{load_path}/parts/0/attempts/1/slices/0", header + rows)
        send_checked(cluster, "PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 2})
        assert cluster.request("POST", f"{load_path}/commit")[0] == 409
        assert find_files(cluster, USER_ID)
        sequence = send_checked(cluster, "POST", f"{dataset_path}/deletions", {"user_ids": [USER_ID]})["sequence"]
        if not wait_for_purge(cluster, sequence, 60):
            return
        time.sleep(5)
        paths = find_files(cluster, USER_ID)
        assert not paths, f"purge-status is complete, but the erased user id is in {paths}"


SECRET = "alice@example.com"


def list_open_files_with_secret(cluster):
    paths = []
    for link in Path(f"/proc/{cluster.pids[0]}/fd").iterdir():
        with contextlib.suppress(OSError):
            if link.readlink().is_relative_to(cluster.directory) and SECRET.encode() in link.read_bytes():
                paths.append(str(link.readlink().relative_to(cluster.directory)))
    return paths


@pytest.mark.extended
def test_purge_covers_running_download():
    """A purge covers a running download.

    Steps: start an export of 60 MB, and read only its first bytes. Erase a user, and wait until the purge
    is complete. Search the open files of the node's data directory for a value of that user.
    """
    purge_timeout_seconds = 150
    with Cluster(1, node_options=["--memory-limit", "500MB", "--flush-interval", "1s"]) as cluster:
        rows = [f"{index},{1793520000 + index},view,{'x' * 200}\n" for index in range(250_000)]
        user_ids = [f"alice{index}" for index in range(20)]
        rows += [f"{user_id},1793520000,view,{SECRET}\n" for user_id in user_ids]
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,note\n" + "".join(rows))
        cluster.run_checked_command("load", "ads", path)
        with socket.create_connection(("127.0.0.1", cluster.first_port)) as connection:
            connection.sendall(b"GET /v1/datasets/ads/export?format=csv HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n")
            print(connection.recv(15))
            sequence = cluster.request("POST", "/v1/datasets/ads/deletions", {"user_ids": user_ids})[1]["sequence"]
            deadline = time.monotonic() + purge_timeout_seconds
            while not cluster.request("GET", f"/v1/cluster/purges/{sequence}")[1]["is_complete"]:
                if time.monotonic() > deadline:
                    print("the purge is pending")
                    return
                time.sleep(1)
            paths = list_open_files_with_secret(cluster)
            assert not paths, f"the purge is complete, but the erased value is in {paths}"


def find_files_containing(directory, text):
    paths = []
    for path in directory.rglob("*"):
        try:
            if path.is_file() and path.suffix != ".log" and text.encode() in path.read_bytes():
                paths.append(str(path.relative_to(directory)))
        except FileNotFoundError:
            continue
    return sorted(paths)


@pytest.mark.extended
def test_purge_removes_conflict_examples_from_catalog():
    """A purge removes conflict examples from the catalog.

    Steps: load a file in which one identity has two conflicting rows, so that the report quotes them. Delete all events
    with `erase --before` (a time to live behaves alike); in a second dataset, delete them with `load --replace-from`.
    Run `purge-status --wait` and search the data directories.
    """
    header = "user_id,timestamp,event_type,event_id,email\n"
    with Cluster(node_options=["--flush-interval", "1s", "--snapshot-retention", "2s"]) as cluster:
        new_path = cluster.write_file("new.csv", header + "other,2026-11-02T10:00:00Z,click,1,other@example.com\n")
        deletions = {
            "expired": ["erase", "expired", "--before", "2026-11-03T00:00:00Z"],
            "replaced": ["load", "replaced", new_path, "--replace-from", "2026-11-02", "--replace-to", "2026-11-03"],
        }
        remaining_paths = {}
        for dataset_name, arguments in deletions.items():
            email = f"alice.{dataset_name}@example.com"
            rows = [f"user{index},2026-11-02T10:00:00Z,click,1,\n" for index in range(500)]
            rows += [f"alice,2026-11-02T10:00:00Z,click,1,{value}\n" for value in [email, "typo@example.com"]]
            cluster.run_checked_command("load", dataset_name, cluster.write_file("old.csv", header + "".join(rows)))
            sequence = json.loads(cluster.run_checked_command(*arguments, "--yes").stdout)["sequence"]
            assert json.loads(cluster.run_checked_command("purge-status", sequence, "--wait").stdout)["is_complete"]
            remaining_paths[dataset_name] = find_files_containing(cluster.directory / "cluster", email)
        assert not any(remaining_paths.values()), (
            f"the purge is complete, but deleted values remain in {remaining_paths}"
        )


@pytest.mark.extended
def test_purge_stays_complete_after_later_writes():
    """A purge stays complete after later writes."""
    with Cluster(node_options=["--snapshot-retention", "1s", "--flush-interval", "1s"]) as cluster:
        events_path = cluster.write_file(
            "events.csv",
            "user_id,timestamp,event_type\nana,2026-11-01T10:00:00Z,click\nben,2026-11-01T10:00:00Z,click\n",
        )
        cluster.run_checked_command("load", "ads", events_path)
        sequence = json.loads(cluster.run_command("erase", "ads", "ana", "--yes").stdout)["sequence"]

        def get_purge_status():
            return cluster.request("GET", f"/v1/cluster/purges/{sequence}")[1]

        wait_until(lambda: get_purge_status()["is_complete"], 180, f"the purge of sequence {sequence}")
        for _ in range(3):
            cluster.run_checked_command("load", "scratch", events_path)
            cluster.run_checked_command("dataset", "drop", "scratch", "--yes")
            for _ in range(20):
                status = get_purge_status()
                assert status["is_complete"], f"the purge of sequence {sequence} is incomplete again: {status}"
                time.sleep(0.05)


@pytest.mark.extended
def test_repeated_erasure_leaves_no_user_id_in_raft_log():
    """A repeated erasure leaves no user id in the Raft log.

    Steps: erase a user with an idempotency key, wait for the purge, and repeat the request.
    """

    def find_files(cluster):
        paths = []
        for path in (cluster.directory / "cluster").glob("node-*/**/*"):
            try:
                if path.is_file() and USER_ID.encode() in path.read_bytes():
                    paths.append(str(path.relative_to(cluster.directory / "cluster")))
            except FileNotFoundError:
                pass
        return sorted(paths)

    with Cluster(3, node_options=["--snapshot-retention", "3s", "--flush-interval", "2s"]) as cluster:
        path = cluster.write_file(
            "events.csv",
            f"user_id,timestamp,event_type\n{USER_ID},2026-11-02T09:00:00Z,click\nana,2026-11-02T09:00:00Z,click\n",
        )
        cluster.run_checked_command("load", "ads", path)
        for _ in range(2):
            status, body = cluster.request(
                "POST",
                "/v1/datasets/ads/deletions",
                {"user_ids": [USER_ID]},
                {"Idempotency-Key": "request-1", "Content-Type": "application/json"},
            )
            assert status == 200, body
            process = cluster.run_command("purge-status", body["sequence"], "--wait", "--format", "json")
            assert json.loads(process.stdout)["is_complete"]
        time.sleep(15)
        paths = find_files(cluster)
        assert not paths, f"purge-status is complete, but these files have the user id: {paths}"


@pytest.mark.extended
def test_purge_waits_for_down_member_whose_address_was_taken():
    """A purge waits for a down member whose address was taken.

    Steps, on five nodes whose addresses are reassigned, as by DHCP:
    1. Kill nodes 3 and 4. A new node starts at the address of node 4.
    2. After 20 s the directory of node 4 starts at the address of node 3, and rejoins. Nobody removes node 3 or empties
       its disk.
    3. Erase a user whose id is on the disk of node 3, and ask for the purge status.
    """
    user_ids = [f"secret{number}x" for number in range(1000)]
    retirement_seconds = 20
    with ManualCluster(5, ["--flush-interval", "2s", "--snapshot-retention", "3s"], thread_count=1) as cluster:
        for index in range(5):
            cluster.start_node(index)
        cluster.initialize(5)
        cluster.wait_until_healthy(list(range(5)))
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(user_id, 1790000000, "view") for user_id in user_ids])
        time.sleep(6)
        cluster.kill_nodes(3, 4)
        content = read_files(cluster.get_data_directory(3))
        user_id = next(user_id for user_id in user_ids if user_id.encode() in content)
        cluster.start_node(4, data_directory=cluster.directory / "new-node")
        time.sleep(retirement_seconds)
        cluster.start_node(3, data_directory=cluster.get_data_directory(4))
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=3)[0] == 200, 30, "the moved node to be ready")

        check_purge_stays_pending(cluster, user_id, down_index=3)
