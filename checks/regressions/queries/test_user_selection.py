"""The users that a funnel, sample or audience selects."""

import json
import random

import pandas as pd
import userseq

from support.harness import Cluster


def test_audience_import_does_not_replace_table():
    """`audience import` does not replace a table.

    Steps: the user table `crm` has the column `country`. `audience import ads crm subscribers.csv` runs.
    """
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-01,click\n")
        cluster.run_checked_command("load", "ads", path)
        path = cluster.write_file("crm.csv", "user_id,country\nana,de\nben,fr\n")
        cluster.run_checked_command("table", "put", "ads", "crm", path, "--key", "user_id")
        path = cluster.write_file("subscribers.csv", "user_id\nana\n")
        result = cluster.run_command("audience", "import", "ads", "crm", path)
        table = cluster.request("GET", "/v1/datasets/ads/tables")[1]["tables"][0]
        assert "country" in table["columns"], f"exit status {result.returncode}, and the table is now {table}"


EVENTS = """user_id,timestamp,event_type,campaign
ana,2026-06-01T10:00:00Z,click,
ana,2026-06-05T10:00:00Z,click,spring
ana,2026-06-05T11:00:00Z,purchase,spring
"""


def test_first_time_funnel_starts_only_from_first_match(cluster):
    """A `first_time` funnel starts only from the first match.

    Steps: one user clicks on 2026-06-01 without a campaign, and on 2026-06-05 clicks and purchases with the campaign
    `spring`. Run a daily funnel click -> purchase with `first_time` and `hold_constant` on `campaign`, once from
    2026-06-01 and once from 2026-06-05.
    """
    query = {
        "type": "funnel",
        "steps": [{"event": "click"}, {"event": "purchase"}],
        "window": "1d",
        "interval": "day",
        "first_time": True,
        "hold_constant": {"property": "campaign"},
    }
    result = cluster.run_command("load", "ads", cluster.write_file("events.csv", EVENTS))
    assert result.returncode == 0, result.stderr
    users_by_start = {}
    for start in ("2026-06-01", "2026-06-05"):
        status, answer = cluster.query("ads", {**query, "from": start})
        if status == 400 and "hold_constant" in answer["error"]["message"]:
            return  # Refusing the combination is right too.
        assert status == 200, answer
        users_by_start[start] = next((row["users"] for row in answer["rows"] if row["period"] == "2026-06-05"), [0, 0])
    assert all(users == [0, 0] for users in users_by_start.values()), (
        f"the first-time users of 2026-06-05, by `from`, are {users_by_start}, expected [0, 0] for both"
    )


def test_impossible_period_or_model_selector_is_refused():
    """An impossible period or model selector is refused.

    Steps: commit a click and a purchase. Save audiences from samples whose selector has an instant for a daily period,
    a local time for an hourly one, the hour's instant in another offset, and a model that is not in `models`.
    """
    path = "/v1/datasets/ads"
    hourly_count = {"type": "count", "interval": "hour", "timezone": "Europe/Berlin"}
    attribution = {"type": "attribution", "conversion": {"event": "purchase"}, "touches": [{"event": "click"}]}
    retention = {"type": "retention", "start": {}, "return": {}}
    # The query, the cell, the selector's field, its value in the result's row, and the value under test.
    cases = [
        ({"type": "count", "interval": "day"}, "/users", "period", "2025-06-16", "2025-06-16T00:00:00Z"),
        (hourly_count, "/users", "period", "2025-06-16T14:00:00+02:00", "2025-06-16T14:00:00"),
        (hourly_count, "/users", "period", "2025-06-16T14:00:00+02:00", "2025-06-16T12:00:00Z"),
        (attribution, "/conversions", "model", "last_touch", "linear"),
        ({**retention, "interval": "week"}, "/cohort_size", "cohort", "2025-06-16", "2025-06-17"),
        ({**retention, "interval": "month"}, "/cohort_size", "cohort", "2025-06-01", "2025-06-16"),
    ]
    with Cluster(1) as cluster:
        assert cluster.request("PUT", path, {})[0] == 200
        body = "user_id,timestamp,event_type\nana,2025-06-16T12:10:00Z,click\nana,2025-06-16T12:20:00Z,purchase\n"
        sequence = cluster.request("POST", f"{path}/events", body, {"Content-Type": "text/csv"})[1]["sequence"]
        empty_selectors = []
        for query, cell, field, row_value, other_value in cases:
            selector = {field: other_value}
            request = {**query, "min_snapshot": sequence, "sample": {"rows": [selector], "cell": cell}}
            status, reply = cluster.request("PUT", f"{path}/audiences/buyers", request)
            assert status == 200 or (status == 400), reply
            if reply.get("row_count") == 0:
                empty_selectors.append(selector)
        assert not empty_selectors, f"an empty audience was saved for {empty_selectors}"


def test_invalid_sample_selector_is_refused():
    """An invalid sample selector is refused.

    Steps, without a fault: count by the integer property `campaign_id` and by day. Save audiences of the cell `/users`
    with the selectors `{"group": ["7"]}` (text for an integer), `{"group": [7, "x"]}` (too many values) and `{"cohort":
    ...}` (a field of retention).
    """
    selectors = [{"group": ["7"]}, {"group": [7, "x"]}, {"cohort": "2026-11-01"}]
    with Cluster() as cluster:
        events = "user_id,timestamp,event_type,campaign_id\nana,2026-11-01T10:00:00Z,click,7\n"
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", events))
        errors = []
        for selector in selectors:
            query = {
                "type": "count",
                "breakdown": ["campaign_id"],
                "interval": "day",
                "sample": {"rows": [selector], "cell": "/users"},
            }
            status, reply = cluster.request("PUT", "/v1/datasets/ads/audiences/clickers", query)
            assert status == 200 or (status == 400), reply
            if status == 200 and reply["row_count"] != 1:
                errors.append(f"{selector} saved {reply['row_count']} users with status 200")
        assert not errors, "; ".join(errors)


def test_sample_whose_minus_is_no_subset_is_exact_or_refused():
    """A sample whose `minus` is no subset is exact or refused.

    Steps, without a fault: 1,000 users sign up, and each returns on day 1 and on day 2 with a probability of 0.4. Ask a
    retention query for the users who returned on day 1 and not on day 2, with `"cell": "/users/1", "minus":
    "/users/2"`, the form that the documentation shows for a funnel. Save the same query as an audience.
    """
    generator, rows, expected = random.Random(1), ["user_id,timestamp,event_type"], set()
    for user_id in map(str, range(1000)):
        return_days = [day for day in (1, 2) if generator.random() < 0.4]
        rows.append(f"{user_id},2026-11-01T10:00:00Z,signup")
        rows += [f"{user_id},2026-11-0{1 + day}T10:00:00Z,visit" for day in return_days]
        if return_days == [1]:
            expected.add(user_id)
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        headers = {"Content-Type": "text/csv"}
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", "\n".join(rows), headers)
        assert status == 200, reply
        query = {
            "type": "retention",
            "start": {"event": "signup"},
            "return": {"event": "visit"},
            "periods": 2,
            "mode": "on",
            "min_snapshot": reply["sequence"],
            "sample": {"rows": [{}], "cell": "/users/1", "minus": "/users/2", "limit": 1000},
        }
        errors = []
        status, answer = cluster.query("ads", query)
        assert status in (200, 400), answer
        if status == 200 and {row["user_id"] for row in answer["rows"]} != expected:
            errors.append(f"the sample has {len(answer['rows'])} users with truncated {answer['truncated']}")
        status, reply = cluster.request("PUT", "/v1/datasets/ads/audiences/lapsed", query)
        assert status in (200, 400), reply
        if status == 200 and reply["row_count"] != len(expected):
            errors.append(f"the audience has {reply['row_count']} users")
        assert not errors, f"{'; '.join(errors)}; expected {len(expected)}"


def test_sample_selects_whole_decimal():
    """A sample selects a whole decimal.

    Steps: three users pay 10 and one pays 19.99. `to_pandas` of the count by `price` gives the groups 10.0 and 19.99.
    The first is passed to `Sample(rows=[{"group": [value]}])`, and to `save_audience`.
    """
    price = 10.0
    events = pd.DataFrame(
        {
            "user_id": ["ana", "ben", "cho", "dan"],
            "timestamp": pd.Timestamp("2026-11-01 10:00"),
            "event_type": "purchase",
            "price": [price, price, price, 19.99],
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        groups = client.query("ads", userseq.Count(breakdown=["price"])).to_pandas()
        assert (groups["price"][0], groups["users"][0]) == (price, 3), groups
        sample = userseq.Sample("/users", rows=[{"group": [groups["price"][0]]}])
        query = userseq.Count(breakdown=["price"], sample=sample)
        counts = (len(client.query("ads", query).rows), client.save_audience("ads", "buyers", query))
        assert counts == (3, 3), f"the sample has {counts[0]} users and the audience {counts[1]}, expected 3"


def test_sample_is_not_refused_for_variance_of_subset():
    """A sample is not refused for the variance of a subset.

    Steps: 2,000 users, of whom one has the `amount` 1e14. The count with `measures` answers, with a variance of 5e24.
    The same query asks for the users behind `/measures/0/count`.
    """
    amounts = [10**14] + [""] * 1999
    rows = "".join(f"user{index},2026-11-01,purchase,{amount}\n" for index, amount in enumerate(amounts))
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,amount\n" + rows)
        sequence = json.loads(cluster.run_command("load", "ads", path).stdout)["sequence"]
        query = {"type": "count", "measures": ["amount"], "min_snapshot": sequence}
        assert cluster.query("ads", query)[0] == 200
        status, body = cluster.query("ads", {**query, "sample": {"rows": [{}], "cell": "/measures/0/count"}})
        assert status == 200 and body["rows"] == [{"user_id": "user0"}], f"status {status}: {body}"
