"""`restore` silently replaces another table of the same name in its destination.

Steps:
1. Back up a dataset with the table `geo`, which has the column `city`.
2. Give a second dataset, which has no events, its own table `geo` with the column `budget`. With --control, the table is
   named `plans`, and the restore is refused.
3. Restore the backup into the second dataset.

Got: exit code 0 and no warning; the rows and the column `budget` are gone. A report of the same name is replaced too,
and its link then serves the backup's query.
Expected: docs/backup.md: "`restore` refuses a dataset that has events, or tables, reports or offsets other than those of
the backup."

Cause: `check_no_other_content` (crates/backup/src/restore.rs) compares only names.
Needs: the Python package `userseq`.
"""

import pyarrow as pa
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(node_count=1) as cluster:
        client, path = userseq.Client(cluster.urls), cluster.directory / "backup"
        client.load(
            "ads", pa.table({"user_id": ["ana"], "timestamp": ["2026-11-01T10:00:00Z"], "event_type": ["click"]})
        )
        client.put_table("ads", "geo", pa.table({"user_id": ["ana"], "city": ["Oslo"]}), key="user_id")
        client.query("ads", {"type": "count"})  # Waits until the table is visible.
        assert cluster.run_command("backup", "ads", path).returncode == 0
        client.put_dataset("other", {})
        table_name = "plans" if IS_CONTROL else "geo"
        client.put_table("other", table_name, pa.table({"user_id": ["ben"], "budget": [7]}), key="user_id")
        process = cluster.run_command("restore", "other", path)
        columns = {table.name: list(table.columns) for table in client.list_tables("other")}
        check(columns[table_name] == ["budget"], f"restore exited with {process.returncode}; the tables are {columns}")


run_case(case)
