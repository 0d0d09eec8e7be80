"""The parts of an export can be loaded one after the other, also if they divide the ties of one file."""

import pyarrow.compute
import pyarrow.parquet
import pytest
from userseq import Client

from support.kafka_broker import count_events

ITEMS = ["hat", "shoe"]
ORDER_COUNT = 10
OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="With a key, the ranks of keyless ties are ignored")


@pytest.mark.parametrize("declaration", [["--key", "item"], ["--append"]], ids=["key", "append"])
@pytest.mark.parametrize("has_trigger", [True, False])
def test_export_is_loaded_one_item_at_a_time(cluster, has_trigger, declaration):
    """Steps: load orders of two items, export them with all columns, and load each item's rows into another dataset.

    Trigger: the items of an order share a timestamp.
    """
    rows = [
        f"user{index},2026-11-01T10:00:0{0 if has_trigger else second}Z,purchase,{item}\n"
        for index in range(ORDER_COUNT)
        for second, item in enumerate(ITEMS)
    ]
    path = cluster.write_file("orders.csv", "user_id,timestamp,event_type,item\n" + "".join(rows))
    cluster.run_checked_command("load", "orders", path, *declaration)
    with Client(cluster.urls) as client:
        export = client.read_events("orders", generated_ids=True)
    for item in ITEMS:
        path = cluster.directory / f"{item}.parquet"
        pyarrow.parquet.write_table(export.filter(pyarrow.compute.field("item") == item), path)
        if (result := cluster.run_command("load", "ads", path, *declaration)).returncode != 0:
            pytest.fail(f"the rows of item {item} were refused: {result.stderr}")
    assert count_events(cluster) == len(rows)


@OPEN_BUG
def test_keyless_ties_are_loaded_one_item_at_a_time_under_key(cluster):
    """Steps: export two ties whose key is null, and load each into another dataset that has the key and `append`."""
    declaration = ["auction_id=string", "item=string", "--key", "auction_id", "--append"]
    for dataset in ["orders", "ads"]:
        cluster.run_checked_command("dataset", "put", dataset, *declaration)
    rows = "".join(f"ana,2026-11-01,purchase,,{item}\n" for item in ITEMS)
    path = cluster.write_file("orders.csv", "user_id,timestamp,event_type,auction_id,item\n" + rows)
    cluster.run_checked_command("load", "orders", path)
    with Client(cluster.urls) as client:
        export = client.read_events("orders", generated_ids=True)
    for item in ITEMS:
        path = cluster.directory / f"{item}.parquet"
        pyarrow.parquet.write_table(export.filter(pyarrow.compute.field("item") == item), path)
        if (result := cluster.run_command("load", "ads", path)).returncode != 0:
            assert "came from the same file" in result.stderr, result.stderr
            pytest.fail(f"the rows of item {item} were refused: {result.stderr}")
    assert count_events(cluster) == len(ITEMS)
