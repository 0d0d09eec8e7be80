"""An export loads again although its events have several strings of the maximum size."""

from urllib.request import urlopen

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="a CSV or NDJSON row has at most 1 MiB")
MAX_STRING_BYTES = 64 << 10


@pytest.mark.parametrize(
    "format_name", [pytest.param("csv", marks=OPEN_BUG), pytest.param("ndjson", marks=OPEN_BUG), "parquet"]
)
def test_export_with_row_over_one_mebibyte_loads_again(cluster, format_name):
    columns = {"user_id": ["ana"], "timestamp": ["2026-11-01"], "event_type": ["click"], "event_id": [1]}
    texts = {f"text{index}": ["x" * MAX_STRING_BYTES] for index in range(17)}
    pq.write_table(pa.table({**columns, **texts}), cluster.directory / "events.parquet")
    cluster.run_checked_command("load", format_name, cluster.directory / "events.parquet")
    with urlopen(f"{cluster.urls[0]}/v1/datasets/{format_name}/export?format={format_name}") as response:
        path = cluster.write_file(f"export.{format_name}", response.read())
    result = cluster.run_command("load", f"{format_name}_copy", path)
    if result.returncode != 0:
        assert "limit of 1048576 bytes" in result.stderr
        pytest.fail("the export is refused")
