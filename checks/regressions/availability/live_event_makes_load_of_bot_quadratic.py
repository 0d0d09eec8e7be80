"""One unrelated live event makes the commit of a load quadratic in the events of one user and timestamp.

Steps: load 600,000 views of a shared id with a date as their timestamp, a date property and no `event_id`. Stage 600,000 clicks
of that id and day, send one live event of another user, and commit the load.
Got: the commit takes about 20 CPU seconds on each replica, and four times that for twice the rows.
Expected: under a second, as without the live event. A user with millions of events must not delay the nightly load (B3, B7).
Cause: `check_respellings` (crates/cluster/src/replica/preparation.rs) reads and hashes all stored events of a key again for each
batch of the load that has the key.
Control: no live event is sent while the load is open.
"""

import os
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case

# live_event_slows_commit_of_large_bot.py sets another count.
ROW_COUNT = globals().get("ROW_COUNT", 600_000)
MAX_CPU_SECONDS = 6
HEADER = "user_id,timestamp,event_type,signup_date,item\n"


def write_events(cluster, event_type):
    rows = "".join(f"anonymous,2026-11-01,{event_type},2026-10-01,{index}\n" for index in range(ROW_COUNT))
    return cluster.write_file(f"{event_type}.csv", HEADER + rows)


def read_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def case():
    with Cluster(1) as cluster:
        cluster.run_command("load", "ads", write_events(cluster, "view"), check=True)
        cluster.run_command("load-begin", "ads", "--idempotency-key", "clicks", check=True)
        path = write_events(cluster, "click")
        cluster.run_command("load-add", "ads", "--load", "clicks", "--part", 0, path, check=True)
        if not IS_CONTROL:
            body = "user_id,timestamp,event_type\n7,2026-11-02T08:00:00Z,view\n"
            assert cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[0] == 200
        start_seconds = read_cpu_seconds(cluster.pids[0])
        cluster.run_command("load-commit", "ads", "--load", "clicks", "--parts", 1, check=True)
        cpu_seconds = read_cpu_seconds(cluster.pids[0]) - start_seconds
        print(f"the commit took {cpu_seconds:.1f} CPU seconds")
        check(cpu_seconds <= MAX_CPU_SECONDS, f"expected at most {MAX_CPU_SECONDS} CPU seconds, got {cpu_seconds:.1f}")


run_case(case)
