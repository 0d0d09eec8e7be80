"""The recipes of docs/tables.md, as they are printed, against answers computed from their descriptions."""

import csv
import json
import os
import random
import re
import subprocess
from collections import Counter, namedtuple
from pathlib import Path

from support.harness import get_binary_path

DAY_SECONDS = 86_400
START_TIME = 1_780_000_000
CHANNELS = {"spring": "search", "summer": "search", "winter": "social"}
ARMS = {f"u{index}": ["test", "control"][index % 2] for index in range(200)}

Event = namedtuple("Event", "user_id timestamp event_type advertiser campaign cost revenue")


def generate_events():
    """Return events in time order. Users see several advertisers, and buy both before and after an ad."""
    generator, events = random.Random(1), []
    for offset in sorted(generator.sample(range(90 * DAY_SECONDS), 2000)):
        event_type = generator.choice(["exposure", "click", "purchase"])
        user_id, advertiser = generator.choice(list(ARMS)), generator.choice(["acme", "zenith"])
        campaign = None if event_type == "purchase" else generator.choice(list(CHANNELS))
        amounts = [generator.randint(1, 99) if event_type == name else None for name in ["click", "purchase"]]
        events.append(Event(user_id, START_TIME + offset, event_type, advertiser, campaign, *amounts))
    return events


def write_csv(path, header, rows):
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([header, *rows])


def list_scripts(heading):
    section = (Path(__file__).parents[3] / "docs/tables.md").read_text().split(f"## {heading}\n")[1].split("\n## ")[0]
    return re.findall(r"```sh\n(.*?)```", section, re.DOTALL)


def run_script(cluster, script):
    """Return the rows of each query of `script`, by group."""
    script = f'userseq() {{ "{get_binary_path()}" "$@" --format json; }}\n{script}'
    environment = {**os.environ, "USERSEQ_URL": cluster.urls[0]}
    output = subprocess.check_output(["bash", "-ec", script], cwd=cluster.directory, env=environment, text=True)
    responses = [response for response in map(json.loads, output.splitlines()) if "rows" in response]
    assert [response["warnings"] for response in responses] == [[], []]
    return [{tuple(row["group"]): row for row in response["rows"]} for response in responses]


def select_field(rows, name):
    return {group: row[name] for group, row in rows.items()}


def match_purchases(events, event_type, day_count):
    """Yield each purchase with its user's and advertiser's last event of `event_type` in the previous `day_count` days."""
    last_events = {}
    for event in events:
        key = event.user_id, event.advertiser
        if event.event_type == event_type:
            last_events[key] = event
        is_recent = key in last_events and event.timestamp - last_events[key].timestamp <= day_count * DAY_SECONDS
        if event.event_type == "purchase" and is_recent:
            yield event, last_events[key]


def test_return_on_ad_spend_has_the_printed_numbers(cluster):
    spend, revenue = run_script(cluster, "".join(list_scripts("From raw files to return on ad spend")))
    assert select_field(spend, "sum") == {("acme", "search"): 4, ("zenith", "social"): 4}
    assert select_field(revenue, "value") == {("acme", "search"): 80, ("zenith", "social"): 10}


def test_return_on_ad_spend_credits_only_the_advertiser_of_a_sale(cluster):
    events, expected_spend, expected_revenue = generate_events(), Counter(), Counter()
    write_csv(cluster.directory / "events.csv", Event._fields, events)
    write_csv(cluster.directory / "campaigns.csv", ["campaign", "channel"], CHANNELS.items())
    for click in (event for event in events if event.event_type == "click"):
        expected_spend[click.advertiser, CHANNELS[click.campaign]] += click.cost
    for purchase, click in match_purchases(events, "click", 30):
        expected_revenue[purchase.advertiser, CHANNELS[click.campaign]] += purchase.revenue
    spend, revenue = run_script(cluster, list_scripts("From raw files to return on ad spend")[-1])
    assert select_field(spend, "sum") == expected_spend
    assert select_field(revenue, "value") == expected_revenue


def test_lift_counts_only_purchases_after_an_exposure(cluster):
    events, expected_revenue, buyers = generate_events(), Counter(), set()
    write_csv(cluster.directory / "events.csv", Event._fields, events)
    write_csv(cluster.directory / "test.csv", ["user_id", "arm"], ARMS.items())
    for purchase, _ in match_purchases(events, "exposure", 7):
        expected_revenue[purchase.advertiser, ARMS[purchase.user_id]] += purchase.revenue
        buyers.add((purchase.advertiser, purchase.user_id))
    subjects = {(event.advertiser, event.user_id) for event in events if event.event_type == "exposure"}
    subject_counts, buyer_counts = (
        Counter((advertiser, ARMS[user_id]) for advertiser, user_id in pairs) for pairs in [subjects, buyers]
    )
    funnel, revenue = run_script(cluster, "userseq load ads events.csv\n" + list_scripts("Lift")[0])
    assert select_field(funnel, "users") == {
        group: [count, buyer_counts[group]] for group, count in subject_counts.items()
    }
    assert select_field(revenue, "value") == expected_revenue
