"""Rows that release 0.2.0 misread are doubled by a reload if the file has new rows at the sampled indexes.

Steps: release 0.2.0 (USERSEQ_0_2_0_BIN) loads 2,900 rows whose user ids are spelled like `101.0`. After the upgrade, `load` gets a
cumulative file, newest first: 1,100 new rows, and then the same 2,900.
Got: exit status 0 and no warning. The dataset has 6,900 events, and each old user exists as `101.0` and as `101`. The
journal expects the sample to miss only "a few old rows amid many new ones"; here it misses 72% of the file.
Expected: the load is refused, as in the control, or the dataset has 4,000 events.
Cause: `RespellingSampler` (crates/formats/src/respellings.rs) samples only rows 1, 4, 16, 64, 256, 1,024, 4,096 and so on of a
batch, so up to the last three quarters of a batch have no sample.
Control: the file has the old rows first.
"""

import json

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

HEADER, OLD_ROW_COUNT, NEW_ROW_COUNT = "user_id,timestamp,event_type\n", 2900, 1100


def format_rows(day, row_count):
    return "".join(f"{100 + index}.0,{day}T10:00:00Z,click\n" for index in range(row_count))


def case():
    old_rows, new_rows = format_rows("2026-11-01", OLD_ROW_COUNT), format_rows("2026-11-02", NEW_ROW_COUNT)
    with Cluster(1, binary_path=get_binary_path("USERSEQ_0_2_0_BIN")) as cluster:
        result = cluster.run_command("load", "ads", cluster.write_file("old.csv", HEADER + old_rows))
        assert result.returncode == 0, result.stderr
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        content = HEADER + (old_rows + new_rows if IS_CONTROL else new_rows + old_rows)
        result = cluster.run_command("load", "ads", cluster.write_file("cumulative.csv", content))
        if result.returncode != 0:
            assert "0.2.0" in result.stderr, result.stderr
            return
        answer = cluster.query("ads", {"type": "count", "min_snapshot": json.loads(result.stdout)["sequence"]})[1]
        event_count, expected_count = answer["rows"][0]["events"], OLD_ROW_COUNT + NEW_ROW_COUNT
        check(
            event_count == expected_count,
            f"load exited with 0, and the dataset has {event_count} events, expected {expected_count}",
        )


run_case(case)
