"""`consume --until-end --partitions 1` exits with 0 if its partition disappears before it is read.

Steps: the broker refuses to list offsets, so the consumer cannot begin to read. The topic then loses partition 1, as when it is
recreated with one partition.
Got: exit 0 at the next refresh of the metadata, since no partition is left to read.
Expected: the error "has no partition 1".
Control: the partition stays, and the broker lists offsets again.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from kafka_broker import Decoder, KafkaBroker, consume_until_end

from harness import IS_CONTROL, Cluster, check, run_case


def case() -> None:
    with Cluster(1) as cluster, KafkaBroker({"events": 2}) as broker, ThreadPoolExecutor(1) as executor:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        offsets_requested = threading.Event()

        def close_connection(_: Decoder) -> bytes:
            offsets_requested.set()
            raise ConnectionError

        broker.handle_list_offsets = close_connection
        run = executor.submit(consume_until_end, cluster, broker.address, "--partitions", 1)
        assert offsets_requested.wait(60)
        if IS_CONTROL:
            del broker.handle_list_offsets
            run.result().check_returncode()
            return
        broker.topics["events"].pop()
        result = run.result()
        check(result.returncode != 0, "consume exited with 0")
        assert "has no partition 1" in result.stderr, result.stderr


run_case(case)
