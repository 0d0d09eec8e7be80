"""After a dataset is dropped and loaded again, its earlier snapshots answer 200 with no events.

Steps: load 1,000 events, count them at snapshot S, pin S and export part 0 of 2. Drop the dataset and load other events
under the same name. Repeat the query with `"snapshot": S`, and export part 1 of S. The control does not load again.

Got: the same snapshot that had 1,000 events now has 0, with status 200 and no warning. Part 1 is a valid, empty file, so the
pinned export silently has half of the events.
Expected: 404 ("a dropped dataset is not_found at every snapshot") as in the control, 410, or the events of S.

Cause: requests resolve the name in the newest catalog state, and accept an explicit snapshot that precedes the drop. The stores
of the new dataset skip from sequence 0 to `created_sequence` (`plan_action`, crates/cluster/src/replica/follower.rs), which
makes every earlier snapshot readable and empty.
"""

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 1000


def case():
    with Cluster() as cluster:

        def run_successfully(*arguments):
            result = cluster.run_command(*arguments)
            assert result.returncode == 0, f"{arguments}: {result.stderr}"

        def load_events(event_type):
            rows = "".join(f"user{index},2026-11-02T10:00:00Z,{event_type}\n" for index in range(EVENT_COUNT))
            run_successfully("load", "ads", cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows))

        def count_exported_rows(part):
            """Return None if the export is refused."""
            path = f"/v1/datasets/ads/export?snapshot={snapshot}&format=csv&part={part}&part_count=2"
            status, content = cluster.request("GET", path)
            assert status in (200, 404, 410), content
            return content.count(b"\n") - 1 if status == 200 else None

        load_events("click")
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": 1})
        assert status == 200 and answer["rows"][0]["events"] == EVENT_COUNT, answer
        snapshot = answer["snapshot"]
        assert cluster.request("PUT", "/v1/datasets/ads/pins/1", {"snapshot": snapshot, "seconds": 600})[0] == 200
        first_row_count = count_exported_rows(0)
        run_successfully("dataset", "drop", "ads", "--yes")
        if not IS_CONTROL:
            load_events("view")
        status, answer = cluster.query("ads", {"type": "count", "snapshot": snapshot})
        assert status in (200, 404, 410), answer
        event_count = answer["rows"][0]["events"] if status == 200 else None
        second_row_count = count_exported_rows(1)
        check(
            event_count in (None, EVENT_COUNT) and second_row_count in (None, EVENT_COUNT - first_row_count),
            f"snapshot {snapshot} had {EVENT_COUNT} events and now answers {event_count}; its two export parts have "
            f"{first_row_count} and {second_row_count} rows",
        )


run_case(case)
