"""A renamed property keeps its values, and each of its names keeps its meaning."""

import csv
import io
import json
from concurrent.futures import ThreadPoolExecutor

import pyarrow.parquet as pq
import pytest

from support.harness import Cluster, wait_until
from support.kafka_broker import KafkaBroker, build_consume_command, count_events
from support.secured_cluster import SecuredCluster

PATH = "/v1/datasets/ads"
CSV_HEADERS = {"Content-Type": "text/csv"}
KEYS = "user_id,timestamp,event_type"
# The clicks of ana are a tie, which `campaign` orders one way and `cost` the other.
EVENTS = f"""{KEYS},campaign,cost
ana,2026-11-01,click,spring,2
ana,2026-11-01,click,summer,1
ana,2026-11-02,purchase,,
ben,2026-11-01,click,summer,4
"""
COSTS = {"spring": 2, "summer": 5}
ATTRIBUTION = {"type": "attribution", "conversion": {"event": "purchase"}, "touches": [{"event": "click"}]}


def run_json(cluster, *arguments):
    return json.loads(cluster.run_checked_command(*arguments, "--format=json").stdout)


def run_failing(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 1, result
    return result.stderr


def run_sql(cluster, statement):
    """Return the column names, followed by the rows."""
    status, answer = cluster.request("POST", "/v1/sql", {"sql": statement})
    assert status == 200, answer
    return [[column["name"] for column in answer["columns"]], *answer["rows"]]


def rename_property(cluster, name, new_name, *options):
    return run_json(cluster, "dataset", "rename-property", "ads", name, new_name, *options)


def load_and_rename(cluster, *options):
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS), *options)
    return rename_property(cluster, "campaign", "promotion")


def sum_costs(cluster, name, dataset="ads", index=0):
    snapshot = cluster.request("GET", f"/v1/datasets/{dataset}/tables")[1]["snapshot"]
    query = {"type": "count", "events": {"event": "click"}, "sum": "cost", "breakdown": [name]}
    status, answer = cluster.query(dataset, query | {"min_snapshot": snapshot}, index=index)
    assert status == 200, answer
    return {row["group"][0]: row["sum"] for row in answer["rows"]}


def find_credited_groups(cluster, name, dataset="ads"):
    rows = cluster.query(dataset, ATTRIBUTION | {"breakdown": [name]})[1]["rows"]
    return [row["group"] for row in rows]


def test_results_have_the_new_name_and_queries_take_every_name(cluster):
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS))
    query = {"type": "count", "events": {"where": [{"property": "campaign", "op": "eq", "value": "summer"}]}}
    cluster.run_checked_command("report", "save", "ads", "summer", json.dumps(query))
    rename_property(cluster, "campaign", "offer")
    assert list(rename_property(cluster, "offer", "promotion")["properties"]) == ["promotion", "cost"]
    assert "promotion (stored as campaign)" in cluster.run_checked_command("dataset", "list").stdout
    for name in ["campaign", "offer", "promotion"]:
        assert sum_costs(cluster, name) == COSTS
    assert run_json(cluster, "report", "run", "ads", "summer")["rows"][0]["events"] == 2
    computed = [{"name": "initials", "property": "promotion", "extract": "^.."}]
    rows = cluster.query("ads", {"type": "count", "computed": computed, "breakdown": ["initials"]})[1]["rows"]
    assert {row["group"][0]: row["events"] for row in rows} == {"sp": 1, "su": 2, None: 1}

    timeline = {"type": "timeline", "user_id": "ben"}
    assert cluster.query("ads", timeline)[1]["rows"][0]["properties"] == {"promotion": "summer", "cost": 4}
    header, row = run_sql(cluster, f"SELECT * FROM analysis('ads', '{json.dumps(timeline)}')")
    assert dict(zip(header, row, strict=True))["promotion"] == "summer"
    header, row = run_sql(cluster, "SELECT * FROM ads WHERE promotion = 'spring'")
    assert (header[4:], row[4:]) == (["promotion", "cost"], ["spring", 2])
    assert "campaign" in run_failing(cluster, "sql", "SELECT campaign FROM ads")


@pytest.mark.parametrize("name", ["campaign", "promotion"])
def test_ties_keep_their_order_in_queries_and_in_sql(cluster, name):
    load_and_rename(cluster)
    assert find_credited_groups(cluster, name) == [["summer"]]
    query = ATTRIBUTION | {"touches": [{"event": "click", "where": [{"property": name, "op": "is_not_null"}]}]}
    statement = f"SELECT touch_promotion FROM attributed_touches('ads', '{json.dumps(query)}') WHERE credit = 1"
    assert run_sql(cluster, statement)[1:] == [["summer"]]


def test_repeated_writes_without_ids_add_nothing_under_either_name(cluster):
    def write_all(name):
        batch, stream = (f"{KEYS},{name},cost\n{user},2026-11-01,click,{user},1\n" for user in ["batch", "stream"])
        assert cluster.request("POST", f"{PATH}/events?add_columns=true", batch, CSV_HEADERS)[0] == 200
        cluster.run_checked_command("ingest", "ads", input=stream)
        cluster.run_checked_command("load", "ads", cluster.directory / "events.csv", "--add-columns")

    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS), "--append")
    write_all("campaign")
    rename_property(cluster, "campaign", "promotion")
    for name in ["promotion", "campaign", "PROMOTION"]:
        write_all(name)
    assert sum_costs(cluster, "promotion") == COSTS | {"batch": 1, "stream": 1}
    assert list(cluster.request("GET", PATH)[1]["properties"]) == ["promotion", "cost"]
    both = f"{KEYS},campaign,promotion\nana,2026-11-01,click,a,b\n"
    assert "repeats column" in cluster.request("POST", f"{PATH}/events", both, CSV_HEADERS)[1]["error"]["message"]


def test_running_consumer_learns_the_new_name(cluster):
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS), "--append")
    event = {"user_id": "cho", "timestamp": "2026-11-01", "event_type": "click", "cost": 1}
    with KafkaBroker({"events": 1, "invalid": 1}) as broker:
        consumer = cluster.spawn_process(
            build_consume_command(cluster, broker.address, "--dead-letter-topic", "invalid")
        )
        broker.append_messages("events", 0, [event | {"campaign": "winter"}])
        wait_until(lambda: count_events(cluster) == 5, 120, "the first message")
        rename_property(cluster, "campaign", "promotion")
        broker.append_messages("events", 0, [event | {name: "winter"} for name in ["promotion", "campaign"]])
        wait_until(lambda: count_events(cluster) == 7 or broker.list_messages("invalid"), 120, "the later messages")
        consumer.terminate()
        consumer.wait()
    assert sum_costs(cluster, "promotion") == COSTS | {"winter": 3}


@pytest.mark.parametrize("declaration", ["before", "after", "with_load"])
def test_declared_key_matches_under_either_name(cluster, declaration):
    load_and_rename(cluster, *(["--key", "campaign"] if declaration == "before" else []))
    if declaration == "after":
        cluster.run_checked_command("dataset", "put", "ads", "--key", "promotion")
    correction = cluster.write_file("correction.csv", f"{KEYS},promotion,cost\nana,2026-11-01,click,spring,7\n")
    assert run_json(cluster, "load", "ads", correction, "--key", "promotion")["replaced_count"] == 1
    assert sum_costs(cluster, "promotion") == COSTS | {"spring": 7}


@pytest.mark.parametrize("key", ["campaign", "promotion"])
def test_lookup_table_reads_its_key_with_the_settings_of_the_property(cluster, key):
    events = f"{KEYS},campaign,cost\nana,2026-11-01,click,7.0,2\n"
    cluster.run_checked_command("dataset", "put", "ads", "campaign=string", "cost=integer")
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", events), "--float-labels", "integer")
    rename_property(cluster, "campaign", "promotion")
    path = cluster.write_file("table.csv", f"{key},channel\n7.0,search\n")
    cluster.run_checked_command("table", "put", "ads", "campaigns", path, "--key", key)
    assert sum_costs(cluster, "campaigns.channel") == {"search": 2}


def test_deletion_by_the_new_name_survives_a_restart():
    with Cluster() as cluster:
        load_and_rename(cluster)
        matcher = {"where": [{"property": "promotion", "op": "eq", "value": "spring"}]}
        assert cluster.request("POST", f"{PATH}/deletions", {"events": matcher})[0] == 200
        rename_property(cluster, "promotion", "offer")
        cluster.kill_nodes(0, 1, 2)
        cluster.restart_nodes(0, 1, 2)
        for index in range(3):
            wait_until(lambda index=index: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 120, "a restart")
        for index in range(3):
            assert sum_costs(cluster, "offer", index=index) == {"summer": 5}


def test_export_has_the_current_names_in_its_columns_key_and_settings(cluster):
    load_and_rename(cluster, "--key", "campaign")
    cluster.run_checked_command("dataset", "parsing", "ads", "float_labels.campaign=text")
    directory = cluster.directory / "export"
    cluster.run_checked_command("export", "ads", directory)
    assert pq.read_schema(next(directory.iterdir())).names[-2:] == ["promotion", "cost"]
    assert run_json(cluster, "load", "ads", directory)["inserted_count"] == 0
    cluster.run_checked_command("load", "copy", directory)
    copy = cluster.request("GET", "/v1/datasets/copy")[1]
    assert (copy["identity"]["key"], copy["parsing"]["float_labels"]) == (["promotion"], {"promotion": "text"})
    assert sum_costs(cluster, "promotion", "copy") == COSTS
    # A part of an export that began before the rename has the names of the other parts.
    for parameters, name in [("columns=campaign", "promotion"), ("columns=promotion&rename_count=0", "campaign")]:
        content = cluster.request("GET", f"{PATH}/export?format=csv&{parameters}")[1]
        assert {row[name] for row in csv.DictReader(io.StringIO(content.decode()))} == {"spring", "summer", ""}


def test_restored_dataset_has_every_name_and_the_same_order_of_ties(cluster):
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS))
    backups = [cluster.directory / name for name in ["first", "second", "third"]]
    cluster.run_checked_command("backup", "ads", backups[0])
    rename_property(cluster, "campaign", "offer")
    rename_property(cluster, "offer", "promotion")
    path = cluster.write_file("table.csv", "offer,channel\nspring,search\n")
    cluster.run_checked_command("table", "put", "ads", "offers", path, "--key", "offer")
    cluster.run_checked_command("backup", "ads", backups[1], "--previous", backups[0])
    cluster.run_checked_command("backup", "ads", backups[2], "--previous", backups[1])
    for _ in range(2):
        cluster.run_checked_command("restore", "copy", backups[2])
    assert list(cluster.request("GET", "/v1/datasets/copy")[1]["properties"]) == ["promotion", "cost"]
    for name in ["campaign", "offer", "promotion"]:
        assert sum_costs(cluster, name, "copy") == COSTS
    assert sum_costs(cluster, "offers.channel", "copy") == {"search": 2, None: 5}
    assert find_credited_groups(cluster, "promotion", "copy") == [["summer"]]


def test_row_filter_selects_the_same_events_under_either_name():
    with SecuredCluster(1) as cluster:
        environment = {"USERSEQ_TOKEN": cluster.create_token("operator", "admin")}
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS), environment=environment)
        cluster.run_checked_command("dataset", "rename-property", "ads", "campaign", "offer", environment=environment)
        for name in ["campaign", "offer"]:
            token = cluster.create_token(name, "read", "--where", f"{name}=spring")
            assert cluster.send_checked(token, "POST", f"{PATH}/query", {"type": "count"})["rows"][0]["events"] == 1
            assert cluster.send_checked(token, "GET", f"{PATH}/export?format=ndjson")["offer"] == "spring"
            answer = cluster.send_checked(token, "POST", "/v1/sql", {"sql": "SELECT offer FROM ads"})
            assert answer["rows"] == [["spring"]]


def test_unsafe_renames_and_reused_names_are_refused(cluster):
    def refuse_rename(name, new_name):
        return run_failing(cluster, "dataset", "rename-property", "ads", name, new_name)

    load_and_rename(cluster)
    assert "cannot be used again" in refuse_rename("cost", "campaign")
    assert 'is now named "promotion"' in refuse_rename("campaign", "offer")
    assert "reserved" in refuse_rename("cost", "eventId")
    assert "cannot become" in run_failing(cluster, "dataset", "put", "ads", "promotion=integer")
    assert "already names" in run_failing(cluster, "dataset", "parsing", "ads", "aliases.promotion=cost")
    assert 'stored as "campaign"' in run_failing(cluster, "dataset", "parsing", "ads", "float_labels.promotion=text")

    table_path = cluster.write_file("table.csv", "user_id,plan\nana,pro\n")
    cluster.run_checked_command("table", "put", "ads", "crm", table_path, "--key", "user_id")
    assert "clash" in refuse_rename("cost", "crm.cost")
    rename_property(cluster, "promotion", "utm.campaign")
    assert "clash" in run_failing(cluster, "table", "put", "ads", "utm", table_path, "--key", "user_id")

    cluster.run_checked_command("sql", "CREATE VIEW spending AS SELECT sum(cost) AS total FROM ads")
    assert 'view "spending"' in refuse_rename("cost", "price")
    rename_property(cluster, "cost", "price", "--ignore-views")
    assert "cost" in run_failing(cluster, "sql", "SELECT * FROM spending")
    cluster.run_checked_command("sql", "CREATE OR REPLACE VIEW spending AS SELECT sum(price) AS total FROM ads")
    assert run_sql(cluster, "SELECT * FROM spending")[1:] == [[7]]
    cluster.run_checked_command("sql", "DROP VIEW spending")


@pytest.mark.parametrize("new_name", ["price", "Price", "amount"])
def test_rename_beside_open_load_fails_only_load_that_adds_that_name(cluster, new_name):
    cluster.run_checked_command("dataset", "put", "ads", "cost=integer")
    path = cluster.write_file("part.csv", f"{KEYS},cost,price\nana,2026-11-01,click,1,20\n")
    load_options = ["--load", "night"]
    request = {"dataset": {"properties": {"price": "integer"}}}
    assert cluster.request("POST", f"{PATH}/loads", request, {"Idempotency-Key": "night"})[0] == 200
    cluster.run_checked_command("load-add", "ads", path, "--part", "0", *load_options)
    rename_property(cluster, "cost", new_name)
    result = cluster.run_command("load-commit", "ads", "--parts", "1", *load_options)
    is_clash = new_name != "amount"
    assert ("another write has changed the schema" in result.stderr, result.returncode != 0) == (is_clash, is_clash), (
        result
    )
    assert run_sql(cluster, f'SELECT "{new_name}" FROM ads')[1:] == ([] if is_clash else [[1]])


def test_rename_that_races_a_new_column_of_that_name_leaves_one_meaning():
    """Either the rename wins and the batch fills that property, or the batch adds its own and the rename is refused."""
    with Cluster() as cluster, ThreadPoolExecutor() as pool:
        definition = {"properties": {f"old{index}": "integer" for index in range(8)}}
        assert cluster.request("PUT", PATH, definition)[0] == 200
        for index in range(8):
            old_name, name = f"old{index}", f"new{index}"
            batch = f"{KEYS},{name}\nuser{index},2026-11-01,click,1\n"
            write = pool.submit(cluster.request, "POST", f"{PATH}/events?add_columns=true", batch, CSV_HEADERS, 1)
            status, _ = cluster.request("POST", f"{PATH}/renames", {"from": old_name, "to": name}, index=2)
            assert status in (200, 409) and write.result()[0] == 200, (status, write.result())
            query = {"type": "count", "min_snapshot": write.result()[1]["sequence"]}
            sums = [cluster.query("ads", query | {"sum": it})[1]["rows"][0]["sum"] for it in (name, old_name)]
            assert sums == [1, 1 if status == 200 else 0]
        assert count_events(cluster) == 8
