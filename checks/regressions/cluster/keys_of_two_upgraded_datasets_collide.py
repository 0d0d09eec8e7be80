"""Different Idempotency-Keys of two datasets of an earlier release count as one key, in batches and in loads.

Steps: release 0.3.0 (USERSEQ_RELEASED_BIN) creates three datasets, and commits a batch and begins a load with a key. After the
upgrade, repeat both. Then send 100 batches and begin 100 loads in each dataset, with numbers of five digits as keys. With
--control, those keys are random.

Got: 200 with the sequence of another dataset's batch, and 409 for a load.
Expected: the repeats return the first commit and the first load, and every other request gets a sequence or a load of its own.

Cause: as in keys_of_two_datasets_collide.py.
"""

import uuid

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

PATHS = [f"/v1/datasets/ads-{index}" for index in range(3)]


def send_requests(cluster, path, key, user_id="ana"):
    """Return the sequence of a batch and the id of a load that have `key`, or the statuses of their failures."""
    body = f"user_id,timestamp,event_type\n{user_id},2026-11-01,click\n"
    batch = cluster.request("POST", f"{path}/events", body, {"Content-Type": "text/csv", "Idempotency-Key": key})
    load = cluster.request("POST", f"{path}/loads", {}, {"Idempotency-Key": key})
    return [(field, reply.get(field), status) for field, (status, reply) in (("sequence", batch), ("load_id", load))]


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        for path in PATHS:
            assert cluster.request("PUT", path, {})[0] == 200
        first_replies = send_requests(cluster, PATHS[0], "monday")
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        replies = send_requests(cluster, PATHS[0], "monday")
        check(replies == first_replies, f"expected {first_replies} for the repeats, got {replies}")
        status = send_requests(cluster, PATHS[0], "monday", "bob")[0][2]
        check(status == 409, f"expected 409 for other events, got {status}")
        earlier_replies = set(first_replies)
        for path in PATHS:
            for number in range(100):
                key = uuid.uuid4().hex if IS_CONTROL else f"{number // 10}000{number % 10}"
                for reply in send_requests(cluster, path, key):
                    check(reply[2] == 200 and reply not in earlier_replies, f"key {key} of {path} got {reply}")
                    earlier_replies.add(reply)


run_case(case)
