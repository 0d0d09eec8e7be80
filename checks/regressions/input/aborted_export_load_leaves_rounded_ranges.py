"""A load that commits nothing leaves its rounded ranges in the dataset, which then drops distinct live events.

Steps: 0.3.0 exports 48 hourly bids as Parquet. After the upgrade, declare an empty dataset with `PUT`. Load the export into it
with a file whose event ids conflict, so that `load` exits with 1 and discards the load. Send two live batches, each with one
bid of the same user and time, with the revenues 0.0000121 and 0.0000122. With --control, the failed load lacks the export.

Got: both batches are acknowledged, and the dataset has one event. It has `has_rounded_identities` for good, although it has
never had a row of an earlier release.
Expected: two events, as in b00414c. "Aborted loads and unfinished attempts never appear", and a failed `load` is discarded.

Cause: `offer_rounded_ranges` (crates/userseq/src/commands/load.rs) proposes `RoundIdentities` before the upload, and now also
for a dataset that the load has not created. The abort neither drops that dataset nor removes its ranges.
Needs: the release in USERSEQ_RELEASED_BIN.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

HEADER = "user_id,timestamp,event_type,revenue\n"


def case() -> None:
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        rows = "".join(f"u{hour},{1790000000 + 3600 * hour},bid,0.5\n" for hour in range(48))
        cluster.run_command("load", "old", cluster.write_file("old.csv", HEADER + rows)).check_returncode()
        output_directory = cluster.directory / "export"
        cluster.run_command("export", "old", output_directory).check_returncode()
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()

        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"revenue": "decimal"}})[0] == 200
        rows = "".join(f"1,bob,1790000000,purchase,{revenue}\n" for revenue in (1, 2))
        paths = [cluster.write_file("conflicts.csv", f"event_id,{HEADER}{rows}")]
        result = cluster.run_command("load", "ads", *paths, *([] if IS_CONTROL else [output_directory]))
        assert result.returncode == 1 and "keep-first" in result.stderr, result.stderr

        for revenue in ("0.0000121", "0.0000122"):
            body = f"{HEADER}ana,1790050000,bid,{revenue}\n"
            status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
            assert status == 200, reply
        event_count = cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[1]["rows"][0]["events"]
        check(event_count == 2, f"expected 2 acknowledged events, got {event_count}")


run_case(case)
