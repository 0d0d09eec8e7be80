"""Every query of a table fails if it has the padded keys ` 7` and ` 07`, and its key property becomes an `integer`.

Steps: put the table while `code` is `unknown`, load an event with the code 7, and break down by a column of the table.
Result: 400, `the keys " 07" and " 7" are one value of type integer`.
Expected: the row of 7, since "beside the key `7`, the key `07` matches no number" (docs/tables.md), as before commit
e35e5810.
Cause: an undone fix kept the spaces, and the exception in `LookupTable::index_aliases` needs the exact key `7`
and a key that starts with `0`.
Control: the keys have no padding.
"""

from harness import IS_CONTROL, Cluster, check, run_case

EVENTS = "user_id,timestamp,event_type,code\na,2026-01-01T00:00:00Z,click,7\n"
TABLE = "label,code\nmatch, 7\nother, 07\n"


def run_test():
    with Cluster(1) as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {"properties": {"code": "unknown"}})
        path = cluster.write_file("codes.csv", TABLE.replace(" ", "") if IS_CONTROL else TABLE)
        cluster.run_command("table", "put", "ads", "codes", path, "--key", "code", check=True)
        cluster.run_command("load", "ads", cluster.write_file("events.csv", EVENTS), check=True)
        status, answer = cluster.query("ads", {"type": "count", "breakdown": ["codes.label"]})
        check(status == 200 and answer["rows"][0]["group"] == ["match"], f"status {status}: {answer}")


run_case(run_test)
