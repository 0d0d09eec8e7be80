"""Bounds with digits beyond the microseconds and the 12 places that events keep."""

import json
import operator
from decimal import Decimal
from urllib.parse import urlencode

import pytest

PATH = "/v1/datasets/ads"
SECOND = "2025-01-01T00:00:00"


def commit_rows(cluster, rows, parameters=""):
    assert cluster.request("PUT", PATH, {"properties": {"cost": "decimal", "size": "integer"}})[0] == 200
    body = "user_id,timestamp,event_type,cost,size\n" + "".join(
        f"user{index},{SECOND}.{fraction}Z,click,{cost},{size}\n" for index, (fraction, cost, size) in enumerate(rows)
    )
    status, reply = cluster.request("POST", f"{PATH}/events{parameters}", body, {"Content-Type": "text/csv"})
    assert status == 200, reply
    return reply["sequence"]


def count_events(cluster, sequence, fields=None, number=""):
    """`number` replaces the string NUMBER, so that it keeps all its digits."""
    query = json.dumps({"type": "count", "min_snapshot": sequence, **(fields or {})}).replace('"NUMBER"', number)
    status, answer = cluster.query("ads", query)
    assert status == 200, answer
    return sum(row["events"] for row in answer["rows"])


def build_matcher(name, operator_name, value="NUMBER"):
    return {"where": [{"property": name, "op": operator_name, "value": value}]}


def test_time_bounds_are_exact_for_whole_microseconds(cluster):
    sequence = commit_rows(cluster, [(f"00000{index}", 0, 0) for index in range(4)])
    for fraction in ["000001001", "000001500", "000001999"]:
        for name in ["from", "to"]:
            bounds = {name: f"{SECOND}.{fraction}Z"}
            assert count_events(cluster, sequence, bounds) == 2, bounds
            status, export = cluster.request("GET", f"{PATH}/export?{urlencode({'format': 'csv', **bounds})}")
            assert (status, str(export).count("click")) == (200, 2), export
    result = cluster.run_command("erase", "ads", "--before", f"{SECOND}.000000001Z", "--yes")
    assert "at most 6 decimal places" in result.stderr, result.stderr
    status, reply = cluster.request("POST", f"{PATH}/deletions", {"from": f"{SECOND}.000002001Z"})
    assert status == 400 and "at most 6 decimal places" in str(reply), reply
    reply = cluster.request("POST", f"{PATH}/deletions", {"from": f"{SECOND}.000003000Z"})[1]
    assert count_events(cluster, reply["sequence"]) == 3


@pytest.mark.parametrize("rounding", ["truncate", "round"])
def test_time_bound_is_shortened_like_events_and_refused_in_deletion(cluster, rounding):
    fractions = ["000001200", "000003700", "000005999"]
    sequence = commit_rows(cluster, [(fraction, 0, 0) for fraction in fractions], f"?timestamp_rounding={rounding}")
    for index, fraction in enumerate(fractions):
        assert count_events(cluster, sequence, {"from": f"{SECOND}.{fraction}Z"}) == 3 - index
        assert count_events(cluster, sequence, {"to": f"{SECOND}.{fraction}Z"}) == index
    bound = f"{SECOND}.000003800Z"
    for name in ["before", "from", "to"]:
        status, reply = cluster.request("POST", f"{PATH}/deletions", {name: bound})
        assert status == 400 and "at most 6 decimal places" in str(reply), reply
        result = cluster.run_command("erase", "ads", f"--{name}", bound, "--yes")
        assert "at most 6 decimal places" in result.stderr, result.stderr
    status, reply = cluster.request("POST", f"{PATH}/loads", {"replace": {"from": "2025-01-01", "to": bound}})
    assert status == 400 and "at most 6 decimal places" in str(reply), reply
    assert count_events(cluster, sequence) == 3


def test_operands_are_exact_for_integers(cluster):
    sizes = [-3, 0, 3]
    sequence = commit_rows(cluster, [("0", 0, size) for size in sizes])
    numbers = ["3.0000000000000004", "2.9999999999999996", "29999999999999996e-16", "1e-15", "0.5000000000000001"]
    for number in [sign + number for number in numbers for sign in ["", "-"]]:
        for name in ["lt", "le", "gt", "ge", "eq", "ne"]:
            expected_count = sum(getattr(operator, name)(size, Decimal(number)) for size in sizes)
            count = count_events(cluster, sequence, {"events": build_matcher("size", name)}, number)
            assert count == expected_count, f"{name} {number}"
        assert count_events(cluster, sequence, {"events": build_matcher("size", "in", ["NUMBER"])}, number) == 0
    reply = cluster.request("POST", f"{PATH}/deletions", {"events": build_matcher("size", "ge", 1e-15)})[1]
    assert count_events(cluster, reply["sequence"]) == 2


def test_decimal_operand_is_rounded_like_events_and_refused_in_deletion(cluster):
    cost = 0.1 + 0.2
    sequence = commit_rows(cluster, [("0", cost, 0), ("0", 0, 0)])
    assert count_events(cluster, sequence, {"events": build_matcher("cost", "eq", cost)}) == 1
    for name, value in [("ge", cost), ("in", [1, cost]), ("eq", 1e-15)]:
        matcher = build_matcher("cost", name, value)
        status, reply = cluster.request("POST", f"{PATH}/deletions", {"events": matcher})
        assert status == 400 and "over 12 decimal places" in str(reply), reply
    result = cluster.run_command("erase", "ads", "--events", json.dumps(matcher), "--dry-run")
    assert "over 12 decimal places" in result.stderr, result.stderr
    assert count_events(cluster, sequence) == 2
