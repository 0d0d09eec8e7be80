"""After the upgrade, a nightly load with `--rejected-rows` skips every row of a file that it used to load, and exits with 0.

Steps: the earlier release loads concatenated CSV parts, so with a repeated header line, under `--rejected-rows` and with a
replaced range. The property `report_date` has 11/02/2026. Upgrade, and run the same command.
Got: every row is skipped as an ambiguous date, the replacement deletes the stored events, and the exit status is 0. From the 13th
of a month the rows load, but as 2026-11-13 beside the stored spelling 11/13/2026.
Expected: the events stay, as with 0637e08, or the load fails.
Cause: an undone fix (journal/bugs/bug-rejected-row-types-file-property.md) no longer let the header line keep the dates as text, also
for an existing `string` property that holds them as text.
Control: no upgrade.
Needs: the release in USERSEQ_RELEASED_BIN.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

PART = "user_id,timestamp,event_type,report_date\n{},2026-11-02T10:00:00Z,click,11/02/2026\n"
RANGE_OPTIONS = ["--replace-from", "2026-11-02T00:00:00Z", "--replace-to", "2026-11-03T00:00:00Z"]


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        path = cluster.write_file("events.csv", PART.format(1) + PART.format(2))
        arguments = ["load", "ads", path, *RANGE_OPTIONS, "--yes", "--rejected-rows"]
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"report_date": "string"}})[0] == 200
        result = cluster.run_command(*arguments, cluster.directory / "first.json")
        assert result.returncode == 0, result.stderr
        if not IS_CONTROL:
            cluster.stop()
            cluster.binary_path = get_binary_path()
            cluster.start()
        result = cluster.run_command(*arguments, cluster.directory / "second.json")
        event_count = sum(row["events"] for row in cluster.query("ads", {"type": "count"})[1]["rows"])
        check(event_count == 2, f"expected 2 events, got {event_count}; exit {result.returncode}: {result.stderr}")


run_case(case)
