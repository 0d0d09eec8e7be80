"""`purge-status` is complete while the buffer file of an HTTP/1.0 export has the erased user's events on the node's disk.

Steps: start an export of 60 MB over HTTP/1.0, and read only its first bytes. Erase a user, and wait until the purge is complete.
Search the open files of the node's data directory for a value of that user.
Got: the unnamed buffer file has it. It stays for 30 minutes after the client's last read.
Expected: the purge stays pending, as it does for a running HTTP/1.1 export, or the download is aborted. A complete purge means that
the bytes "have left every node's disk" (`Client.is_purged`; docs/deletion.md, When the bytes are gone).
Cause: `buffer_body` (crates/server/src/http/response_length.rs) reads the export to its end, which releases its pin, and nothing
tracks the `ResponseFile`.
Control: the client closes its connection before the erasure.
"""

import contextlib
import socket
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case

SECRET = "alice@example.com"
PURGE_TIMEOUT_SECONDS = 150


def list_open_files_with_secret(cluster):
    paths = []
    for link in Path(f"/proc/{cluster.pids[0]}/fd").iterdir():
        with contextlib.suppress(OSError):
            if link.readlink().is_relative_to(cluster.directory) and SECRET.encode() in link.read_bytes():
                paths.append(str(link.readlink().relative_to(cluster.directory)))
    return paths


def case():
    with Cluster(1, node_options=["--memory-limit", "500MB", "--flush-interval", "1s"]) as cluster:
        rows = [f"{index},{1793520000 + index},view,{'x' * 200}\n" for index in range(250_000)]
        user_ids = [f"alice{index}" for index in range(20)]
        rows += [f"{user_id},1793520000,view,{SECRET}\n" for user_id in user_ids]
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,note\n" + "".join(rows))
        cluster.run_command("load", "ads", path).check_returncode()
        with socket.create_connection(("127.0.0.1", cluster.first_port)) as connection:
            connection.sendall(b"GET /v1/datasets/ads/export?format=csv HTTP/1.0\r\nHost: 127.0.0.1\r\n\r\n")
            print(connection.recv(15))
            if IS_CONTROL:
                connection.close()
            sequence = cluster.request("POST", "/v1/datasets/ads/deletions", {"user_ids": user_ids})[1]["sequence"]
            deadline = time.monotonic() + PURGE_TIMEOUT_SECONDS
            while not cluster.request("GET", f"/v1/cluster/purges/{sequence}")[1]["is_complete"]:
                if time.monotonic() > deadline:
                    print("the purge is pending")
                    return
                time.sleep(1)
            paths = list_open_files_with_secret(cluster)
            check(not paths, f"the purge is complete, but the erased value is in {paths}")


run_case(case)
