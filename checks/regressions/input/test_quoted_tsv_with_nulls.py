"""`\\N` does not make a tab-separated file with quotes one of the dialect `escaped`."""

import csv
import io

import pytest

from support.kafka_broker import count_events

COLUMNS = ["user_id", "timestamp", "event_type", "event_id", "color"]
NOTES = ["two\nlines", "ends in a line\n", "\nstarts with one", 'a "b"\n\n"c"', "a\tb", "a\\\\b\r\nc"]


def write_events(cluster, notes, column_index=5, trailer="", quotechar='"'):
    rows = [["ana", "2026-11-01", "click", str(index), "\\N"] for index in range(len(notes))]
    content = io.StringIO()
    quoting = csv.QUOTE_MINIMAL if quotechar else csv.QUOTE_NONE
    writer = csv.writer(content, delimiter="\t", lineterminator="\n", quoting=quoting, quotechar=quotechar)
    for row, note in zip([COLUMNS, *rows], ["note", *notes], strict=True):
        writer.writerow([*row[:column_index], note, *row[column_index:]])
    return cluster.write_file("events.tsv", (content.getvalue() + trailer).encode())


def load_events(cluster, path, *options, dataset="ads"):
    rejected_path = cluster.directory / f"{dataset}.ndjson"
    rejected_path.unlink(missing_ok=True)
    return cluster.run_command("load", dataset, path, "--rejected-rows", rejected_path, *options)


def list_notes(cluster):
    count_events(cluster)
    return sorted(row["group"][0] for row in cluster.query("ads", {"type": "count", "breakdown": ["note"]})[1]["rows"])


@pytest.mark.parametrize("column_index", [0, 2, 5])
def test_value_of_several_lines_proves_quoting(cluster, column_index):
    for index, note in enumerate(NOTES):
        result = load_events(cluster, write_events(cluster, ["plain", note], column_index), dataset=f"ads{index}")
        assert result.returncode == 0, result.stderr
        rows = cluster.request("POST", "/v1/sql", {"sql": f"SELECT note, color FROM ads{index} ORDER BY event_id"})[1]
        assert rows["rows"] == [["plain", None], [note, None]]


@pytest.mark.parametrize(
    ("notes", "trailer"),
    [
        (['5" tv'], ""),
        ([r'{"path": "a\\b"}'], ""),
        (['5" tv'], 'ben\t2026-11-01\t"click"\n'),
        (['5" tv'], 'ben\t2026-11-01\ttv 27"\n'),
        (["two\nlines"], 'ben\t2026-11-01\ttv 27" wide\n'),
    ],
)
def test_ambiguous_file_needs_option(cluster, notes, trailer):
    """ClickHouse writes the same bytes for values that have those quotes."""
    path = write_events(cluster, notes, trailer=trailer)
    result = load_events(cluster, path)
    assert result.returncode != 0 and "--quoting escaped if so, and --quoting standard" in result.stderr, result.stderr
    result = load_events(cluster, path, "--quoting", "standard")
    assert result.returncode == 0, result.stderr
    assert list_notes(cluster) == notes


@pytest.mark.parametrize(
    ("cells", "trailer"),
    [
        (['"Hello"', '5" tv'], ""),
        (['"Hello"', "O\\'Neill"], ""),
        (['"Hello', 'world"'], ""),
        (['"Hello', "O\\'Neill"], 'ben\t2026-11-01\t"click"\n'),
    ],
)
def test_escaped_file_keeps_its_quotes(cluster, cells, trailer):
    result = load_events(cluster, write_events(cluster, cells, trailer=trailer, quotechar=None))
    assert result.returncode == 0, result.stderr
    assert list_notes(cluster) == sorted(cell.replace("\\", "") for cell in cells)
