"""An export whose client reads steadily is aborted as stalled while another export waits, so a slow link cannot finish `export`.

Steps: one node with `--memory-limit 500MB`, and 800,000 events with 400 random characters each. A proxy forwards the responses
at 100 kB/s per connection for the first 45 s, and at full speed afterwards. Run `userseq export --file-events 100000` through it,
with its default of eight threads. `--control` uses two threads, so that no export waits for admission.

Got: `export` exits with 1, "unexpected EOF". The node aborts downloads after 30 s, although they have read in every second.

Expected: every download completes. `STALL_TIMEOUT` is for a client that "reads nothing". Release 0.3.0 passes.

Cause: `send_chunks` (crates/server/src/http/download.rs) times the wait for a slot of its channel, which is freed only once a
whole chunk is sent. A chunk is a row group of 1/64 of `--memory-limit`, up to 128 MiB, so a large node needs over 4 MB/s on each
connection. Up to 8 GB only five exports are admitted, so the eight threads of one `export` or `backup` contend with each other.
"""

import contextlib
import random
import socket
import threading
import time
from urllib.parse import urlparse

from harness import IS_CONTROL, Cluster, check, find_free_ports, run_case

ROW_COUNT = 800_000
BYTES_PER_SECOND = 100_000
THROTTLED_SECONDS = 45


def forward_bytes(source, target, throttling_deadline):
    with contextlib.suppress(OSError):
        while data := source.recv(BYTES_PER_SECOND // 10):
            target.sendall(data)
            if time.monotonic() < throttling_deadline:
                time.sleep(len(data) / BYTES_PER_SECOND)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def run_proxy(listener, node_port):
    deadline = time.monotonic() + THROTTLED_SECONDS
    while True:
        client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", node_port))
        for arguments in ((client, node, 0), (node, client, deadline)):
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def case():
    with Cluster(1, node_options=["--memory-limit", "500MB"]) as cluster:
        generator, path = random.Random(1), cluster.directory / "events.csv"
        with open(path, "w") as file:
            file.write("user_id,timestamp,event_type,url\n")
            file.writelines(
                f"u{index},2026-11-01,click,/{generator.randbytes(200).hex()}\n" for index in range(ROW_COUNT)
            )
        result = cluster.run_command("load", "ads", path, "--threads", 1)
        assert result.returncode == 0, result.stderr
        proxy_port = find_free_ports(1)
        listener = socket.create_server(("127.0.0.1", proxy_port))
        threading.Thread(target=run_proxy, args=(listener, urlparse(cluster.urls[0]).port), daemon=True).start()
        options = [
            "--file-events",
            100_000,
            "--threads",
            2 if IS_CONTROL else 8,
            "--url",
            f"http://127.0.0.1:{proxy_port}",
        ]
        result = cluster.run_command("export", "ads", cluster.directory / "export", *options, timeout=200)
        check(result.returncode == 0, f"export exited with {result.returncode}: {result.stderr}")


run_case(case)
