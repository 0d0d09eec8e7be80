"""A job that loads `events.csv` again from another working directory counts its events twice.

Steps: a scheduler runs each attempt in `run_id=N/`. The first attempt runs `userseq load ads events.csv`, which creates the
dataset. The retry downloads the same file and runs the same command. The rows have no `event_id`.
Got: the dataset has the property `run_id`, and each event twice, without a warning. dad39a8 has each once.
Expected: "loading a file twice adds nothing" (docs/loading.md).
Cause: `resolve_path` (crates/formats/src/directory.rs) takes partition values from directories above the working directory,
which the command does not name.
Control: the directories are `run-1` and `run-2`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        for attempt in [1, 2]:
            name = f"run-{attempt}" if IS_CONTROL else f"run_id={attempt}"
            path = cluster.write_file(f"{name}/events.csv", "user_id,timestamp,event_type\nana,2026-11-01,click\n")
            cluster.run_command("load", "ads", path.name, cwd=path.parent, check=True)
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == 1, f"expected 1 event, got {event_count}")


run_case(case)
