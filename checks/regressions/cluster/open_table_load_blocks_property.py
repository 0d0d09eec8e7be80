"""An abandoned load of a table makes batches fail that add a property with the table's prefix, until it expires.

Steps: stage a load of the table `crm`, and send a batch that adds the property `crm.tier`. Then commit the load. With --control,
the load is aborted first.

Got: 400, 'table "crm" and property "crm.tier" clash', although the dataset has no table.
Expected: the batch is stored, since nothing of a load is visible before its commit. The commit gets 409.

Cause: `check_table_prefixes` (crates/catalog/src/state/tables.rs) counts uncommitted tables.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"
CSV_HEADERS = {"Content-Type": "text/csv"}


def add_property(cluster, name):
    body = f"user_id,timestamp,event_type,{name}\nana,1790000000,click,gold\n"
    return cluster.request("POST", f"{PATH}/events?add_columns=true", body, CSV_HEADERS)


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        table, rows = {"name": "crm", "key": "user_id", "columns": {"tier": "string"}}, "user_id,tier\nana,old\n"
        path = f"{PATH}/loads/{cluster.request('POST', f'{PATH}/loads', {'table': table})[1]['load_id']}"
        assert cluster.request("PUT", f"{path}/parts/0/attempts/1/slices/0", rows, CSV_HEADERS)[0] == 200
        assert cluster.request("PUT", f"{path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})[0] == 200
        if IS_CONTROL:
            assert cluster.request("DELETE", path)[0] == 200
        reply = add_property(cluster, "crm.tier")
        check(reply[0] == 200, f"the batch got {reply}")
        reply = cluster.request("POST", f"{path}/commit")
        check(reply[0] == (404 if IS_CONTROL else 409), f"the commit of the clashing table got {reply}")
        reply = cluster.request("PUT", f"{PATH}/tables/plans?key=user_id", rows, CSV_HEADERS)
        check(reply[0] == 200, f"the put of another table got {reply}")
        reply = add_property(cluster, "plans.tier")
        check(reply[0] == 400, f"a batch that clashes with a committed table got {reply}")


run_case(case)
