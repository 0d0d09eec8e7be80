"""A live batch stores `Cost (€)` in the property of `Cost ($)`, if the dataset had events before that column first filled it.

Steps: declare `cost`, and send an event without it. Send a batch with `User ID` and `Cost ($)`, and then one with `Cost (€)`.
Got: both succeed, and fill `cost`.
Expected: the second batch is refused, as a load is.
Cause: `list_new_columns` (crates/server/src/http/source_columns.rs) cannot tell it from a feed that filled `cost` before an upgrade.
Control: the first event is left out.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "integer"}})[0] == 200

        def ingest_row(columns, values):
            content = f"User ID,timestamp,event_type{columns}\nana,2026-11-01,buy{values}\n"
            return cluster.run_command("ingest", "ads", cluster.write_file("batch.csv", content))

        if not IS_CONTROL:
            ingest_row("", "").check_returncode()
        ingest_row(",Cost ($)", ",5").check_returncode()
        result = ingest_row(",Cost (€)", ",6")
        assert result.returncode == 0 or "--rename" in result.stderr, result.stderr
        check(result.returncode != 0, "both columns are stored in the property cost")


run_case(case)
