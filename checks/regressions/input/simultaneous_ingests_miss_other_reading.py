"""Two simultaneous runs of `ingest` both commit a row without an id, in two readings that are not of a time.

Steps: ingest a row whose `price` is `1.250` twice, once with each decimal separator. A proxy delays the batch of the first command,
after its lookup, until the second has ended.
Got: both succeed.
Expected: one is refused, as it is if they run one after the other.
Cause: `ingest` and `consume` look such readings up themselves, before `check_live_readings` (crates/server/src/http/reload.rs)
locks the rows.
Control: the proxy delays the lookup instead.
"""

from tcp_proxy import TcpProxy

from harness import IS_CONTROL, Cluster, check, run_case

DELAYED_PATH = b"/v1/datasets/ads/events/lookup" if IS_CONTROL else b"/v1/datasets/ads/events"


def ingest_row(cluster, url, separator):
    path = cluster.write_file(f"{separator}.csv", "user_id,timestamp,event_type,price\nana,2026-11-01,buy,1.250\n")
    result = cluster.run_command("ingest", "ads", path, "--decimal-separator", separator, "--url", url)
    assert result.returncode == 0 or "duplicate" in result.stderr, result.stderr
    return result


class DelayingProxy(TcpProxy):
    def __init__(self, cluster):
        super().__init__(cluster.urls[0])
        self.cluster, self.concurrent_result = cluster, None

    def forward_request(self, chunk, node):
        prefixes = tuple(b"POST " + DELAYED_PATH + suffix for suffix in (b" ", b"?"))
        if chunk.startswith(prefixes) and self.concurrent_result is None:
            self.concurrent_result = ingest_row(self.cluster, self.cluster.urls[0], "comma")
        node.sendall(chunk)


def case():
    with Cluster(1) as cluster, DelayingProxy(cluster) as proxy:
        cluster.run_command("dataset", "put", "ads", "price=decimal", check=True)
        result = ingest_row(cluster, proxy.url, "point")
        proxy.concurrent_result.check_returncode()
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        event_count = cluster.query("ads", {"type": "count", "min_snapshot": snapshot})[1]["rows"][0]["events"]
        check(event_count == 1, f"the dataset has {event_count} events, expected 1; exit code {result.returncode}")


run_case(case)
