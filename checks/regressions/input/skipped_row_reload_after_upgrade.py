"""A file with a skipped row, which release 0.3.0 loaded, adds no events when it is loaded again after the upgrade.

Steps: with USERSEQ_RELEASED_BIN, load files with a repeated header line and `--rejected-rows`. Upgrade, and load them again.
Expected: one event each, without a refusal. Both releases store numbers and dates beside such a line as text.
Control: no upgrade.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

HEADER = "user_id,timestamp,event_type,value\n"
VALUES = {"numbers": "19.90", "dates": "13/03/2026"}


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:

        def write_events(command, dataset):
            path = cluster.write_file("events.csv", f"{HEADER}ana,2026-11-01,buy,{VALUES[dataset]}\n{HEADER}")
            rejected_path = cluster.directory / "rejected.ndjson"
            rejected_path.unlink(missing_ok=True)
            return cluster.run_command(command, dataset, path, "--rejected-rows", rejected_path)

        for dataset in VALUES:
            write_events("load", dataset).check_returncode()
        cluster.stop()
        if not IS_CONTROL:
            cluster.binary_path = get_binary_path()
        cluster.start()
        for dataset in VALUES:
            for command in ("load", "ingest"):
                result = write_events(command, dataset)
                assert result.returncode == 0, result.stderr
            event_count = cluster.query(dataset, {"type": "count"})[1]["rows"][0]["events"]
            check(event_count == 1, f"dataset {dataset} has {event_count} events after the reload")


run_case(case)
