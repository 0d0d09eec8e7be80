"""Data that release 0.3.0 stored opens whole, with the same answers.

Steps: with release 0.3.0 (USERSEQ_RELEASED_BIN), on one node and on four, store a load, live batches, tables, an audience,
a report with a link, a time to live, a backup and a dropped dataset. Leave an open load, a sealed load, an open
replacement, unpurged deletions and an unflushed log, and kill every node. Start the new build on the directories.
Compare the answers, repeat the keyed requests, finish the loads, restore the backup, compact and restart.
`--control` runs the new build from the start.

Expected: every answer is unchanged by the upgrade, a repeated key commits nothing, and the events are those of a model
in this script. CHANGELOG.md: "Data that a release has stored opens in every later one."

Got: that. The script guards the upgrade and shows no bug.
"""

import csv
import io
import json
import random

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until

DATASET_PATH = "/v1/datasets/ads"
HEADER = "user_id,timestamp,event_type,event_id,campaign,revenue\n"
QUERIES = [
    {"type": "count", "breakdown": ["campaigns.advertiser", "buyers.is_member", "crm.tier"], "sum": "revenue"},
    {"type": "count", "interval": "day"},
    {"type": "funnel", "steps": [{"event": "view"}, {"event": "click"}, {"event": "purchase"}]},
    {"type": "retention", "start": {"event": "view"}, "return": {"event": "click"}, "periods": 7},
    {"type": "attribution", "conversion": {"event": "purchase"}, "value": "revenue", "touches": [{"event": "click"}]},
]


def generate_rows(prefix, row_count, days=range(1, 9)):
    generator = random.Random(prefix)
    return {
        (
            f"u{generator.randrange(500)}",
            f"2026-11-{generator.choice(days):02}T{generator.randrange(24):02}:00:00Z",
            generator.choice(["view", "click", "purchase"]),
            f"{prefix}{index}",
            f"c{generator.randrange(5)}",
            f"{generator.randrange(100)}.25",
        )
        for index in range(row_count)
    }


def format_rows(rows):
    return HEADER + "".join(",".join(row) + "\n" for row in sorted(rows))


def run_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    check(result.returncode == 0, f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def send_checked(cluster, method, path, body=None, key=None):
    headers = {
        **({"Idempotency-Key": key} if key else {}),
        **({"Content-Type": "text/csv"} if isinstance(body, str) else {}),
    }
    status, reply = cluster.request(method, path, body, headers)
    check(status == 200, f"{method} {path} returned {status} {reply}")
    return reply


def wait_for_commits(cluster):
    sequence = send_checked(
        cluster, "POST", "/v1/datasets/clock/events", "user_id,timestamp,event_type\na,2026-11-01,b\n"
    )
    for index in range(cluster.node_count):
        status, body = cluster.query("clock", {"type": "count", "min_snapshot": sequence["sequence"]}, index)
        check(status == 200, f"node {index} returned {status} {body}")


def get_answers(cluster, dataset_name="ads", index=0):
    answers = []
    for query in QUERIES:
        status, body = cluster.query(dataset_name, query, index)
        check(status == 200, f"{query} returned {status} {body}")
        answers.append({name: body[name] for name in ("rows", "complete_until", "warnings")})
    return answers


def get_definitions(cluster):
    paths = ["/v1/datasets", *(f"{DATASET_PATH}/{name}" for name in ("reports", "loads", "deletions"))]
    tables = send_checked(cluster, "GET", DATASET_PATH + "/tables")["tables"]
    return [tables, *(send_checked(cluster, "GET", path) for path in paths)]


def check_events(cluster, expected_rows, description):
    wait_for_commits(cluster)
    content = send_checked(cluster, "GET", DATASET_PATH + "/export?format=csv").decode()
    event_ids = sorted(row["event_id"] for row in csv.DictReader(io.StringIO(content)))
    expected_ids = sorted(row[3] for row in expected_rows)
    difference = sorted(set(event_ids) ^ set(expected_ids))[:5]
    check(
        event_ids == expected_ids, f"{description}: {len(event_ids)} events, expected {len(expected_ids)}; {difference}"
    )


def run_scenario(node_count, flush_interval):
    old_binary_path = get_binary_path("USERSEQ_BIN" if IS_CONTROL else "USERSEQ_RELEASED_BIN")
    options = ["--flush-interval", flush_interval]
    with Cluster(node_count, node_options=options, thread_count=1, binary_path=old_binary_path) as cluster:
        batches = {name: generate_rows(name, 3000) for name in ("base", "live", "open", "rest", "sealed")}
        batches["corrected"] = generate_rows("corrected", 300, [3])
        paths = {name: cluster.write_file(f"{name}.csv", format_rows(rows)) for name, rows in batches.items()}
        load_arguments = ["load", "ads", paths["base"], "--idempotency-key", "base"]
        load_commit = json.loads(run_command(cluster, *load_arguments))
        send_checked(cluster, "PUT", "/v1/datasets/clock", {})
        run_command(cluster, "load", "dropped", paths["base"])
        campaigns = "campaign,advertiser\n" + "".join(f"c{index},a{index % 2}\n" for index in range(5))
        send_checked(cluster, "PUT", DATASET_PATH + "/tables/campaigns?key=campaign", campaigns)
        for tier_count in (2, 3):
            users = "user_id,tier\n" + "".join(f"u{index},t{index % tier_count}\n" for index in range(400))
            send_checked(cluster, "PUT", DATASET_PATH + "/tables/crm?key=user_id", users)
        audience = {"type": "users", "user_filters": [{"event": "purchase", "min_count": 2}]}
        send_checked(cluster, "PUT", DATASET_PATH + "/audiences/buyers", audience)
        send_checked(cluster, "PUT", DATASET_PATH + "/reports/daily", {"query": QUERIES[1]})
        link_path = send_checked(cluster, "POST", DATASET_PATH + "/reports/daily/link")["path"]
        run_command(cluster, "dataset", "time-to-live", "ads", "9000d", "--yes")
        wait_for_commits(cluster)
        backup_answers = get_answers(cluster)
        run_command(cluster, "backup", "ads", cluster.directory / "backup")

        run_command(cluster, "load-begin", "ads", "--idempotency-key", "open")
        add_arguments = ["load-add", "ads", "--load", "open", "--part", 0, paths["open"]]
        run_command(cluster, *add_arguments)
        # A commit that is refused for its conflicts leaves the load sealed.
        conflicts = cluster.write_file("conflicts.csv", format_rows({(*row[:5], "0.5") for row in batches["sealed"]}))
        run_command(cluster, "load-begin", "ads", "--idempotency-key", "sealed")
        run_command(cluster, "load-add", "ads", "--load", "sealed", "--part", 0, paths["sealed"], conflicts)
        assert cluster.run_command("load-commit", "ads", "--load", "sealed", "--parts", 1).returncode == 1
        range_options = ["--replace-from", "2026-11-03", "--replace-to", "2026-11-04", "--yes"]
        run_command(cluster, "load-begin", "ads", "--idempotency-key", "day", *range_options)
        run_command(cluster, "load-add", "ads", "--load", "day", "--part", 0, paths["corrected"])

        run_command(cluster, "dataset", "drop", "dropped", "--yes")
        selection = {"from": "2026-11-05", "to": "2026-11-06", "events": {"event": "click"}}
        keyed_requests = [
            ("/deletions", {"user_ids": ["u1", "u2"]}, "users"),
            ("/deletions", selection, "selection"),
            ("/deletions", {"before": "2026-11-02T00:00:00Z"}, "expiry"),
            ("/events", format_rows(batches["live"]), "live"),
        ]
        replies = [send_checked(cluster, "POST", DATASET_PATH + path, body, key) for path, body, key in keyed_requests]
        rows = batches["live"] | {
            row
            for row in batches["base"]
            if row[0] not in ("u1", "u2") and row[1] > "2026-11-02" and (row[1][:10], row[2]) != ("2026-11-05", "click")
        }
        check_events(cluster, rows, "before the upgrade")
        expected_answers, expected_definitions = get_answers(cluster), get_definitions(cluster)

        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        for index in range(node_count):
            answers = get_answers(cluster, index=index)
            check(answers == expected_answers, f"node {index} answers {answers}, expected {expected_answers}")
        definitions = get_definitions(cluster)
        for dataset in expected_definitions[1]["datasets"]:
            dataset["has_rounded_identities"] = True
        check(definitions == expected_definitions, f"the catalog has {definitions}, expected {expected_definitions}")
        send_checked(cluster, "GET", link_path)
        for (path, body, key), expected_reply in zip(keyed_requests, replies):
            reply = send_checked(cluster, "POST", DATASET_PATH + path, body, key)
            check(reply == expected_reply, f"the repeated request {key!r} returned {reply}, expected {expected_reply}")
        commit = json.loads(run_command(cluster, *load_arguments))
        check(commit == load_commit, f"the repeated load returned {commit}, expected {load_commit}")
        check_events(cluster, rows, "after the repeated requests")

        run_command(cluster, *add_arguments)
        run_command(cluster, "load-add", "ads", "--load", "open", "--part", 1, paths["rest"])
        run_command(cluster, "load-commit", "ads", "--load", "open", "--parts", 2)
        run_command(cluster, "load-commit", "ads", "--load", "sealed", "--parts", 1, "--on-conflict", "keep-first")
        run_command(cluster, "load-commit", "ads", "--load", "day", "--parts", 1)
        rows -= {row for row in batches["base"] if row[1].startswith("2026-11-03")}
        rows |= batches["open"] | batches["rest"] | batches["sealed"] | batches["corrected"]
        check_events(cluster, rows, "after the commits of the loads")

        run_command(cluster, "restore", "copy", cluster.directory / "backup")
        wait_for_commits(cluster)
        answers = get_answers(cluster, "copy")
        check(answers == backup_answers, f"the restored backup answers {answers}, expected {backup_answers}")
        run_command(cluster, "dataset", "compact", "ads")
        cluster.stop()
        cluster.node_options = ["--flush-interval", "1s", "--snapshot-retention", "1s"]
        cluster.start()
        check_events(cluster, rows, "after a compaction and a restart")
        purge_path = f"/v1/cluster/purges/{replies[2]['sequence']}"
        try:
            wait_until(lambda: send_checked(cluster, "GET", purge_path)["is_complete"], 120, "the purge")
        except TimeoutError as error:
            check(False, f"{error}: {send_checked(cluster, 'GET', purge_path)}")


def case():
    for node_count, flush_interval in ((1, "10m"), (4, "10m"), (4, "1s")):
        run_scenario(node_count, flush_interval)


run_case(case)
