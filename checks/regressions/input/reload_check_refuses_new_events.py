"""`load` refuses a new event as a duplicate from release 0.2.0, on a cluster that never ran that release.

Steps: Ana's first click has no country, and the campaign `spring`. A later load has `country=de/late.csv`, with her
click on `summer` in the same second. Neither has an `event_id`.
Got: exit status 1, "is stored with country null, as release 0.2.0 or a narrower type read it ... load the files into a
new dataset". No option overrides it, so one such row blocks the whole load.
Expected: both clicks are stored. They differ in `campaign`, so they are two events under any reading.
Cause: `ReloadCheck::verify` (crates/formats/src/respellings.rs) compares only the user, the time, the type and the one
sampled column, and not the other values of the identity.
Control: `country` is a column of the file.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

HEADER, KEY = "user_id,timestamp,event_type,campaign", "ana,2026-11-01T10:00:00Z,click"


def case():
    with Cluster() as cluster:
        content = f"{HEADER},country\n{KEY},spring,\nben,2026-11-01T11:00:00Z,click,spring,fr\n"
        assert cluster.run_command("load", "ads", cluster.write_file("first.csv", content)).returncode == 0
        if IS_CONTROL:
            cluster.write_file("events/late.csv", f"{HEADER},country\n{KEY},summer,de\n")
        else:
            cluster.write_file("events/country=de/late.csv", f"{HEADER}\n{KEY},summer\n")
        result = cluster.run_command("load", "ads", cluster.directory / "events")
        check(result.returncode == 0, f"exit status {result.returncode}: {result.stderr}")
        query = {"type": "count", "min_snapshot": json.loads(result.stdout)["sequence"]}
        event_count = cluster.query("ads", query)[1]["rows"][0]["events"]
        check(event_count == 3, f"the dataset has {event_count} events, expected 3")


run_case(case)
