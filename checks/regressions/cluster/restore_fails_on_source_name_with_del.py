"""A backup cannot be restored if the name of one offset source has the character DEL (U+007F).

Steps: send a batch with `Userseq-Offsets: {"source": "feed\\u007f", ...}`, where DEL is a JSON escape. Run `backup` and `restore`.
Got: the batch gets 200 and `backup` exits with 0. `restore` exits with 1 on every attempt, and restores no event. A source
cannot be removed from a dataset, so every later backup is affected too.
Expected: the restored dataset has the events and the offsets, or the batch is refused with 400.
Cause: `Client::send_events_with_offsets` (crates/client/src/sources.rs:39) puts the output of `serde_json` into a header. That
does not escape DEL, which is invalid in a header value. `OffsetUpdate::validate` checks only the length of the name.
Control: the name has U+001F instead, which `serde_json` escapes.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

SOURCE = "feed\x1f" if IS_CONTROL else "feed\x7f"


def case():
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        update = json.dumps({"source": SOURCE, "partitions": [{"partition": 0, "from": None, "to": 1}]})
        status, reply = cluster.request(
            "POST",
            "/v1/datasets/ads/events",
            "user_id,timestamp,event_type\nana,1790000000,click\n",
            {"Content-Type": "text/csv", "Userseq-Offsets": update},
        )
        if status == 400:
            return
        assert status == 200, reply
        assert cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[0] == 200
        backup = cluster.run_command(
            "backup",
            "ads",
            cluster.directory / "backup",
            "--snapshot",
            cluster.query("ads", {"type": "count"})[1]["snapshot"],
        )
        assert backup.returncode == 0, backup.stderr
        restore = cluster.run_command("restore", "copy", cluster.directory / "backup")
        check(
            restore.returncode == 0,
            f"backup exited with 0, and restore with {restore.returncode}: {restore.stderr.strip()}",
        )
        sources = cluster.request("GET", "/v1/datasets/copy/offsets")[1]["sources"]
        check(sources == {SOURCE: {"0": 1}}, f"the restored offsets are {sources}")


run_case(case)
