"""Ids, codes and labels that look like numbers."""

import json

import pyarrow as pa
import pytest
from userseq import Client, RequestError

from support.harness import Cluster
from support.property_values import count_by_property, format_events, has_diagnostic

USER_IDS = ["07", "7", "7.0"]


def test_float32_that_has_lost_digits_is_refused_as_label_or_integer():
    """A float32 that has lost digits is refused as a label or integer.

    Steps: `campaign` is a `string` and `creative` an `integer`. Load a frame in which both are float32, as after pandas
    has added a null and `astype("float32")` has saved memory. Two users have the values 123456789 and 123456790.
    """
    values = [123456789, 123456790]
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        column = pa.array(map(float, values), pa.float32())
        keys = {"user_id": ["ana", "ben"], "timestamp": ["2026-11-01"] * 2, "event_type": ["click"] * 2}
        problems = []
        for name, property_type in [("campaign", "string"), ("creative", "integer")]:
            client.put_dataset(name, {name: property_type})
            try:
                client.load(name, pa.table({**keys, name: column}))
            except RequestError as error:
                assert "lost digits" in error.message, error
                continue
            stored_values = sorted(map(str, client.read_events(name)[name].to_pylist()))
            if stored_values != list(map(str, values)):
                problems.append(f"{values} became {stored_values} in the {property_type} property")
        assert not problems, "; ".join(problems)


def test_header_case_does_not_split_labels_of_one_load(cluster):
    """Header case does not split the labels of one load.

    Steps: two CSV files have the campaign `7.0` and the release `13/03/2026`. The first also has `101.0` and `soon`,
    and capitalises the two column names. Both properties are strings.
    """
    header = "user_id,timestamp,event_type,Campaign,Release\n"
    definition = {"properties": {"campaign": "string", "release": "string"}}
    assert cluster.request("PUT", "/v1/datasets/ads", definition)[0] in (200, 201)
    first_rows = "ana,2026-11-01,click,7.0,13/03/2026\nben,2026-11-01,click,101.0,soon\n"
    cluster.write_file("day/1.csv", header + first_rows)
    cluster.write_file("day/2.csv", header.lower() + "cho,2026-11-01,click,7.0,13/03/2026\n")
    result = cluster.run_command("load", "ads", cluster.directory / "day")
    assert result.returncode == 0, result.stderr
    rows = cluster.query("ads", {"type": "count", "breakdown": ["campaign", "release"]})[1]["rows"]
    counts = {tuple(row["group"]): row["events"] for row in rows}
    expected = {("7", "13/03/2026"): 2, ("101", "soon"): 1}
    assert counts == expected, f"the groups are {counts}, expected {expected}"


CONTENT = """user_id,timestamp,event_type,browser_version
ana,2026-11-01T10:00:00Z,view,17.2
ben,2026-11-01T10:00:01Z,view,120.0
"""


def test_stream_reads_labels_like_file():
    """A stream reads labels like a file.

    Steps: a CSV without `event_id` has the `string` property `browser_version` with 17.2 and 120.0. It is piped to
    `userseq ingest`, and later loaded as a file.
    """
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"browser_version": "string"}})[0] == 200
        path = cluster.write_file("events.csv", CONTENT)
        outcome = cluster.run_command("ingest", "ads", "-", input=CONTENT)
        assert outcome.returncode == 0 or "--float-labels" in outcome.stderr, outcome.stderr
        outcome = cluster.run_command("load", "ads", path)
        assert outcome.returncode == 0, f"the load of the same rows failed: {outcome.stderr.strip()}"
        rows = cluster.query("ads", {"type": "count", "breakdown": ["browser_version"]})[1]["rows"]
        event_counts = {row["group"][0]: row["events"] for row in rows}
        assert event_counts == {"17.2": 1, "120.0": 1}, f"2 rows gave the events {event_counts}"


def test_later_load_does_not_drop_leading_zero():
    """A later load does not drop a leading zero."""
    failures = []
    with Cluster() as cluster:
        first_path = cluster.write_file("first.csv", format_events("zip", ["94103"]))
        cluster.run_checked_command("load", "bulk", first_path)
        later_path = cluster.write_file("later.csv", format_events("zip", ["02134", "2134", "+4915100"], "v"))
        if not has_diagnostic(cluster.run_command("load", "bulk", later_path)):
            counts = count_by_property(cluster, "bulk", "zip")
            if not {"02134", "2134", "+4915100"} <= set(counts):
                failures.append(f"later load: expected 02134, 2134 and +4915100, got {counts}")

        first_path = cluster.write_file("first.csv", format_events("zip", [""]))
        cluster.run_checked_command("load", "stream", first_path)
        if not has_diagnostic(
            cluster.run_command("ingest", "stream", input=format_events("zip", ["94103", "02134"], "v"))
        ):
            counts = count_by_property(cluster, "stream", "zip")
            if "02134" not in counts:
                failures.append(f"standard input: expected 02134, got {counts}")
    assert not failures, "; ".join(failures)


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="A postcode that is also a time of day, such as `0800`, becomes a number in an `integer` property",
)
def test_postcode_that_resembles_time_does_not_become_number(cluster):
    """A postcode that resembles a time does not become a number.

    Steps: load the `code` 2000, and then `0800`.
    """
    first_path = cluster.write_file("first.csv", "user_id,timestamp,event_type,code\nben,2026-11-02,click,2000\n")
    cluster.run_command("load", "ads", first_path).check_returncode()
    content = f"user_id,timestamp,event_type,code\nana,2026-11-02,click,{'0800'}\n"
    result = cluster.run_command("load", "ads", cluster.write_file("events.csv", content))
    if result.returncode == 0:
        pytest.fail("the load succeeded")


def test_quoted_text_ids_are_not_merged_as_floats(cluster):
    """Quoted text ids are not merged as floats.

    Steps: load a file as pandas writes it with `QUOTE_ALL`, whose three rows differ only in the user ids `7`, `7.0` and
    `07`. Load it without options, and into another dataset with `--float-labels text`.
    """
    rows = [("user_id", "timestamp", "event_type", "event_id")]
    rows += [(user_id, "2026-03-01T10:00:00Z", "click", "first") for user_id in USER_IDS]
    quote = '"'
    content = "".join(",".join(quote + field + quote for field in row) + "\n" for row in rows)
    path, failures = cluster.write_file("events.csv", content), []
    for dataset_name, options in (("default", []), ("text", ["--float-labels", "text"])):
        result = cluster.run_command("load", dataset_name, path, *options)
        if result.returncode != 0:
            assert not options and "--float-labels" in result.stderr, result.stderr
            continue
        status, reply = cluster.query(dataset_name, {"type": "users"})
        assert status == 200, reply
        user_ids = sorted(row["user_id"] for row in reply["rows"])
        if user_ids != USER_IDS:
            failures.append(f"options {options}: users {user_ids}, {result.stdout.strip()}")
    assert not failures, f"expected the users {USER_IDS}: {failures}"


def test_scientific_notation_is_accepted_in_free_text(cluster):
    """Scientific notation is accepted in free text.

    Steps: declare `term` a `string`, and load a CSV file with the terms `shoes`, `6.022e23` and `hat`.
    """
    terms = ["shoes", "6.022e23", "hat"]
    content = "user_id,timestamp,event_type,term\n" + "".join(f"ana,2026-11-01,search,{term}\n" for term in terms)
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"term": "string"}})[0] == 200
    result = cluster.run_command("load", "ads", cluster.write_file("night.csv", content))
    assert result.returncode == 0, result.stderr.strip()


def test_short_code_does_not_become_number(cluster):
    """A short code does not become a number.

    Steps: declare `code` an integer, and load `007`.
    """
    cluster.run_command("dataset", "put", "ads", "code=integer").check_returncode()
    content = f"user_id,timestamp,event_type,code\nana,2026-11-02,click,{'007'}\n"
    result = cluster.run_command("load", "ads", cluster.write_file("events.csv", content))
    assert result.returncode != 0, "the load succeeded"


def test_spreadsheet_exponent_is_refused_as_integer(cluster):
    """A spreadsheet exponent is refused as an integer.

    Steps: load a clean file whose `ad_group` has 12 digits, so it is an `integer`. Load a file that a spreadsheet has
    saved, in which the ad groups 123456789012 and 123456789013 both read `1.23457E+11`. Put a lookup table with such a
    key.
    """
    header = "user_id,timestamp,event_type,ad_group\n"
    path = cluster.write_file("clean.csv", f"{header}ana,2026-11-01,click,123456789012\n")
    cluster.run_command("load", "ads", path).check_returncode()
    rows = "ben,2026-11-02,click,1.23457E+11\ncho,2026-11-02,click,1.23457E+11\n"
    load = cluster.run_command("load", "ads", cluster.write_file("sheet.csv", header + rows))
    path = cluster.write_file("groups.csv", "ad_group,name\n1.23457E+11,shoes\n")
    put = cluster.run_command("table", "put", "ads", "groups", path, "--key", "ad_group")
    rows = cluster.query("ads", {"type": "count", "breakdown": ["ad_group"]})[1]["rows"]
    assert load.returncode != 0 and put.returncode != 0, (
        f"load exited with {load.returncode} and table put with {put.returncode}; the groups are {rows}"
    )


def test_stream_does_not_merge_text_ids_as_floats(cluster):
    """A stream does not merge text ids as floats.

    Steps: pipe a CSV file with the user ids `07`, `7` and `7.0` to `ingest --float-labels text`.
    """
    content = "user_id,timestamp,event_type\n" + "".join(f"{user_id},1790000000,click\n" for user_id in USER_IDS)
    result = cluster.run_command("dataset", "put", "ads")
    assert result.returncode == 0, result.stderr
    path = "-"
    result = cluster.run_command("ingest", "ads", path, "--float-labels", "text", input=content)
    if result.returncode != 0:
        assert "7.0" in result.stderr, result.stderr
        return
    status, reply = cluster.query("ads", {"type": "users", "min_snapshot": json.loads(result.stdout)["sequence"]})
    assert status == 200, reply
    user_ids = sorted(row["user_id"] for row in reply["rows"])
    assert user_ids == USER_IDS, f"expected the users {USER_IDS}, got {user_ids}"


def test_text_ids_are_not_merged_as_floats():
    """Text ids are not merged as floats.

    Steps: load the users `7`, `7.0`, `07` and `abc`; and one user's events with the ids `1`, `1.0`, `1.1` and `1.10`.
    """
    quote = ""
    files = {
        "users": [f"{user_id},2026-11-01T10:00:00Z,click,1" for user_id in ("7", f"{quote}7.0{quote}", "07", "abc")],
        "events": [
            f"ana,2026-11-01T10:00:00Z,click,{event_id}" for event_id in ("1", f"{quote}1.0{quote}", "1.1", "1.10")
        ],
    }
    counts = {}
    with Cluster() as cluster:
        for name, lines in files.items():
            path = cluster.write_file(f"{name}.csv", "\n".join(["user_id,timestamp,event_type,event_id", *lines, ""]))
            process = cluster.run_command("load", name, path)
            if process.returncode == 0:
                counts[name] = cluster.query(name, {"type": "count"})[1]["rows"][0][name]
            else:
                assert "--" in process.stderr, f"the refusal names no option: {process.stderr}"
    assert all(count == 4 for count in counts.values()), f"expected 4 of each, got {counts}"
