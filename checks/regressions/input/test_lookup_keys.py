"""The keys of a lookup table match the events that spell them alike."""

import json

from support.harness import Cluster
from support.property_values import count_by_property, format_events, has_diagnostic


def test_mixed_keys_of_untyped_property_match_or_are_refused(cluster):
    """Mixed keys of an untyped property match or are refused.

    Steps, without a fault: put a table with the keys `19.50` and `other` while `code` is `unknown`. Send the events
    `11` and then `19.50`. The same with the keys `03` and `11`, and with `True` and `other`.
    """
    headers = {"Content-Type": "text/csv"}
    cases = [("decimal", "19.50", "other", "11"), ("integer", "03", "11", "11"), ("boolean", "True", "other", "false")]
    missed_keys = []
    for property_type, key, other_key, first_value in cases:
        path, properties = f"/v1/datasets/{property_type}", {"code": "unknown"}
        assert cluster.request("PUT", path, {"properties": properties})[0] == 200
        table = f"code,label\n{key},expected\n{other_key},other\n"
        status, _ = cluster.request("PUT", f"{path}/tables/codes?key=code", table, headers)
        if status == 400:
            continue
        assert status == 200
        for value in (first_value, key):
            body = f"user_id,timestamp,event_type,code\nana,2026-11-01,click,{value}\n"
            status, reply = cluster.request("POST", f"{path}/events", body, headers)
            assert status == 200, reply
        query = {"type": "count", "breakdown": ["codes.label"], "min_snapshot": reply["sequence"]}
        if ["expected"] not in [row["group"] for row in cluster.query(property_type, query)[1]["rows"]]:
            missed_keys.append(key)
    assert not missed_keys, f"the keys {missed_keys} do not match events with the same text"


def test_date_key_matches_its_events(cluster):
    """A date key matches its events.

    Steps: the `string` property `due` has `13/03/2026` and `TBD` in a CSV file of events. A CSV calendar has the key
    `13/03/2026`.
    """
    content = "user_id,timestamp,event_type,due\nana,2026-11-01,buy,13/03/2026\n"
    content += "ben,2026-11-01,click,TBD\n"
    result = cluster.run_command("load", "ads", cluster.write_file("events.csv", content))
    assert result.returncode == 0, result.stderr
    path = cluster.write_file("calendar.csv", "due,label\n13/03/2026,sale\n")
    result = cluster.run_command("table", "put", "ads", "calendar", path, "--key", "due")
    if result.returncode != 0 and "13/03/2026" in result.stderr:
        return
    assert result.returncode == 0, result.stderr
    query = {"type": "count", "events": {"event": "buy"}, "breakdown": ["due", "calendar.label"]}
    group = cluster.query("ads", query)[1]["rows"][0]["group"]
    assert group[1] == "sale", f"the event has the due date and label {group}, expected the label 'sale'"


def test_conflicting_spellings_of_key_are_refused(cluster):
    """Conflicting spellings of a key are refused.

    Steps: put the keys `13/03/2026` and `13/3/2026` for a `string` property, and `1` and `1.0` for an `unknown` one
    that becomes a decimal. Each pair has two labels. Load an event with the second key, and break down by the label.
    """
    problems = []
    for key_type, first_key, second_key in [("string", "13/03/2026", "13/3/2026"), ("unknown", "1", "1.0")]:
        assert cluster.request("PUT", f"/v1/datasets/{key_type}", {"properties": {"code": key_type}})[0] == 200
        rows = f"{first_key},first\n" + f"{second_key},second\n"
        path = cluster.write_file("codes.csv", f"code,label\n{rows}")
        if cluster.run_command("table", "put", key_type, "codes", path, "--key", "code").returncode != 0:
            continue
        content = f"user_id,timestamp,event_type,code\nana,2026-11-01,buy,{second_key}\n"
        cluster.run_command("load", key_type, cluster.write_file("events.csv", content)).check_returncode()
        status, reply = cluster.query(key_type, {"type": "count", "breakdown": ["codes.label"]})
        if status == 200 and reply["rows"][0]["group"] != ["second"]:
            problems.append(f"the event with {second_key} has the label {reply['rows'][0]['group']}")
    assert not problems, "; ".join(problems)


KEYS = {
    "boolean": ["True", "False"],
    "decimal": ["19.50", "0.10"],
    "date": ["13/03/2026", "14/03/2026"],
    "version": ["2.0", "2.1.3"],
    "padded": ["spring ", " summer"],
}


def test_key_matches_identical_field_of_event():
    """A key matches the identical field of an event."""
    failures, expected_counts = [], {"first": 1, "second": 1}
    with Cluster() as cluster:
        for dataset_name, keys in KEYS.items():
            cluster.run_checked_command(
                "load", dataset_name, cluster.write_file("events.csv", format_events("code", keys))
            )
            table_path = cluster.write_file("table.csv", f"code,label\n{keys[0]},first\n{keys[1]},second\n")
            if has_diagnostic(cluster.run_command("table", "put", dataset_name, "codes", table_path, "--key", "code")):
                continue
            actual_counts = count_by_property(cluster, dataset_name, "codes.label")
            if actual_counts != expected_counts:
                failures.append(f"{dataset_name} keys {keys}: got {actual_counts}")
    assert not failures, f"expected {expected_counts}; " + "; ".join(failures)


def test_key_of_untyped_property_matches_or_is_refused():
    """A key of an untyped property matches or is refused.

    Steps: the property `app_version` has the type `unknown`, as after a load in which it was always null. Put a table
    with the keys `1.10` and `2.0`. Then send events with the JSON strings "1.10", "2.0" and "2.0.1", which make it a
    `string`.
    """
    with Cluster(1, thread_count=1) as cluster:

        def send(method, path, body, content_type="application/json"):
            status, reply = cluster.request(method, "/v1/datasets/ads" + path, body, {"Content-Type": content_type})
            assert status == 200, reply
            return reply

        def put_table():
            path, body = "/tables/apps?key=app_version", "app_version,train\n1.10,old\n2.0,new\n"
            status, reply = cluster.request("PUT", "/v1/datasets/ads" + path, body, {"Content-Type": "text/csv"})
            if status == 200:
                return reply
            # A refusal must commit nothing, and name a remedy that works.
            assert status == 400 and "dataset put" in reply["error"]["message"], reply
            assert send("GET", "/tables", None)["tables"] == []
            send("PUT", "", {"properties": {"app_version": "string"}})
            return send("PUT", path, body, "text/csv")

        def send_events():
            event = {"user_id": "ana", "timestamp": 1790000000, "event_type": "click"}
            lines = [json.dumps({**event, "app_version": version}) for version in ("1.10", "2.0", "2.0.1")]
            return send("POST", "/events", "\n".join(lines), "application/x-ndjson")

        send("PUT", "", {"properties": {"app_version": "unknown"}})
        sequences = [step()["sequence"] for step in [put_table, send_events]]
        query = {"type": "count", "breakdown": ["app_version", "apps.train"], "min_snapshot": sequences[-1]}
        actual = dict(row["group"] for row in send("POST", "/query", query)["rows"])
        expected = {"1.10": "old", "2.0": "new", "2.0.1": None}
        assert actual == expected, f"got {actual}, expected {expected}"


def format_rows(extension, rows):
    if extension == "ndjson":
        return "".join(json.dumps(row) + "\n" for row in rows)
    delimiter, quote = (",", "") if extension == "csv" else ("\t", '"')
    lines = [list(rows[0])] + [list(row.values()) for row in rows]
    return "".join(delimiter.join(f"{quote}{field}{quote}" for field in line) + "\n" for line in lines)


def test_table_accepts_keys_that_load_accepts():
    """A table accepts the keys that a load accepts."""
    event = {"timestamp": "2026-03-01T10:00:00Z", "event_type": "click"}
    inputs = {
        "country": ("csv", ["NA", "DE"]),
        "boolean": ("ndjson", [True, False]),
        "decimal": ("ndjson", [19.5, 0.25]),
        "quoted": ("tsv", ["north", "south"]),
    }
    failures = []
    with Cluster() as cluster:
        for dataset_name, (extension, keys) in inputs.items():
            events = [{"user_id": f"u{index}", **event, "code": key} for index, key in enumerate(keys)]
            cluster.run_checked_command(
                "load", dataset_name, cluster.write_file(f"events.{extension}", format_rows(extension, events))
            )
            rows = [{"code": key, "label": label} for key, label in zip(keys, ["first", "second"])]
            path = cluster.write_file(f"table.{extension}", format_rows(extension, rows))
            result = cluster.run_command("table", "put", dataset_name, "codes", path, "--key", "code")
            if result.returncode != 0:
                failures.append(f"{dataset_name}: {result.stderr.strip().replace(str(cluster.directory), '.')}")
            elif (counts := count_by_property(cluster, dataset_name, "codes.label")) != {"first": 1, "second": 1}:
                failures.append(f"{dataset_name}: expected one event for each label, got {counts}")
    assert not failures, "; ".join(failures)


def test_padded_codes_do_not_fail_queries_of_table(cluster):
    """Padded codes do not fail the queries of a table.

    Steps: put the table while `code` is `unknown`, load an event with the code 7, and break down by a column of the
    table.
    """
    events = "user_id,timestamp,event_type,code\na,2026-01-01T00:00:00Z,click,7\n"
    table = "label,code\nmatch, 7\nother, 07\n"
    cluster.request("PUT", "/v1/datasets/ads", {"properties": {"code": "unknown"}})
    path = cluster.write_file("codes.csv", table)
    cluster.run_command("table", "put", "ads", "codes", path, "--key", "code", check=True)
    cluster.run_command("load", "ads", cluster.write_file("events.csv", events), check=True)
    status, answer = cluster.query("ads", {"type": "count", "breakdown": ["codes.label"]})
    assert status == 200 and answer["rows"][0]["group"] == ["match"], f"status {status}: {answer}"


def test_padded_decimal_key_of_untyped_property_matches_or_is_refused(cluster):
    """A padded decimal key of an untyped property matches or is refused.

    Steps: put a table with the keys `03.5` and `10.5` while `size` is `unknown`. Load an event with `10.5`, then one
    with `03.5`.
    """
    definition = {"properties": {"size": "unknown"}}
    assert cluster.request("PUT", "/v1/datasets/ads", definition)[0] == 200
    path = cluster.write_file("sizes.csv", "size,label\n03.5,small\n10.5,large\n")
    result = cluster.run_command("table", "put", "ads", "sizes", path, "--key", "size")
    if result.returncode != 0 and "dataset put" in result.stderr:
        return
    assert result.returncode == 0, result.stderr
    for size in ("10.5", "03.5"):
        path = cluster.write_file("day.csv", f"user_id,timestamp,event_type,size\nuser{size},2026-11-01,buy,{size}\n")
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0, result.stderr
    rows = cluster.query("ads", {"type": "count", "breakdown": ["sizes.label"]})[1]["rows"]
    labels = {row["group"][0] for row in rows}
    assert labels == {"small", "large"}, f"the labels are {labels}, expected 'small' and 'large'"


def test_padded_key_matches_both_of_its_spellings(cluster):
    """A padded key matches both of its spellings.

    Steps: events have the `string` values `120.0` and `02/03/2026`. Put a table with the keys `120 ` and `130.0`, and
    one with `2026-03-02 ` and `01/03/2026` under `--date-order dmy`.
    """
    event = (
        '{"user_id":"a","timestamp":"2026-01-01T00:00:00Z","event_type":"click","code":"120.0","day":"02/03/2026"}\n'
    )
    tables = {
        "code": "code,label\n120 ,match\n130.0,other\n",
        "day": "day,label\n2026-03-02 ,match\n01/03/2026,other\n",
    }
    cluster.request("PUT", "/v1/datasets/ads", {"properties": {"code": "string", "day": "string"}})
    cluster.run_command("load", "ads", cluster.write_file("events.ndjson", event), check=True)
    for key, content in tables.items():
        path = cluster.write_file(f"{key}.csv", content)
        cluster.run_command("table", "put", "ads", f"{key}s", path, "--key", key, "--date-order", "dmy", check=True)
    _, answer = cluster.query("ads", {"type": "count", "breakdown": ["codes.label", "days.label"]})
    labels = answer["rows"][0]["group"]
    assert labels == ["match", "match"], f"the labels of 120.0 and 02/03/2026 are {labels}"


def test_keys_that_differ_only_in_padding_conflict(cluster):
    """Keys that differ only in padding conflict.

    Steps: load CSV events with the campaigns `fall ` and `spring `. Put a table with the keys `fall `, ` fall`, `spring
    ` and `spring`, whose rows differ. If that is refused, put it with `--on-conflict keep-first`.
    """
    events = "user_id,timestamp,event_type,campaign\na,2026-01-01T00:00:00Z,click,fall \nb,2026-01-01T00:00:00Z,click,spring \n"
    table = "campaign,advertiser\nfall ,first\n fall,second\nspring ,first\nspring,second\n"
    cluster.run_command("load", "ads", cluster.write_file("events.csv", events), check=True)
    path = cluster.write_file("table.csv", table)
    arguments = ["table", "put", "ads", "campaigns", path, "--key", "campaign"]
    is_refused = cluster.run_command(*arguments).returncode != 0
    cluster.run_command(*arguments, "--on-conflict", "keep-first", check=True)
    _, answer = cluster.query("ads", {"type": "count", "breakdown": ["campaign", "campaigns.advertiser"]})
    advertisers = dict(row["group"] for row in answer["rows"])
    assert is_refused and advertisers == {"fall": "first", "spring": "first"}, (
        f"put refused: {is_refused}; advertisers with keep-first: {advertisers}"
    )


def test_quoted_key_does_not_affect_unquoted_float_keys(cluster):
    """A quoted key does not affect unquoted float keys.

    Steps: events have the strings `120.0`, `2.0` and `2`. Put a CSV table with the keys `120.0` and `"2.0"`.
    """
    event = {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "open"}
    events = "".join(json.dumps({**event, "code": code}) + "\n" for code in ["120.0", "2.0", "2"])
    cluster.run_command("load", "ads", cluster.write_file("events.ndjson", events), check=True)
    path = cluster.write_file("codes.csv", "code,label\n120.0,a\n" + '"2.0",b\n')
    cluster.run_command("table", "put", "ads", "codes", path, "--key", "code", check=True)
    rows = cluster.query("ads", {"type": "count", "breakdown": ["code", "codes.label"]})[1]["rows"]
    labels = dict(row["group"] for row in rows)
    assert labels["120.0"] == "a" and labels["2"] is None, f"the labels are {labels}"


def test_reference_engine_matches_padded_keys_like_cluster(cluster):
    """The reference engine matches padded keys like the cluster.

    Steps: load CSV events with the campaigns `fall ` and `"'+red"`, and put a table with the same cells as keys. Run
    one breakdown on the cluster and with `reference`.
    """
    query = {"type": "count", "breakdown": ["campaign", "campaigns.advertiser"]}
    cells = ["fall ", '"\'+red"']
    rows = "".join(f"a,2026-01-01T00:00:00Z,click,{cell}\n" for cell in cells)
    events = cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign\n" + rows)
    table = cluster.write_file("table.csv", "campaign,advertiser\n" + "".join(f"{cell},acme\n" for cell in cells))
    cluster.run_command("load", "ads", events, check=True)
    cluster.run_command("table", "put", "ads", "campaigns", table, "--key", "campaign", check=True)
    arguments = ["reference", "--format", "json", json.dumps(query), events, "--table", f"campaigns=campaign={table}"]
    answers = [cluster.query("ads", query)[1], json.loads(cluster.run_command(*arguments, check=True).stdout)]
    actual, expected = ([row["group"] for row in answer["rows"]] for answer in answers)
    assert actual == expected, f"the cluster has {actual}, and the reference {expected}"


def test_respelled_key_matches_events_that_keep_its_text(cluster):
    """A respelled key matches events that keep its text.

    Steps: events have `120.0` beside `1.10`, and the table only `120.0`. Or events have `01/03/2026` beside `TBD`, and
    the table only `01/03/2026`, with `--date-order dmy`.
    """
    missed_keys = []
    for dataset, key, other_value in [("floats", "120.0", "1.10"), ("dates", "01/03/2026", "TBD")]:
        assert cluster.request("PUT", f"/v1/datasets/{dataset}", {"properties": {"code": "string"}})[0] == 200
        content = f"user_id,timestamp,event_type,code\nana,2026-11-01,buy,{key}\n"
        content += f"ben,2026-11-01,click,{other_value}\n"
        path = cluster.write_file("events.csv", content)
        cluster.run_command("load", dataset, path, "--date-order", "dmy").check_returncode()
        path = cluster.write_file("codes.csv", f"code,label\n{key},sale\n")
        options = ["--key", "code", "--date-order", "dmy"]
        cluster.run_command("table", "put", dataset, "codes", path, *options).check_returncode()
        query = {"type": "count", "events": {"event": "buy"}, "breakdown": ["codes.label"]}
        if cluster.query(dataset, query)[1]["rows"][0]["group"] != ["sale"]:
            missed_keys.append(key)
    assert not missed_keys, f"the keys {missed_keys} do not match events with the same text"


CAMPAIGNS = ["Spring Sale ", "'+red, +shoes", "Winter"]


def encode_rows(**fields):
    return "".join(json.dumps({**fields, "campaign": campaign}) + "\n" for campaign in CAMPAIGNS)


def test_key_with_trailing_space_matches(cluster):
    """A key with a trailing space matches.

    Steps: load NDJSON events with the campaigns "Spring Sale ", "'+red, +shoes" and "Winter". Put a table with those
    keys, as Python's `csv` module or pandas writes it. A CSV event has the first campaign too, and loses the space.
    Count by the table's column.
    """
    table_csv = 'campaign,advertiser\nSpring Sale ,acme\n"\'+red, +shoes",acme\nWinter,acme\n'
    events = encode_rows(user_id="ana", timestamp="2026-11-01", event_type="click")
    cluster.run_command("load", "ads", cluster.write_file("events.ndjson", events), check=True)
    events = "user_id,timestamp,event_type,campaign\nbo,2026-11-01,click,Spring Sale \n"
    cluster.run_command("load", "ads", cluster.write_file("events.csv", events), check=True)
    table = ("table.csv", table_csv)
    path = cluster.write_file(*table)
    cluster.run_command("table", "put", "ads", "campaigns", path, "--key", "campaign", check=True)
    rows = cluster.query("ads", {"type": "count", "breakdown": ["campaign", "campaigns.advertiser"]})[1]["rows"]
    assert any(row["group"][0] == "Spring Sale" for row in rows), rows
    unmatched_keys = [row["group"][0] for row in rows if row["group"][1] is None]
    assert not unmatched_keys, f"the events of {unmatched_keys} have no advertiser"
