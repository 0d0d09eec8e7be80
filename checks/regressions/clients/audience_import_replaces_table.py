"""`audience import` silently replaces a table of the same name, with all its columns.

Steps: the user table `crm` has the column `country`. `audience import ads crm subscribers.csv` runs.
Got: exit status 0 and no confirmation. The table's rows and columns are gone, and `crm.country` is an unknown property.
Expected: the refusal that `audience save` gives, '"crm" is a table, not an audience; drop it first'. The command's help
says "Create or replace an audience", and `table drop` asks for confirmation.
Cause: the check is only in `save_audience` (crates/server/src/http/tables.rs). `AudienceCommand::Import`
(crates/userseq/src/commands/tables.rs) is a plain table load.
Control: `audience save` is used.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"
    return result.stdout


def case():
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-01,click\n")
        run_checked_command(cluster, "load", "ads", path)
        path = cluster.write_file("crm.csv", "user_id,country\nana,de\nben,fr\n")
        run_checked_command(cluster, "table", "put", "ads", "crm", path, "--key", "user_id")
        if IS_CONTROL:
            result = cluster.run_command("audience", "save", "ads", "crm", '{"type": "users"}')
        else:
            path = cluster.write_file("subscribers.csv", "user_id\nana\n")
            result = cluster.run_command("audience", "import", "ads", "crm", path)
        table = cluster.request("GET", "/v1/datasets/ads/tables")[1]["tables"][0]
        check("country" in table["columns"], f"exit status {result.returncode}, and the table is now {table}")


run_case(case)
