"""`client.load` ignores the `event_order` that an export records, so the copy gives other answers.

Input: a dataset with `event_order` view, add_to_cart, and one user with both events in the same second. It is exported
with `userseq export`, and `client.load("copy", pyarrow.parquet.read_table(file))` loads the file. The table of
`client.read_events` has the same metadata and the same result.
Got: the copy has the default order, and the `adjacent` funnel view -> add_to_cart has the users [1, 0].
Expected: [1, 1], as in the source. docs/loading.md: "The file also records the dataset's `event_order`, so loading it
creates an identical dataset."
Control: `userseq load` loads the file.
"""

import pyarrow.parquet
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        events_path = cluster.write_file(
            "events.csv",
            "user_id,timestamp,event_type\nana,2026-11-01T10:00:00Z,view\nana,2026-11-01T10:00:00Z,add_to_cart\n",
        )
        cluster.run_command("load", "ads", events_path, "--event-order", "view,add_to_cart").check_returncode()
        cluster.run_command("export", "ads", cluster.directory / "export").check_returncode()
        (export_path,) = (cluster.directory / "export").glob("*.parquet")
        if IS_CONTROL:
            cluster.run_command("load", "copy", export_path).check_returncode()
        else:
            client.load("copy", pyarrow.parquet.read_table(export_path))
        funnel = userseq.Funnel([userseq.Event("view"), userseq.Event("add_to_cart")], order="adjacent")
        copy_users, source_users = (client.query(name, funnel).rows[0]["users"] for name in ("copy", "ads"))
        check(copy_users == source_users, f"the funnel's users are {copy_users} in the copy, expected {source_users}")


run_case(case)
