"""The memory of `consume` grows without bound, also on an idle topic, until the process is killed.

Steps: a consumer with `--metrics-listen` reads an empty topic of 1,000 partitions. Its anonymous memory is measured over 60 idle
seconds, and then over 40 requests for /metrics.
Got: it grows by 1.6 MB a minute when idle (2.3 GB a day), and by about 0.3 MB for each request. Both are proportional to the partitions.
Expected: constant memory.
Cause: crates/userseq/src/kafka/connection.rs:106 sets `debug=metadata`, so librdkafka queues a log event for each partition of each
metadata response. The connections of mod.rs:72 and metrics.rs:23 request metadata but are never polled, so the queue only grows.
Control: the topic has one partition.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

import re
import time
from pathlib import Path

from kafka_broker import KafkaBroker, build_consume_command

from harness import IS_CONTROL, Cluster, check, find_free_ports, run_case, send_request

IDLE_SECONDS, REQUEST_COUNT, WARM_UP_REQUEST_COUNT = 60, 40, 5
MAX_IDLE_GROWTH_KB, MAX_REQUEST_GROWTH_KB = 1000, 6000


def get_memory_kb(pid):
    return int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1])


def case():
    with Cluster() as cluster, KafkaBroker({"events": 1 if IS_CONTROL else 1000}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        address = f"127.0.0.1:{find_free_ports(1)}"
        pid = cluster.spawn_process(
            build_consume_command(cluster, broker.address, "--threads", 1, "--metrics-listen", address)
        ).pid

        def request_metrics(request_count):
            for _ in range(request_count):
                assert send_request("GET", f"http://{address}/metrics")[0] == 200

        time.sleep(15)
        start_kb = get_memory_kb(pid)
        time.sleep(IDLE_SECONDS)
        idle_growth_kb = get_memory_kb(pid) - start_kb
        request_metrics(WARM_UP_REQUEST_COUNT)
        start_kb = get_memory_kb(pid)
        request_metrics(REQUEST_COUNT)
        request_growth_kb = get_memory_kb(pid) - start_kb
        check(
            idle_growth_kb < MAX_IDLE_GROWTH_KB and request_growth_kb < MAX_REQUEST_GROWTH_KB,
            f"the memory grew by {idle_growth_kb} kB in {IDLE_SECONDS} idle seconds, and by {request_growth_kb} kB in {REQUEST_COUNT} requests",
        )


run_case(case)
