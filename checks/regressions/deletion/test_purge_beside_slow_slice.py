"""A complete purge leaves no row of an erased user in the temporary file of a slice whose load has ended."""

import http.client
import os
import select
import time
from contextlib import closing, suppress
from pathlib import Path

import pytest

from support.harness import Cluster
from support.purge_status import run_json_command

USER_ID = "erased-user-4711"
PREFIX = f"user_id,timestamp,event_type\n{USER_ID},1790000000,view\n".encode()
# The sender adds one empty line a second.
MAX_WAIT_SECONDS = 150


def read_open_files(pid, directory):
    contents = []
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError):
            if Path(os.readlink(path)).is_relative_to(directory) and path.is_file():
                contents.append(path.read_bytes())
    return b"".join(contents)


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
def test_purge_covers_slice_of_aborted_load(has_trigger):
    """The trigger is that the slice is still arriving after the abort."""
    with Cluster(1) as cluster, closing(http.client.HTTPConnection("127.0.0.1", cluster.first_port)) as connection:
        cluster.run_checked_command("dataset", "put", "ads", "--append")
        load_id = cluster.request("POST", "/v1/datasets/ads/loads", {})[1]["load_id"]
        load_path = f"/v1/datasets/ads/loads/{load_id}"
        connection.putrequest("PUT", f"{load_path}/parts/0/attempts/1/slices/0")
        connection.putheader("Content-Type", "text/csv")
        connection.putheader("Content-Length", str(len(PREFIX) + MAX_WAIT_SECONDS + 1))
        connection.endheaders(PREFIX)
        time.sleep(2)
        if not has_trigger:
            connection.send(b"\n" * (MAX_WAIT_SECONDS + 1))
            assert connection.getresponse().status == 200
        sequence = run_json_command(cluster, "erase", "ads", USER_ID, "--yes")["sequence"]
        assert cluster.request("DELETE", load_path)[0] == 200
        for _ in range(MAX_WAIT_SECONDS):
            if run_json_command(cluster, "purge-status", sequence)["is_complete"]:
                break
            if has_trigger:
                with suppress(OSError):
                    connection.send(b"\n")
            time.sleep(1)
        else:
            raise TimeoutError(f"the purge is incomplete after {MAX_WAIT_SECONDS} s")
        if USER_ID.encode() in read_open_files(cluster.pids[0], cluster.directory / "cluster"):
            pytest.fail(f"the purge is complete, but an open file of the node has {USER_ID}")


@pytest.mark.extended
def test_commit_ends_slice_of_abandoned_attempt():
    """Steps: begin to send a slice. Commit its load with another attempt of that part, and erase its user."""
    with Cluster(1) as cluster, closing(http.client.HTTPConnection("127.0.0.1", cluster.first_port)) as connection:
        cluster.run_checked_command("dataset", "put", "ads", "--append")
        cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "night")
        [load] = cluster.request("GET", "/v1/datasets/ads/loads")[1]["loads"]
        connection.putrequest("PUT", f"/v1/datasets/ads/loads/{load['load_id']}/parts/0/attempts/1/slices/0")
        connection.putheader("Content-Type", "text/csv")
        connection.putheader("Content-Length", str(len(PREFIX) + MAX_WAIT_SECONDS + 1))
        connection.endheaders(PREFIX)
        time.sleep(2)
        path = cluster.write_file("part.csv", PREFIX)
        cluster.run_checked_command("load-add", "ads", "--load", "night", "--part", 0, path)
        cluster.run_checked_command("load-commit", "ads", "--load", "night", "--parts", 1)
        cluster.run_checked_command("erase", "ads", USER_ID, "--yes")
        for _ in range(MAX_WAIT_SECONDS):
            if select.select([connection.sock], [], [], 1)[0]:
                break
            connection.send(b"\n")
        assert connection.getresponse().status == 429
