"""A load of an export sets or removes rounded ranges while `ingest` numbers rows by the precision that it read at its start.

Steps: export the sample backup of release 0.2.0, and start `ingest` of standard input into a declared, empty dataset. In the dataset
`removed`, a load of the export has set its ranges before that, and is then aborted. In `added`, such a load begins and commits only
after `ingest` has started. Then pipe two clicks that differ only in the seventh decimal place, and `load` them again.
Got: `removed` has three of these clicks after the reload. `added` has one before it.
Expected: two clicks at both times.
Cause: a dataset's precision can change until its first commit, and `ingest` read it only once.
Control: `ingest` starts after the load has ended.
"""

from export_loads import CLICK_ROWS, CLICKS, count_clicks, create_rounded_export, hold_export_load, start_ingest

from harness import IS_CONTROL, Cluster, check, run_case


def case() -> None:
    with Cluster(1) as cluster:
        export_path, processes, click_counts = create_rounded_export(cluster, "removed", "added"), {}, {}
        with hold_export_load(cluster, "removed", export_path):
            if not IS_CONTROL:
                processes = {dataset: start_ingest(cluster, dataset) for dataset in ("removed", "added")}
            cluster.run_command("load", "added", export_path).check_returncode()
        for dataset in ("removed", "added"):
            process = processes.get(dataset) or start_ingest(cluster, dataset)
            process.communicate("".join(CLICK_ROWS), timeout=60)
            assert process.returncode == 0
            first_count = count_clicks(cluster, dataset)
            cluster.run_command("load", dataset, cluster.write_file("clicks.csv", CLICKS)).check_returncode()
            click_counts[dataset] = (first_count, count_clicks(cluster, dataset))
        check(set(click_counts.values()) == {(2, 2)}, f"expected 2 clicks before and after the reload: {click_counts}")


run_case(case)
