"""A Parquet file whose float32 column is a `string` property doubles its events when it is loaded again after 0.2.0.

Steps: with release 0.2.0 (USERSEQ_0_2_0_BIN), declare a `string` property and load two rows without an `event_id`, whose float32
values are 0.00005 and 0.00002. Upgrade in place and load the file again. Repeat that with 1e13 and -2e7, which have lost digits.
With --control, the values are 0.5 and 0.001.

Got: exit 0 and four events: `0.00005` and `5e-5`, `0.00002` and `2e-5`.
Expected: two events, or a refusal. docs/loading.md: "Other files of release 0.2.0 can be loaded again".

Cause: `format_narrow_floats` (crates/formats/src/arrow/column.rs:227) spells values from 1e-6 to 1e-4 otherwise
than the Arrow cast of 0.2.0 did. `list_float_ties` records an earlier spelling only for ties, so the reload check skips the rows.
"""

import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def check_reload(numbers, expected_error):
    with Cluster(1, binary_path=get_binary_path("USERSEQ_0_2_0_BIN")) as cluster:
        values = pyarrow.array([0.5, 0.001] if IS_CONTROL else numbers, pyarrow.float32())
        columns = {"user_id": ["ana", "ben"], "timestamp": [1790000000] * 2, "event_type": ["click"] * 2, "bid": values}
        path = cluster.directory / "events.parquet"
        pyarrow.parquet.write_table(pyarrow.table(columns), path)
        for arguments in (("dataset", "put", "ads", "bid=string"), ("load", "ads", path)):
            result = cluster.run_command(*arguments)
            assert result.returncode == 0, result.stderr
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0 or expected_error in result.stderr, result.stderr
        status, reply = cluster.query("ads", {"type": "count", "breakdown": ["bid"]})
        assert status == 200, reply
        event_count = sum(row["events"] for row in reply["rows"])
        check(event_count == 2, f"a file of 2 events was loaded again, and the dataset has {reply['rows']}")


def case():
    check_reload([0.00005, 0.00002], "duplicate")
    check_reload([1e13, -2e7], "lost digits")


run_case(case)
