"""The types of new and `unknown` properties."""

import json
import subprocess
import time

import pytest

from support.harness import Cluster, get_binary_path, wait_until
from support.property_values import count_by_property, format_events, has_diagnostic
from support.s3_server import BUCKET_URL, S3Server


def test_s3_load_infers_numbers_beside_quoted_null_words():
    """An S3 load infers numbers beside quoted null words.

    Steps: a writer quotes every field and writes `"NULL"` for a missing value. The object of clicks has no revenue, and
    that of purchases has 19.99 and 5. One load creates the dataset. A second dataset is loaded from an object with the
    revenues `19.99` and `12 EUR`.
    """
    revenues = {
        "nulls/clicks.csv": ["NULL"],
        "nulls/purchases.csv": ["19.99", "5"],
        "stray/all.csv": ["19.99", "12 EUR"],
    }
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        for key, values in revenues.items():
            rows = "".join(f'"ana","2026-11-02T10:00:00Z","event","{value}"\n' for value in values)
            server.objects[key] = f'"user_id","timestamp","event_type","revenue"\n{rows}'.encode()
            cluster.write_file(key, server.objects[key])
        root, problems = BUCKET_URL, []
        results = {name: cluster.run_command("load", name, f"{root}/{name}/") for name in ("nulls", "stray")}
        assert all(result.returncode == 0 for result in results.values()), results
        status, reply = cluster.query("nulls", {"type": "count", "sum": "revenue"})
        if status != 200 or reply["rows"][0]["sum"] != 24.99:
            problems.append(f"the sum of revenue got {status} {reply}, expected 24.99")
        if "12 EUR" not in results["stray"].stderr:
            problems.append(f"the load of a stray value printed {results['stray'].stderr!r}, expected a warning")
        assert not problems, "; ".join(problems)


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="A part that is read while another part's attempt is open keeps that attempt's type, although the attempt"
    " never finishes",
)
def test_unfinished_attempt_does_not_type_another_part(cluster):
    """An unfinished attempt does not type another part.

    Steps: declare `price` as `unknown`. Part 0 stages the price "free", and stops. Part 1 stages 5, and finishes.
    Commit.
    """
    path = "/v1/datasets/ads"
    assert cluster.request("PUT", path, {"properties": {"price": "unknown"}})[0] == 200
    load_path = f"{path}/loads/{cluster.request('POST', f'{path}/loads', {})[1]['load_id']}"
    for part, price in [(0, "free"), (1, 5)]:
        body = f"user_id,timestamp,event_type,price\nann,1790000000,buy,{price}\n"
        slice_path = f"{load_path}/parts/{part}/attempts/1/slices/0"
        assert cluster.request("PUT", slice_path, body, {"Content-Type": "text/csv"})[0] == 200
    totals = {"attempt": 1, "slice_count": 1, "event_count": 1}
    assert cluster.request("PUT", f"{load_path}/parts/1", totals)[0] == 200
    assert cluster.request("POST", f"{load_path}/commit", {})[0] == 200
    properties = cluster.request("GET", path)[1]["properties"]
    if properties != {"price": "integer"}:
        pytest.fail(f"the dataset has the properties {properties}")


def test_unfinished_attempt_sets_no_property_type(cluster):
    """An unfinished attempt sets no property type.

    Steps: declare `price` as `unknown`. Attempt 1 of part 0 stages a slice of a wrong file, whose `price` is "free",
    and stops. Attempt 2 stages the prices 5 and 7, and finishes the part. Commit, and sum `price`.
    """

    def send_request(method, path, body=None, headers=None):
        status, reply = cluster.request(method, f"/v1/datasets/ads{path}", body, headers)
        assert status == 200, reply
        return reply

    send_request("PUT", "", {"properties": {"price": "unknown"}})
    load_path = f"/loads/{send_request('POST', '/loads')['load_id']}"
    for attempt, prices in [(1, ["free"]), (2, [5, 7])]:
        body = "user_id,timestamp,event_type,price\n" + "".join(f"ann,1790000000,buy,{it}\n" for it in prices)
        send_request("PUT", f"{load_path}/parts/0/attempts/{attempt}/slices/0", body, {"Content-Type": "text/csv"})
    send_request("PUT", f"{load_path}/parts/0", {"attempt": 2, "slice_count": 1, "event_count": 2})
    sequence = send_request("POST", f"{load_path}/commit")["sequence"]
    status, reply = cluster.query("ads", {"type": "count", "sum": "price", "min_snapshot": sequence})
    assert status == 200 and reply["rows"][0]["sum"] == 12, f"{send_request('GET', '')['properties']}: {reply}"


def test_empty_parent_column_is_accepted_beside_its_nested_column():
    """An empty parent column is accepted beside its nested column."""
    empty_column = "geo"
    event = {"timestamp": "2026-03-01T10:00:00Z", "event_type": "click"}
    failures = []
    with Cluster() as cluster:
        csv_path = cluster.write_file("events.csv", format_events(f"{empty_column},geo.city", [",", ",Lyon"]))
        first_path = cluster.write_file(
            "first.ndjson", json.dumps({"user_id": "ana", **event, empty_column: None}) + "\n"
        )
        later_path = cluster.write_file(
            "later.ndjson", json.dumps({"user_id": "ben", **event, "geo": {"city": "Lyon"}}) + "\n"
        )
        cluster.run_checked_command("load", "source", first_path)
        cluster.run_checked_command("load", "source", later_path, "--add-columns")
        cluster.run_checked_command("export", "source", cluster.directory / "export")
        for dataset_name, path in (("csv", csv_path.name), ("export", "export")):
            result = cluster.run_command("load", dataset_name, path, cwd=cluster.directory)
            if result.returncode != 0:
                failures.append(f"{dataset_name}: {result.stderr.strip()}")
            elif (counts := count_by_property(cluster, dataset_name, "geo.city")) != {None: 1, "Lyon": 1}:
                failures.append(f"{dataset_name}: expected one null and one Lyon, got {counts}")
    assert not failures, "; ".join(failures)


def test_inference_covers_both_spellings_of_column(cluster):
    """Inference covers both spellings of a column.

    Steps: a dataset has the `unknown` property `store`, as release 0.3.0 names an empty `Store #`. One load has a file
    with `Store #` (`03`, `3`) and one with `Store` (`12`). Both columns fill `store`.
    """
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"store": "unknown"}})[0] == 200
    paths = []
    for index, (column, values) in enumerate([("Store #", ["03", "3"]), ("Store", ["12"])]):
        rows = "".join(f"user{value},2026-11-01,buy,{value}\n" for value in values)
        paths.append(cluster.write_file(f"{index}.csv", f"User ID,timestamp,event_type,{column}\n{rows}"))
    result = cluster.run_command("load", "ads", *paths)
    if result.returncode != 0 and "--rename" in result.stderr:
        return
    assert result.returncode == 0, result.stderr
    rows = cluster.query("ads", {"type": "count", "breakdown": ["store"]})[1]["rows"]
    stores = {row["group"][0] for row in rows}
    assert stores == {"03", "3", "12"}, f"the stores are {stores}, expected '03', '3' and '12'"


def test_refused_part_leaves_no_types():
    """A refused part leaves no types.

    Steps: declare `price` as `unknown`. Part 0 has day-first dates. Part 1 gets a wrong file, with month-first dates
    and the price `free`, and is refused. Add the right file, with the price 5, as part 1, and commit.
    """
    header = "user_id,timestamp,event_type,price\n"
    with Cluster(1) as cluster:

        def add_part(part, name, rows):
            path = cluster.write_file(name, header + rows)
            return cluster.run_command("load-add", "ads", "--load", "night", "--part", part, path).returncode

        cluster.request("PUT", "/v1/datasets/ads", {"properties": {"price": "unknown"}})
        cluster.run_command("load-begin", "ads", "--idempotency-key", "night", check=True)
        assert add_part(0, "first.csv", "a,01/02/2026 10:00:00Z,click,\na,13/02/2026 10:00:00Z,click,\n") == 0
        assert add_part(1, "wrong.csv", "b,02/13/2026 10:00:00Z,buy,free\n") == 1
        assert add_part(1, "second.csv", "b,13/02/2026 10:00:00Z,buy,5\n") == 0
        cluster.run_command("load-commit", "ads", "--load", "night", "--parts", 2, check=True)
        properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
        assert properties == {"price": "integer"}, f"the dataset has the properties {properties}"


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="A row of a file that `load --rejected-rows` skips decides the types and readings of the valid rows",
)
def test_rejected_row_of_file_decides_no_type(cluster):
    """A rejected row of a file decides no type.

    Steps: load a CSV file with a repeated header line, as from `cat *.csv`, into a new dataset.
    """
    header = "user_id,timestamp,event_type,revenue,signup_date\n"
    invalid_row = header
    text = f"{header}ana,2026-11-01,buy,19.99,13/03/2026\n{invalid_row}cho,2026-11-01,buy,19.99,13/03/2026\n"
    path, rejected_path = cluster.write_file("events.csv", text), cluster.directory / "rejected.ndjson"
    result = cluster.run_command("load", "shop", path, "--rejected-rows", rejected_path)
    assert result.returncode == 0 and len(rejected_path.read_text().splitlines()) == 1, result.stderr
    status, reply = cluster.query("shop", {"type": "count", "breakdown": ["revenue", "signup_date"]})
    assert status == 200, reply
    groups = [row["group"] for row in reply["rows"]]
    if groups != [[19.99, "2026-03-13"]]:
        pytest.fail(f"the stored values are {groups}")


HEADER = "user_id,timestamp,event_type,value\n"


def ingest_values(cluster, dataset, invalid_row, value):
    assert cluster.request("PUT", f"/v1/datasets/{dataset}", {"properties": {"value": "unknown"}})[0] == 200
    rejected_path = cluster.directory / f"{dataset}.ndjson"
    argv = [get_binary_path(), "ingest", dataset, "--url", cluster.urls[0], "--rejected-rows", rejected_path]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        process.stdin.write(HEADER + "ana,2026-11-01,click,\n" + invalid_row)
        process.stdin.flush()
        time.sleep(2)
        output, _ = process.communicate(f"cho,2026-11-01,buy,{value}\n")
    query = {"type": "count", "breakdown": ["value"], "min_snapshot": json.loads(output)["sequence"]}
    return [row["group"][0] for row in cluster.query(dataset, query)[1]["rows"] if row["group"] != [None]]


def test_rejected_row_of_stream_decides_no_type(cluster):
    """A rejected row of a stream decides no type.

    Steps: pipe one invalid row, and once it has been read, a valid one. The invalid row is a repeated header line, as
    from `cat *.csv`, before the value `19.99`; or has a bad timestamp and the value `5`, before the value `spring`.
    """
    values = [
        ingest_values(cluster, "revenues", HEADER, "19.99"),
        ingest_values(cluster, "campaigns", "ben,bad,click,5\n", "spring"),
    ]
    assert values == [[19.99], ["spring"]], f"the stored values are {values}"


def test_s3_load_types_property_from_all_objects():
    """An S3 load types a property from all objects.

    Steps: the properties `country` and `postcode` have the type `unknown`, since they were empty in the first load.
    1. Two objects have the countries NA (Namibia) and DE.
    2. Two objects have the postcodes 10115 and SW1A. The second object arrives half a second later, as a larger one
       would.
    """
    with S3Server() as server, Cluster(node_options=["--allow-location", BUCKET_URL]) as cluster:
        server.intercept_request = lambda handler: time.sleep(0.5 if handler.key.endswith("1.csv") else 0)
        problems = []
        for name, values in [("country", ["NA", "DE"]), ("postcode", ["10115", "SW1A"])]:
            header = f"user_id,timestamp,event_type,{name}\n"
            first_file = cluster.write_file("first.csv", f"{header}ana,2026-11-01T10:00:00Z,view,\n")
            assert cluster.run_command("load", name, first_file).returncode == 0
            for index, value in enumerate(values):
                key, content = (
                    f"{name}/{index}.csv",
                    f"{header}user{index},2026-11-02T10:00:00Z,click,{value}\n".encode(),
                )
                server.objects[key] = content
                cluster.write_file(key, content)
            outcome = cluster.run_command("load", name, f"{BUCKET_URL}/{name}/")
            rows = cluster.query(name, {"type": "count", "from": "2026-11-02", "breakdown": [name]})[1]["rows"]
            if (stored_values := {row["group"][0] for row in rows}) != set(values):
                properties = cluster.request("GET", f"/v1/datasets/{name}")[1]["properties"]
                problems.append(
                    f"exit {outcome.returncode} {outcome.stderr.strip()!r}: stored {stored_values} as {properties}, expected {values}"
                )
        assert not problems, "; ".join(problems)


def test_type_of_property_does_not_depend_on_stream_chunks(cluster):
    """The type of a property does not depend on stream chunks.

    Steps: pipe the `version` `beta`, and after its commit `1.10`.
    """
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"version": "unknown"}})[0] == 200
    argv = [get_binary_path(), "ingest", "ads", "--url", cluster.urls[0]]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        process.stdin.write("user_id,timestamp,event_type,version\nana,1790000000,click,beta\n")
        process.stdin.flush()
        wait_until(
            lambda: cluster.request("GET", "/v1/datasets/ads")[1]["properties"]["version"] == "string",
            30,
            "the commit of the first row",
        )
        output, _ = process.communicate("ben,1790000000,click,1.10\n")
    query = {"type": "count", "breakdown": ["version"], "min_snapshot": json.loads(output)["sequence"]}
    versions = sorted(row["group"][0] for row in cluster.query("ads", query)[1]["rows"])
    assert versions == ["1.10", "beta"], f"the versions are {versions}"


def test_unknown_property_does_not_silently_drop_na():
    """An `unknown` property does not silently drop `NA`."""
    region = "NA"
    failures = []
    with Cluster() as cluster:
        for dataset_name in ("stream", "bulk"):
            cluster.run_checked_command(
                "load", dataset_name, cluster.write_file("first.csv", format_events("region", [""]))
            )
        results = {
            "stream": cluster.run_command(
                "ingest", "stream", input=format_events("region", [region, "EU", region], "v")
            ),
            "bulk": cluster.run_command(
                "load", "bulk", cluster.write_file("second.csv", format_events("region", [region] * 2, "v"))
            ),
        }
        cluster.run_checked_command(
            "load", "bulk", cluster.write_file("third.csv", format_events("region", ["EU"], "w"))
        )
        for dataset_name, result in results.items():
            counts = count_by_property(cluster, dataset_name, "region")
            if not has_diagnostic(result) and counts.get(region) != 2:
                failures.append(f"{dataset_name}: expected 2 events with region {region}, got {counts}")
    assert not failures, "; ".join(failures)


def test_untyped_column_of_only_na_is_kept_or_refused(cluster):
    """An untyped column of only `NA` is kept or refused.

    Steps: load an event whose `region` is `NA`.
    """
    rows = "ana,2026-11-02,click,NA\n"
    path = cluster.write_file("events.csv", f"user_id,timestamp,event_type,region\n{rows}")
    if cluster.run_command("load", "ads", path).returncode == 0:
        groups = [row["group"] for row in cluster.query("ads", {"type": "count", "breakdown": ["region"]})[1]["rows"]]
        assert ["NA"] in groups, f"the groups are {groups}"
