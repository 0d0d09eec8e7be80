"""The time that tables take does not make a backup or a restore fail."""

import contextlib
import json
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest

from support.harness import Cluster, wait_until
from support.tcp_proxy import TcpProxy

EVENTS = "user_id,timestamp,event_type\nana,2026-11-01,click\n"
TABLE_COUNT = 200
RETENTION_OPTIONS = ["--snapshot-retention", "2s"]
RENEWAL_TIMEOUT_SECONDS = 50


def put_table(cluster, index):
    path, rows = f"/v1/datasets/ads/tables/table-{index}?key=user_id", "user_id,plan\nana,free\nben,paid\n"
    status, reply = cluster.request("PUT", path, rows, {"Content-Type": "text/csv"}, timeout=90)
    assert status == 200, reply


def expire_snapshot(cluster):
    """Supersede the newest snapshot, and wait until it has expired."""
    query = {"type": "count", "snapshot": cluster.query("ads", {"type": "count"})[1]["snapshot"]}
    rows, headers = "user_id,timestamp,event_type,event_id\nben,2026-11-05,click,1\n", {"Content-Type": "text/csv"}
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", rows, headers, timeout=90)
    assert status == 200, reply
    wait_until(lambda: cluster.query("ads", query)[0] == 410, 120, "the snapshot to expire")


class TableListDelayingProxy(TcpProxy):
    """Delays the list of tables until its snapshot has expired. A concurrent count may finish first."""

    def __init__(self, cluster):
        super().__init__(cluster.urls[0])
        self.cluster, self.has_counted, self.has_delayed = cluster, threading.Event(), False

    def forward_response(self, chunk, client):
        if b'"lag_seconds"' in chunk:
            self.has_counted.set()
        if b'"sequences"' in chunk and not self.has_delayed:
            self.has_delayed = True
            self.has_counted.wait(30)
            expire_snapshot(self.cluster)
        client.sendall(chunk)


class SliceDelayingProxy(TcpProxy):
    """Delays all slices until the client has renewed a load."""

    def __init__(self, node_url):
        super().__init__(node_url)
        self.has_renewed = threading.Event()

    def forward_request(self, chunk, node):
        if b"/loads?resume=true" in chunk:
            self.has_renewed.set()
        if b"/slices/" in chunk:
            self.has_renewed.wait(RENEWAL_TIMEOUT_SECONDS)
        node.sendall(chunk)


@pytest.mark.extended
def test_pinned_snapshot_may_expire_while_its_tables_are_counted():
    """Steps: pause a node that counts the tables of a pinned snapshot, until that has expired on the others."""
    with Cluster(3, node_options=RETENTION_OPTIONS) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS))
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda index: put_table(cluster, index), range(TABLE_COUNT)))
        snapshot = cluster.request("PUT", "/v1/datasets/ads/pins/1", {"seconds": 600})[1]["snapshot"]
        path = f"/v1/datasets/ads/tables?snapshot={snapshot}"
        with contextlib.closing(HTTPConnection(urlsplit(cluster.urls[2]).netloc, timeout=120)) as connection:
            connection.request("GET", path)
            # This later request takes the same steps, and then one count.
            assert cluster.request("GET", f"{path}&name=table-0", index=2)[0] == 200
            cluster.signal_node(2, signal.SIGSTOP)
            try:
                wait_until(lambda: cluster.request("GET", path + "&name=none")[0] == 200, 60, "a leader")
                expire_snapshot(cluster)
            finally:
                cluster.signal_node(2, signal.SIGCONT)
            reply = json.load(connection.getresponse())
        assert [table["row_count"] for table in reply.get("tables", [])] == [2] * TABLE_COUNT, reply


def test_snapshot_may_expire_while_a_backup_waits_for_its_tables():
    with Cluster(1, node_options=RETENTION_OPTIONS) as cluster, TableListDelayingProxy(cluster) as proxy:
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS))
        put_table(cluster, 0)
        directory = cluster.directory / "backup"
        backup = cluster.run_checked_command("backup", "ads", directory, environment={"USERSEQ_URL": proxy.url})
        assert proxy.has_delayed
        assert json.loads(backup.stdout)["event_count"] == 1


@pytest.mark.extended
def test_restore_renews_its_load_of_events_while_it_restores_tables():
    """The catalog aborts a load that is idle for an hour."""
    with Cluster(1) as cluster, SliceDelayingProxy(cluster.urls[0]) as proxy:
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS))
        put_table(cluster, 0)
        directory = cluster.directory / "backup"
        cluster.run_checked_command("backup", "ads", directory)
        cluster.run_checked_command("restore", "restored", directory, environment={"USERSEQ_URL": proxy.url})
        assert proxy.has_renewed.is_set()
