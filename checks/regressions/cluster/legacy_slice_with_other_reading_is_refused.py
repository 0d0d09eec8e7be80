"""The repeat of a CSV slice that release 0.3.0 staged gets 400 after the upgrade, if it has `NA` or `007`.

Steps: release 0.3.0 (USERSEQ_RELEASED_BIN) stages a slice with `NA` in an `unknown` property, and one with `007` in an `integer`.
Upgrade and repeat both, as a client does after a lost reply.
Got: 400 for each, although it is staged.
Expected: 200, as for the first copy.
Cause: `add_slice` (crates/server/src/http/loads.rs) parses a repeat only by the current rules, which refuse those values.
Control: the values are `NULL` and `7`.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

VALUES = {"unknown": "NULL", "integer": "7"} if IS_CONTROL else {"unknown": "NA", "integer": "007"}


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        requests = []
        for type_name, value in VALUES.items():
            path = f"/v1/datasets/ads_{type_name}"
            assert cluster.request("PUT", path, {"properties": {"code": type_name}})[0] == 200
            load_path = f"{path}/loads/{cluster.request('POST', f'{path}/loads', {})[1]['load_id']}"
            body = f"user_id,timestamp,event_type,code\nana,2026-11-01,click,{value}\n"
            requests.append(("PUT", f"{load_path}/parts/0/attempts/1/slices/0", body, {"Content-Type": "text/csv"}))
            reply = cluster.request(*requests[-1])
            assert reply[0] == 200, reply
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        replies = [cluster.request(*request) for request in requests]
        statuses = [status for status, _ in replies]
        assert set(statuses) <= {200, 400}, replies
        check(statuses == [200, 200], f"the repeats got {statuses}: {replies}")


run_case(case)
