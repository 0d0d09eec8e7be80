"""Loading a file again with `--float-labels text` doubles the events whose float id has an exponent.

Steps: with release 0.3.0 (USERSEQ_RELEASED_BIN), load a CSV file with the user ids `1.2345678E7`, as Spark writes a double, and
`07`. It stores the first as `12345678`. Upgrade in place and load the file again. The error asks for `--float-labels`, so pass
`--float-labels text`. The same happens without an upgrade, after a first load with `--float-labels integer`, for an `event_id`,
and for `-0.0`, also in a `string` property. With --control, the id is `12345678.0`.

Got: exit 0, and the event exists twice, under the users `12345678` and `1.2345678E7`, although it has an `event_id`.
Expected: a refusal, as for `12345678.0`. docs/loading.md: "a write looks up every row that has a second reading, and is refused
if the dataset has it in that reading only".

Cause: `visit_label_readings` (crates/formats/src/parse/respell.rs:162) derives the integer reading of a value that stays text
from `strip_zero_fraction`. `respell_key` uses `is_float_spelling` and `parse_float_id`, which also convert exponents, and read
`-0.0` as `0` instead of `-0`.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        user_id = "12345678.0" if IS_CONTROL else "1.2345678E7"
        rows = f"{user_id},1790000000,click,first\n07,1790000000,click,second\n"
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,event_id\n" + rows)
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0, result.stderr
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0 or "--float-labels" in result.stderr, result.stderr
        result = cluster.run_command("load", "ads", path, "--float-labels", "text")
        assert result.returncode == 0 or "duplicate" in result.stderr, result.stderr
        status, reply = cluster.query("ads", {"type": "users"})
        assert status == 200, reply
        check(
            reply["stats"]["event_count"] == 2,
            f"a file of 2 events was loaded again, and the users are {reply['rows']}",
        )


run_case(case)
