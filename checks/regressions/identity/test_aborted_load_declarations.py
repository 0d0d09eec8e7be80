"""The key or `append` of a load that never commits stays in force if that load created the dataset."""

import time

import pytest

HEADER = "user_id,timestamp,event_type,event_id,order_id\n"
CSV_HEADERS = {"Content-Type": "text/csv"}
FEED_ROWS = "".join(f"ana,2026-11-03T10:00:00Z,purchase,item{index},order2\n" for index in range(3))
PATH = "/v1/datasets/shop"


def list_loads(cluster):
    status, reply = cluster.request("GET", f"{PATH}/loads")
    return reply["loads"] if status == 200 else []


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("option", ["--key=order_id", "--append"])
def test_declaration_of_aborted_load_has_no_effect(cluster, option, has_trigger):
    """A loader with `option` is killed, another load without it commits, and the first load is aborted.

    With the trigger the killed loader has created the dataset, and otherwise the dataset existed.
    """
    rows = "".join(f"u{index},2026-11-02T10:00:00Z,purchase,item0,order{index}\n" for index in range(2_000_000))
    if not has_trigger:
        cluster.run_checked_command("dataset", "put", "shop", "order_id=string")
    argv = [cluster.binary_path, "load", "shop", cluster.write_file("large.csv", HEADER + rows), option]
    loader = cluster.spawn_process([*argv, "--threads", "1", "--url", cluster.urls[0]])
    while loader.poll() is None and not list_loads(cluster):
        time.sleep(0.005)
    time.sleep(0.1)
    loader.kill()
    (load,) = list_loads(cluster)
    assert load["state"] == "open", load
    path = cluster.write_file("monday.csv", HEADER + "ben,2026-11-02T10:00:00Z,purchase,item0,order1\n")
    cluster.run_checked_command("load", "shop", path)
    assert cluster.request("DELETE", f"{PATH}/loads/{load['load_id']}")[0] == 200
    status, commit = cluster.request("POST", f"{PATH}/events", HEADER + FEED_ROWS, CSV_HEADERS)
    assert status == 200, commit
    path = cluster.write_file("copy.csv", "user_id,timestamp,event_type\nben,2026-11-02T10:00:00Z,purchase\n")
    is_copy_refused = cluster.run_command("load", "shop", path).returncode == 1
    status, reply = cluster.query("shop", {"type": "count", "min_snapshot": commit["sequence"]})
    assert status == 200, reply
    if (reply["rows"][0]["events"], is_copy_refused) != (4, True):
        identity = cluster.request("GET", PATH)[1].get("identity")
        pytest.fail(f"expected 4 events, got {reply['rows'][0]['events']}; {is_copy_refused=}, {identity=}")
