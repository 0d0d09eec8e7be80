"""The types of new and `unknown` properties."""

import time

from support.harness import Cluster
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
    assert properties == {"price": "integer"}, f"the dataset has the properties {properties}"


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


def test_s3_load_infers_integer_for_numbers_with_thousands_separators():
    """An S3 load infers `integer` for numbers with thousands separators.

    Steps: two objects with semicolons have the values `1.234` and `1.234.567`. One load creates the dataset.
    """
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        for key, value in {"day/1.csv": "1.234", "day/2.csv": "1.234.567"}.items():
            server.objects[key] = f"user_id;timestamp;event_type;views\nana;2026-11-01;report;{value}\n".encode()
            cluster.write_file(key, server.objects[key])
        result = cluster.run_command("load", "ads", f"{BUCKET_URL}/day/")
        assert result.returncode == 0, result.stderr
        properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
        assert properties == {"views": "integer"}, f"expected an integer, got {properties}"


def test_s3_partition_of_text_null_is_not_null():
    """An S3 partition of the text `NULL` is not null.

    Steps: a location has the directories `coupon=NULL` and `coupon=__HIVE_DEFAULT_PARTITION__`, as Spark writes them
    for the text `NULL` and for null. Each has one event.
    """
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        for index, value in enumerate(["NULL", "__HIVE_DEFAULT_PARTITION__", "SUMMER"]):
            key = f"ads/coupon={value}/part-0.csv"
            server.objects[key] = f"user_id,timestamp,event_type\nuser{index},2026-11-02T10:00:00Z,buy\n".encode()
            cluster.write_file(key, server.objects[key])
        result = cluster.run_command("load", "ads", f"{BUCKET_URL}/ads/")
        assert result.returncode == 0, result.stderr
        rows = cluster.query("ads", {"type": "count", "breakdown": ["coupon"]})[1]["rows"]
        counts, expected = {row["group"][0]: row["events"] for row in rows}, {"NULL": 1, None: 1, "SUMMER": 1}
        assert counts == expected, f"the events by coupon are {counts}, expected {expected}"
