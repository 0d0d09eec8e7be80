"""A request that a client has already repeated on another node runs again when it arrives late.

Steps: the link to the first of three URLs delays one request. The Python client times out, and the second node acknowledges
it. The same client then makes a later change, which is acknowledged too. Then the first request reaches its node, one second
before the close of its connection does (a proxy or load balancer that queued it).
1. `drop_table`, then `put_table` under the same name.
2. `set_time_to_live("1d")`, then `set_time_to_live(None)`, then `load` of events older than a day.
Got: 1. the new table is dropped. 2. the time to live is set again, and the loaded events are deleted.
Expected: the later write stays. docs/python.md: "Every write carries an idempotency key, so a retry never commits twice".
docs/guarantees.md: message delay and reordering cost only time.
Cause: python/src/userseq/client.py:220 and :297 send no Idempotency-Key, nor do crates/client/src/tables.rs:50 and
deletions.rs:29, and the nodes take none there (crates/cluster/src/tables.rs `drop_table`, `set_time_to_live`). The same holds for
`save_audience`, `save_report`, `delete_report` and report links. The command line behaves alike, also if the close follows after 50 ms.
A paused node that wakes finds the request and the close together, and cancels it.
Control: the delayed request is discarded.
Needs: the Python package `userseq`, and tcp_proxy.py.
"""

import threading
import time

import pyarrow as pa
import userseq
from tcp_proxy import TcpProxy

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 100


class DelayingProxy(TcpProxy):
    def __init__(self, node_url):
        super().__init__(node_url)
        self.release_event = threading.Event()

    def forward_request(self, chunk, node):
        self.release_event.wait(60)
        if not IS_CONTROL:
            node.sendall(chunk)
            time.sleep(1)

    def release_request(self):
        self.release_event.set()
        time.sleep(8)


def case():
    campaigns = pa.table({"campaign": ["c1"], "owner": ["ana"]})
    events = pa.table(
        {
            "user_id": range(EVENT_COUNT),
            "timestamp": ["2020-11-01T10:00:00Z"] * EVENT_COUNT,
            "event_type": ["click"] * EVENT_COUNT,
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as direct_client:
        direct_client.put_dataset("ads", {"campaign": "string"})
        direct_client.put_table("ads", "campaigns", campaigns, key="campaign")
        problems = []

        with (
            DelayingProxy(cluster.urls[0]) as proxy,
            userseq.Client([proxy.url, *cluster.urls[1:]], request_timeout=3) as client,
        ):
            client.drop_table("ads", "campaigns")
            client.put_table("ads", "campaigns", campaigns, key="campaign")
            assert client.list_tables("ads")
            proxy.release_request()
            if not client.list_tables("ads"):
                problems.append("the table that was put after the drop is gone")

        with (
            DelayingProxy(cluster.urls[0]) as proxy,
            userseq.Client([proxy.url, *cluster.urls[1:]], request_timeout=3) as client,
        ):
            client.set_time_to_live("ads", "1d")
            client.set_time_to_live("ads", None)
            client.load("ads", events)
            assert client.query("ads", userseq.Count()).rows[0]["events"] == EVENT_COUNT
            proxy.release_request()
            event_count = sum(row["events"] for row in client.query("ads", userseq.Count()).rows)
            if event_count != EVENT_COUNT:
                problems.append(
                    f"time_to_live is {client.get_dataset('ads').time_to_live}, and {event_count} of {EVENT_COUNT} events remain"
                )
        check(not problems, "; ".join(problems))


run_case(case)
