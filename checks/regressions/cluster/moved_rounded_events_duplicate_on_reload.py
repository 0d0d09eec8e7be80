"""Events of release 0.2.0 that are moved to a new dataset, as the manual advises, are duplicated by a reload of their file.

Steps: release 0.2.0 loads a file without `event_id` whose revenue has over six places, and backs it up. The backup is restored.
"For all 12 places, `export` it and `load` the files into a new dataset" (docs/loading.md). The file is loaded again there.
Got: every command exits with 0, and the new dataset has each event twice, with 0.333333 and 0.3333333333.
Expected: the same events or a refusal: "loading a file twice adds nothing", and "Other files of release 0.2.0 can be loaded
again, and `load` then gives their decimals the further places" (docs/loading.md).
Cause: the new dataset has exact identities and rounded values, and the reload check has no reading for a rounded decimal.
Control: the file is loaded again before the export too.
Needs: release 0.2.0 in USERSEQ_0_2_0_BIN.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

CONTENT = "user_id,timestamp,event_type,revenue\nana,2026-11-01T10:00:00Z,bid,0.3333333333\n"


def run_commands(cluster, *commands):
    for arguments in commands:
        result = cluster.run_command(*arguments)
        assert result.returncode == 0, result.stderr


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_0_2_0_BIN")) as old_cluster, Cluster(1) as cluster:
        path = cluster.write_file("day.csv", CONTENT)
        backup_directory, export_directory = cluster.directory / "backup", cluster.directory / "export"
        run_commands(old_cluster, ["load", "old", path], ["backup", "old", backup_directory])
        run_commands(cluster, ["restore", "old", backup_directory], *([["load", "old", path]] if IS_CONTROL else []))
        run_commands(cluster, ["export", "old", export_directory], ["load", "new", export_directory])
        result = cluster.run_command("load", "new", path)
        row = cluster.query("new", {"type": "count"})[1]["rows"][0]
        check(row["events"] == 1, f"the reload exited with {result.returncode} and left {row}, expected 1 event")


run_case(case)
