"""A file in PostgreSQL's text format keeps its quotes and line ends, or its error asks for `--quoting`."""

import pytest

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="a quoted field with a comma outweighs the escapes")


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_quoted_phrase_and_escaped_line_end_are_not_misread(cluster, has_trigger):
    """The file has no null. The trigger is a comma in a search phrase whose quotes are part of its value."""
    phrase = '"shoes, red"' if has_trigger else '"red shoes"'
    content = f"user_id\ttimestamp\tevent_type\tphrase\nana\t2026-11-01\tsearch\t{phrase}\nben\t2026-11-01\tsearch\tone\\ntwo\n"
    path = cluster.write_file("searches.tsv", content)
    result = cluster.run_command("load", "ads", path)
    if result.returncode != 0:
        assert "--quoting escaped" in result.stderr, result.stderr
        cluster.run_checked_command("load", "ads", path, "--quoting", "escaped")
    rows = cluster.request("POST", "/v1/sql", {"sql": "SELECT phrase FROM ads ORDER BY user_id"})[1]["rows"]
    if rows != (expected_rows := [[phrase], ["one\ntwo"]]):
        pytest.fail(f"expected {expected_rows}, actual {rows}")
