"""On standard input to `ingest`, the ids `7` and `7.0` merge beside `07`, even with `--float-labels text`.

Steps: pipe a CSV file with the user ids `07`, `7` and `7.0` to `ingest --float-labels text`. With --control, pass its path.

Got: exit 0, and two users.
Expected: three users, as from the file, or an error.

Cause: `respell_key` (crates/formats/src/parse/respell.rs) applies the option only if the survey has found a text id, and a stream has
no survey.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

USER_IDS = ["07", "7", "7.0"]


def case():
    content = "user_id,timestamp,event_type\n" + "".join(f"{user_id},1790000000,click\n" for user_id in USER_IDS)
    with Cluster(1) as cluster:
        result = cluster.run_command("dataset", "put", "ads")
        assert result.returncode == 0, result.stderr
        path = cluster.write_file("events.csv", content) if IS_CONTROL else "-"
        result = cluster.run_command("ingest", "ads", path, "--float-labels", "text", input=content)
        if result.returncode != 0:
            assert "7.0" in result.stderr, result.stderr
            return
        status, reply = cluster.query("ads", {"type": "users", "min_snapshot": json.loads(result.stdout)["sequence"]})
        assert status == 200, reply
        user_ids = sorted(row["user_id"] for row in reply["rows"])
        check(user_ids == USER_IDS, f"expected the users {USER_IDS}, got {user_ids}")


run_case(case)
