"""The renewal of a released pin gets 200 for a moment, and pins the snapshot again.

Steps, without a fault: pin a snapshot and release it through one node. Once that is acknowledged, renew it through another. With
--control, the renewal follows a second later.

Got: 200, and the pin exists again, so it delays purges for up to an hour.
Expected: 410 (docs/http-api.md: Export).

Cause: a release only sets the expiry time. `PinTable::get_sequence` (crates/cluster/src/replica) ignores it, so the pin can be
renewed until maintenance removes it.
"""

import time

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"


def case():
    with Cluster(4) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        for pin_id in range(8 if IS_CONTROL else 40):
            pin_path, index = f"{PATH}/pins/{pin_id}", pin_id % 4
            assert cluster.request("PUT", pin_path, {"seconds": 600}, index=index)[0] == 200
            time.sleep(0.3)
            assert cluster.request("PATCH", pin_path, {"seconds": 0}, index=index)[0] == 200
            if IS_CONTROL:
                time.sleep(1)
            status, reply = cluster.request("PATCH", pin_path, {"seconds": 600}, index=(index + 1) % 4)
            check(status == 410, f"expected 410 for the released pin {pin_id}, got {status} {reply}")


run_case(case)
