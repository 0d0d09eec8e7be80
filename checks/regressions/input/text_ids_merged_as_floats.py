"""Distinct ids of a CSV column that is evidently text are merged as if they had passed through floats.

Steps: load the users `7`, `7.0`, `07` and `abc`; and one user's events with the ids `1`, `1.0`, `1.1` and `1.10`.
Got: exit 0, with 3 users and 3 events. Release 0.2.0 stored 4 and 4, as do Parquet and NDJSON.
Expected: 4 and 4, or a refusal that names the option which settles it. A `string` property has such a rule; ids lack it.
A column of only `101.0` and `101` must remain one user.
Control: `7.0` and `1.0` are quoted.
"""

from harness import IS_CONTROL, Cluster, check, run_case

QUOTE = '"' if IS_CONTROL else ""
FILES = {
    "users": [f"{user_id},2026-11-01T10:00:00Z,click,1" for user_id in ("7", f"{QUOTE}7.0{QUOTE}", "07", "abc")],
    "events": [f"ana,2026-11-01T10:00:00Z,click,{event_id}" for event_id in ("1", f"{QUOTE}1.0{QUOTE}", "1.1", "1.10")],
}


def case():
    counts = {}
    with Cluster() as cluster:
        for name, lines in FILES.items():
            path = cluster.write_file(f"{name}.csv", "\n".join(["user_id,timestamp,event_type,event_id", *lines, ""]))
            process = cluster.run_command("load", name, path)
            if process.returncode == 0:
                counts[name] = cluster.query(name, {"type": "count"})[1]["rows"][0][name]
            else:
                check(not IS_CONTROL and "--" in process.stderr, f"the refusal names no option: {process.stderr}")
    check(all(count == 4 for count in counts.values()), f"expected 4 of each, got {counts}")


run_case(case)
