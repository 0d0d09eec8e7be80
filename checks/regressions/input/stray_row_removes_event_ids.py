"""One NDJSON row that is rejected, or has `"event_id": null`, makes `eventId` a property, so redeliveries count twice.

Steps: load a file into a new dataset with --rejected-rows. It has 100 purchases with an `eventId`, each delivered twice,
and one stray row: (a) an invalid row with both names; (b) a row with an `eventId` and a null `event_id`; (c) the reverse.
Got: 200 purchases and no warning. The dataset has a property `eventId`, so that name is no id in any later write either.
Expected: 100, as on dad39a8, which rejects only the stray row. No stored row has a value for both names, and a null
equals a missing key (docs/loading.md: NDJSON). A live batch with row (c) keeps its ids.
Cause: `Survey::run` (crates/formats/src/survey.rs) sets `requires_exact_event_id` for the whole file if `event_id_count`
exceeds 1 in any row. That count includes null cells, and rows that are rejected later.
Control: the stray row has only one of the names.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

STRAY_ROWS = {
    "rejected": ({"timestamp": "bad", "eventId": "x"}, {"event_id": "x"}),
    "null_exact": ({"eventId": "x"}, {"event_id": None}),
    "null_restyled": ({"event_id": "x"}, {"eventId": None}),
}


def format_event(**fields):
    return json.dumps({"user_id": "ana", "timestamp": "2026-11-01", "event_type": "click", **fields}) + "\n"


def case():
    purchases = "".join(format_event(event_type="buy", eventId=f"e{index}") * 2 for index in range(100))
    counts = {}
    with Cluster(1) as cluster:
        for name, (fields, other_name) in STRAY_ROWS.items():
            stray_row = format_event(**fields, **({} if IS_CONTROL else other_name))
            path = cluster.write_file(f"{name}.ndjson", purchases + stray_row)
            result = cluster.run_command("load", name, path, "--rejected-rows", cluster.directory / f"{name}.rejected")
            assert result.returncode == 0, result.stderr
            counts[name] = cluster.query(name, {"type": "count", "events": {"event": "buy"}})[1]["rows"][0]["events"]
    check(set(counts.values()) == {100}, f"100 purchases count as {counts}")


run_case(case)
