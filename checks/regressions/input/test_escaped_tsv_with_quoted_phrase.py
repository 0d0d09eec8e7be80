"""A file in PostgreSQL's text format keeps its quotes and line ends, or its error asks for `--quoting`."""

import pytest


@pytest.mark.parametrize("has_trigger", [True, False])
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


def write_phrases(cluster, phrases, timestamp="2026-11-01"):
    lines = [f"user{index}\t{timestamp}\tsearch\t{phrase}\n" for index, phrase in enumerate(phrases)]
    return cluster.write_file("searches.tsv", "user_id\ttimestamp\tevent_type\tphrase\n" + "".join(lines))


def load_phrases(cluster, dataset, path, *options):
    cluster.run_checked_command("load", dataset, path, *options)
    reply = cluster.request("POST", "/v1/sql", {"sql": f"SELECT phrase FROM {dataset} ORDER BY user_id"})[1]
    return [phrase for (phrase,) in reply["rows"]]


@pytest.mark.parametrize(("field", "unquoted_value"), [('"a, b"', "a, b"), ('""', None), ('"5"" tv"', '5" tv')])
def test_error_names_each_possible_quoting(cluster, field, unquoted_value):
    path = write_phrases(cluster, [field, r"C:\temp"])
    result = cluster.run_command("load", "ads", path)
    assert result.returncode != 0 and "--quoting escaped if so, and --quoting standard (or none" in result.stderr
    expected_phrases = {
        "escaped": [field, "C:\temp"],
        "standard": [unquoted_value, r"C:\temp"],
        "none": [field, r"C:\temp"],
    }
    for quoting, phrases in expected_phrases.items():
        assert load_phrases(cluster, f"ads_{quoting}", path, "--quoting", quoting) == phrases


@pytest.mark.parametrize(
    ("timestamp", "field"), [('"2026-11-01"', "a"), ("2026-11-01", '"a\tb"'), ("2026-11-01", r"C:\Users")]
)
def test_proof_of_standard_quoting_needs_no_option(cluster, timestamp, field):
    """The proof is a quoted timestamp, a quoted tab, or a backslash that starts no escape."""
    path = write_phrases(cluster, ['"a, b"', r"C:\temp", field], timestamp)
    assert load_phrases(cluster, "ads", path) == ["a, b", r"C:\temp", field.strip('"')]
