"""The reference model of history_check.py, and the checks of a recorded history. Promise ids label the violations."""

import bisect
import collections
import functools
import itertools
import json
import zlib
from datetime import UTC, datetime

HOUR = 3_600_000_000
DAY = 86_400_000_000
BASE_TIME = int(datetime(2026, 6, 1, tzinfo=UTC).timestamp()) * 1_000_000
TYPES = ["impression", "click", "page_view", "purchase"]
TYPE_RANKS = {name: rank for rank, name in enumerate(TYPES + ["ping"])}
QUERY_NAMES = [
    "count",
    "funnel",
    "retention",
    "paths",
    "attribution",
    "frequency",
    "users",
    "timeline",
    "lookup",
    "crm",
    "audience",
]
WRITE_KINDS = ("batch", "load", "deletion", "table", "audience", "drop")


@functools.cache
def format_time(microseconds):
    return datetime.fromtimestamp(microseconds // 1_000_000, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


@functools.cache
def parse_time(text):
    return round(datetime.fromisoformat(text).timestamp() * 1e6)


def build_query(name, parameter):
    return {
        "count": {"type": "count", "breakdown": ["event_type", "c"], "sum": "v"},
        "funnel": {
            "type": "funnel",
            "window": "12h",
            "steps": [{"event": "impression"}, {"event": "click"}, {"event": "purchase"}],
        },
        "retention": {
            "type": "retention",
            "start": {"event": "impression"},
            "return": {"event": "purchase"},
            "periods": 3,
        },
        "paths": {"type": "paths", "anchor": {"event": "click"}, "events": {"event": TYPES}, "depth": 3, "limit": 1000},
        "attribution": {
            "type": "attribution",
            "conversion": {"event": "purchase"},
            "value": "v",
            "breakdown": ["c"],
            "touches": [{"event": "click", "lookback": "1d"}],
            "models": ["last_touch"],
        },
        "frequency": {"type": "frequency", "events": {"event": "page_view"}, "max_frequency": 20},
        "users": {"type": "users", "limit": 1000},
        "timeline": {"type": "timeline", "user_id": parameter, "events": {"event": TYPES}, "limit": 10000},
        "lookup": {"type": "count", "breakdown": ["lookup.g"], "sum": "v"},
        "crm": {"type": "count", "breakdown": ["crm.g"], "sum": "v"},
        "audience": {"type": "count", "breakdown": [f"{parameter}.is_member"], "sum": "v"},
    }[name]


def count_groups(events, get_group):
    totals = collections.Counter()
    for event in events:
        group = get_group(event)
        totals[group, "events"] += 1
        totals[group, "users"] = 1
        totals[group, "sum"] += event[4].get("v", 0)
    return totals


def analyze_user(name, user, events, table):
    """Return one user's additive share of a query. An event is (timestamp, type rank, id, type, properties)."""
    totals = collections.Counter()
    times = {event_type: [event[0] for event in events if event[3] == event_type] for event_type in TYPES}
    if name == "count":
        return count_groups(events, lambda event: (event[3], event[4].get("c")))
    if name == "lookup":
        return count_groups(events, lambda event: (table.get(event[4].get("c")),))
    if name in ("crm", "audience"):
        return count_groups(events, lambda _: (table,))
    if name == "users":
        totals[user] = len(events)
    elif name == "frequency" and times["page_view"]:
        totals[min(len(times["page_view"]), 20) - 1] = 1
        totals["events"] = len(times["page_view"])
    elif name == "funnel":
        for start in times["impression"]:
            totals[0], time = 1, start
            for step, event_type in ((1, "click"), (2, "purchase")):
                index = bisect.bisect_left(times[event_type], time)
                if index == len(times[event_type]) or times[event_type][index] > start + 12 * HOUR:
                    break
                totals[step], time = 1, times[event_type][index]
    elif name == "retention" and times["impression"]:
        start = times["impression"][0]
        cohort = format_time(start)[:10]
        totals[cohort, "size"] = 1
        for time in times["purchase"]:
            if time >= start and time // DAY - start // DAY <= 3:
                totals[cohort, time // DAY - start // DAY] = 1
    elif name == "paths" and times["click"]:
        labels = itertools.dropwhile(
            lambda label: label != "click", (event[3] for event in events if event[3] != "ping")
        )
        totals[tuple(label for label, _ in itertools.islice(itertools.groupby(labels), 4))] = 1
    elif name == "attribution":
        touch = None
        for event in events:
            if event[3] == "click":
                touch = event
            elif event[3] == "purchase":
                group = (touch[4].get("c"),) if touch and event[0] - touch[0] <= DAY else "unattributed"
                totals[group, "conversions"] += 1
                totals[group, "value"] += event[4].get("v", 0)
    return totals


def flatten_answer(name, reply):
    rows = reply["rows"]
    if name in ("count", "lookup", "crm", "audience"):
        return {(tuple(row["group"]), field): row[field] for row in rows for field in ("events", "users", "sum")}
    if name == "users":
        return {row["user_id"]: row["events"] for row in rows}
    if name == "frequency":
        return {**dict(enumerate(rows[0]["users"])), "events": rows[0]["events"]}
    if name == "funnel":
        return dict(enumerate(rows[0]["users"]))
    if name == "retention":
        return {
            (row["cohort"], period): count
            for row in rows
            for period, count in [("size", row["cohort_size"]), *enumerate(row["users"])]
        }
    if name == "paths":
        return {tuple(row["path"]): row["users"] for row in rows}
    if name == "timeline":
        return {
            index: (parse_time(row["timestamp"]), row["event_type"], row["event_id"], row["properties"])
            for index, row in enumerate(rows)
        }
    entries = [(tuple(row["group"]), row) for row in rows] + [("unattributed", reply["unattributed"])]
    return {(group, field): row[field] for group, row in entries for field in ("conversions", "value")}


def identify_rows(commit):
    """Yield (user, identity, properties, the columns of its part). A row without an id is numbered in its source."""
    for slices in commit.get("parts") or [[(commit["key"], commit["rows"])]]:
        columns = {name for _, rows in slices for row in rows for name, _ in row[4]}
        for source, rows in slices:
            occurrences = collections.Counter()
            for row in rows:
                user, timestamp, event_type, event_id, properties = row
                occurrences[row] += 1
                identity = (timestamp, event_type, event_id or (source, properties, occurrences[row]))
                yield user, identity, properties, columns


class DatasetModel:
    def __init__(self):
        self.users, self.tables, self.cache, self.latest_timestamp = {}, {}, {}, None

    def edit_user(self, user):
        self.cache.pop(user, None)
        return self.users.setdefault(user, {})

    def list_events(self, user):
        cache = self.cache.setdefault(user, {})
        if "events" not in cache:
            events = [
                (
                    timestamp,
                    TYPE_RANKS[event_type],
                    int(event_id) if isinstance(event_id, str) else 0,
                    event_type,
                    dict(properties),
                )
                for (timestamp, event_type, event_id), properties in self.users.get(user, {}).items()
            ]
            cache["events"] = sorted(events, key=lambda event: event[:3])
        return cache["events"]

    def select_stored(self, identities):
        return {(user, identity) for user, identity in identities if identity in self.users.get(user, ())}

    def delete_events(self, is_deleted):
        for user, events in self.users.items():
            for identity in [identity for identity, properties in events.items() if is_deleted(identity, properties)]:
                del self.edit_user(user)[identity]

    def apply_commit(self, commit, saved_values):
        kind = commit["kind"]
        if kind in ("batch", "load"):
            self.latest_timestamp = max(self.latest_timestamp or 0, *(row[1] for row in commit["rows"]))
        if kind == "batch":
            for user, identity, properties, _ in identify_rows(commit):
                self.edit_user(user).setdefault(identity, properties)
        elif kind == "load":
            for user, identity in saved_values.get(commit["key"], ()):
                self.edit_user(user).pop(identity, None)
            for user, identity, properties, columns in {
                row[:2]: row for row in reversed(list(identify_rows(commit)))
            }.values():
                events = self.edit_user(user)
                kept_values = [item for item in events.get(identity, ()) if item[0] not in columns]
                events[identity] = tuple(sorted([*properties, *kept_values]))
        elif kind == "table":
            self.tables[commit["name"]] = dict(commit["rows"])
        elif kind == "audience":
            self.tables[commit["key"]] = dict.fromkeys(saved_values[commit["key"]], True)
        elif kind == "drop":
            self.__init__()
        elif commit["deletion"][0] == "users":
            for user in commit["deletion"][1]:
                self.edit_user(user).clear()
                [table.pop(user, None) for name, table in self.tables.items() if name != "lookup"]
        else:
            _, start, end, event_type, bound = commit["deletion"]
            self.delete_events(
                lambda identity, properties: (
                    start <= identity[0] < end
                    and event_type in (None, identity[1])
                    and (bound is None or dict(properties).get("v", 0) > bound)
                )
            )

    def compute_answer(self, name, parameter):
        if name == "timeline":
            return dict(
                enumerate(
                    (event[0], event[3], str(event[2]), event[4])
                    for event in self.list_events(parameter)
                    if event[3] != "ping"
                )
            )
        totals, table = collections.Counter(), self.tables.get(parameter if name == "audience" else name, {})
        for user in self.users:
            events = self.list_events(user)
            value = table if name == "lookup" else table.get(user, False if name == "audience" else None)
            cache_key = (name, tuple(value.items()) if name == "lookup" else value)
            if cache_key not in self.cache[user]:
                self.cache[user][cache_key] = analyze_user(name, user, events, value)
            totals.update(self.cache[user][cache_key])
        return totals

    def count_rows(self):
        return collections.Counter(
            (user, timestamp, event_type, event_id if isinstance(event_id, str) else None, properties)
            for user, events in self.users.items()
            for (timestamp, event_type, event_id), properties in events.items()
        )


def parse_export(content):
    rows = collections.Counter()
    for line in zlib.decompress(content).splitlines():
        row = {
            name: value
            for name, value in json.loads(line).items()
            if value is not None and name not in ("_occurrence", "_generated_id")
        }
        user, timestamp, event_type, event_id = (
            str(row.pop("user_id")),
            parse_time(row.pop("timestamp")),
            row.pop("event_type"),
            row.pop("event_id", None),
        )
        rows[user, timestamp, event_type, event_id and str(event_id), tuple(sorted(row.items()))] += 1
    return rows


class HistoryChecker:
    def __init__(self, record):
        self.faults = [entry for entry in record if entry["kind"] == "fault"]
        self.requests = sorted((entry for entry in record if entry["kind"] != "fault"), key=lambda entry: entry["end"])
        self.check_counts, self.violations, self.commits = collections.Counter(), collections.defaultdict(list), {}
        self.reads = [
            entry for entry in self.requests if entry["kind"] in ("query", "export") and entry["status"] == 200
        ]

    def expect(self, label, condition, entry=None, describe=lambda: ""):
        self.check_counts[label] += 1
        if not condition:
            context = ""
            if entry:
                fault = next(
                    (
                        f"{fault['name']}{fault['nodes']}+{entry['start'] - fault['start']:.1f}"
                        for fault in reversed(self.faults)
                        if fault["start"] <= entry["end"]
                    ),
                    "",
                )
                context = (
                    f"{format_time(int(entry['start'] * 1e6))[11:]} {entry['end'] - entry['start']:.1f}s {fault} node {entry['node']} {entry['kind']} "
                    f"{entry['dataset']} {entry.get('name', '')} {entry.get('options', '')} {entry['status']}"
                )
            self.violations[label].append(f"{context} {describe()}"[:650])

    def check_writes(self):
        first_starts, uncertain = {}, {}
        for entry in sorted(self.requests, key=lambda entry: entry["start"]):
            first_starts.setdefault((entry["kind"], entry.get("key")), entry["start"])
        for entry in self.requests:
            if entry["kind"] == "reused_key" and entry["status"] in (200, 409):
                self.expect("a reused key gets 409", entry["status"] == 409, entry)
            if entry["kind"] in WRITE_KINDS and entry["status"] == 200:
                commit = self.commits.setdefault(
                    entry["key"], {**entry, "first_start": first_starts[entry["kind"], entry["key"]]}
                )
                self.expect("one sequence per key", commit["reply"]["sequence"] == entry["reply"]["sequence"], entry)
            elif entry["kind"] in WRITE_KINDS and entry["status"] != 429 and entry["kind"] != "audience":
                uncertain[entry["key"]] = entry
        for key, entry in uncertain.items():
            self.expect("every retried write succeeds", key in self.commits, entry, lambda: entry["reply"])
        commits = sorted(self.commits.values(), key=lambda commit: commit["end"])
        self.expect("distinct sequences", len({commit["reply"]["sequence"] for commit in commits}) == len(commits))
        end_times, maxima = (
            [commit["end"] for commit in commits],
            [0, *itertools.accumulate((commit["reply"]["sequence"] for commit in commits), max)],
        )
        self.get_acknowledged_sequence = lambda time: maxima[bisect.bisect_left(end_times, time)]
        for commit in commits:
            self.expect(
                "real-time order",
                commit["reply"]["sequence"] > self.get_acknowledged_sequence(commit["first_start"]),
                commit,
            )
        for entry in self.requests:
            if (
                entry["kind"] == "begin"
                and entry["status"] == 200
                and entry["reply"].get("replaced_snapshot") is not None
            ):
                self.expect(
                    "replaced_snapshot",
                    entry["reply"]["replaced_snapshot"]
                    >= self.get_acknowledged_sequence(first_starts["begin", entry["key"]]),
                    entry,
                )
            if entry["kind"] == "deletions" and entry["dataset"] == "ttl" and entry["status"] == 200:
                for deletion in entry["reply"]["deletions"]:
                    if deletion.get("before"):
                        self.commits[deletion["sequence"]] = {
                            "kind": "deletion",
                            "dataset": "ttl",
                            "reply": deletion,
                            "first_start": 0,
                            "end": 0,
                            "deletion": ("range", 0, parse_time(deletion["before"]), None, None),
                        }

    def check_snapshots(self):
        returned, return_times = collections.defaultdict(lambda: ([], [0])), collections.defaultdict(list)
        expiries = sorted(
            (commit["reply"]["sequence"], commit["deletion"][2])
            for key, commit in self.commits.items()
            if isinstance(key, int)
        )
        for entry in self.reads:
            reply, options = entry["reply"], entry["options"]
            if "snapshot" in options:
                self.expect("snapshot is obeyed", reply["snapshot"] == options["snapshot"], entry)
            else:
                times, maxima = returned[entry["node"]]
                previous = maxima[bisect.bisect_left(times, entry["start"])]
                self.expect(
                    "monotonic snapshots",
                    reply["snapshot"] >= previous,
                    entry,
                    lambda: f"{reply['snapshot']} after {previous}",
                )
                times.append(entry["end"])
                maxima.append(max(maxima[-1], reply["snapshot"]))
                return_times[reply["snapshot"]].append(entry["end"])
            if "min_snapshot" in options:
                self.expect("min_snapshot", reply["snapshot"] >= options["min_snapshot"], entry)
            if entry["kind"] == "query":
                watermark = parse_time(reply["watermark"]) / 1e6
                self.expect(
                    "watermark",
                    self.get_acknowledged_sequence(watermark) <= reply["snapshot"] and watermark <= entry["end"],
                    entry,
                    lambda: reply["watermark"],
                )
                self.expect(
                    "lag_seconds",
                    entry["start"] - 0.01 <= watermark + reply["lag_seconds"] <= entry["end"] + 0.01,
                    entry,
                    lambda: (reply["watermark"], reply["lag_seconds"]),
                )
                index = bisect.bisect_right(expiries, (reply["snapshot"], 1e30))
                self.expect("no early expiry", index == 0 or expiries[index - 1][1] / 1e6 <= entry["end"] - 60, entry)
        for entry in self.requests:
            if entry["kind"] in ("query", "export") and "snapshot" in entry["options"] and entry["status"] != 0:
                is_recent = any(
                    entry["end"] - 60 < time < entry["start"] for time in return_times[entry["options"]["snapshot"]]
                )
                is_before_creation = entry["status"] == 410 and self.may_predate_creation(entry)
                self.expect(
                    "a snapshot lasts a minute",
                    not (is_recent and entry["status"] == 410) or is_before_creation,
                    entry,
                    lambda: entry["reply"],
                )

    def may_predate_creation(self, entry):
        """Return whether the dataset of `entry` may have been created after the requested snapshot.

        A creation reports no sequence, so the first write after it is the bound. For the first creation, so is an answer.
        """
        commits = [commit for commit in self.commits.values() if commit["dataset"] == entry["dataset"]]
        write_sequences = [commit["reply"]["sequence"] for commit in commits if commit["kind"] != "drop"]
        snapshots = [read["reply"]["snapshot"] for read in self.reads if read["dataset"] == entry["dataset"]]
        return all(sequence > entry["options"]["snapshot"] for sequence in write_sequences + snapshots) or any(
            commit["kind"] == "drop"
            and commit["first_start"] <= entry["end"]
            and not any(
                commit["reply"]["sequence"] < sequence <= entry["options"]["snapshot"] for sequence in write_sequences
            )
            for commit in commits
        )

    def check_statuses(self):
        creation_times = [
            entry["end"]
            for entry in self.requests
            if entry["kind"] == "create" and entry["dataset"] == "cycle" and entry["status"] == 200
        ]
        drop_intervals = [
            (commit["first_start"], next((time for time in creation_times if time > commit["end"]), float("inf")))
            for commit in self.commits.values()
            if commit["kind"] == "drop"
        ]
        for fault in self.faults:
            self.expect("recovery", "failure" not in fault, None, lambda: fault)
            if fault["is_survivable"]:
                self.check_progress(fault)
        for entry in self.requests:
            status = entry["status"]
            is_dropped = entry["dataset"] == "cycle" and any(
                start <= entry["end"] and entry["start"] <= end for start, end in drop_intervals
            )
            is_expected = (status == 404 and is_dropped) or (
                status == 409 and entry["kind"] in ("reused_key", "audience")
            )
            self.expect(
                "no 4xx or 500", status in (0, 200, 410, 429, 503, 504) or is_expected, entry, lambda: entry["reply"]
            )
            faults = [
                fault
                for fault in self.faults
                if fault["start"] <= entry["end"] and entry["start"] <= fault["recovery_time"]
            ]
            if entry["kind"] == "query" and all(
                fault["is_survivable"] and entry["node"] not in fault["nodes"] for fault in faults
            ):
                self.expect(
                    "queries on unaffected nodes", status in (200, 410) or is_expected, entry, lambda: entry["reply"]
                )

    def check_progress(self, fault):
        """Check that batches commit and become visible during `fault`, and print any stall above 12 s."""
        entries = [
            entry for entry in self.requests if fault["start"] < entry["end"] < fault["end"] and entry["status"] == 200
        ]
        entries = [entry for entry in entries if entry["node"] not in fault["nodes"]] or entries
        stalls = {}
        for kind in ("batch", "load"):
            times = [fault["start"], *(entry["end"] for entry in entries if entry["kind"] == kind), fault["end"]]
            stalls[kind] = round(max(later - earlier for earlier, later in itertools.pairwise(times)))
        stalls["lag"] = round(
            max(
                [0]
                + [
                    entry["reply"]["lag_seconds"]
                    for entry in entries
                    if entry["kind"] == "query" and "snapshot" not in entry["options"]
                ]
            )
        )
        self.expect(
            "progress within two minutes", max(stalls["batch"], stalls["lag"]) < 120, None, lambda: (fault, stalls)
        )
        if max(stalls.values()) > 12:
            print(f"stall in {fault['name']}{fault['nodes']} of {fault['end'] - fault['start']:.0f} s: {stalls}")

    def check_contents(self, dataset):
        steps, saved_values, model = [], {}, DatasetModel()
        # For each load whose commit has begun: its identities, those that were stored throughout, and those that ever were.
        committing_loads = {}
        for commit in self.commits.values():
            if commit["dataset"] == dataset:
                steps.append((commit["reply"]["sequence"], 0, commit))
                if (base := commit.get("replaced_snapshot") or commit.get("source_snapshot")) is not None:
                    steps.append((base, 1, commit))
                if commit["kind"] == "load":
                    steps.append((self.get_acknowledged_sequence(commit["first_start"]), 3, commit))
        steps += [(entry["reply"]["snapshot"], 2, entry) for entry in self.reads if entry["dataset"] == dataset]
        for sequence, role, entry in sorted(steps, key=lambda step: step[:2]):
            if role == 0:
                if entry["kind"] == "load":
                    self.check_load_counts(entry)
                    _, always_stored, ever_stored = committing_loads.pop(entry["key"])
                    self.expect(
                        "replaced_count",
                        len(always_stored) <= entry["reply"]["replaced_count"] <= len(ever_stored),
                        entry,
                        lambda: (entry["reply"], len(always_stored), len(ever_stored)),
                    )
                if entry["kind"] == "audience":
                    self.expect("audience size", entry["reply"]["row_count"] == len(saved_values[entry["key"]]), entry)
                model.apply_commit(entry, saved_values)
                for identities, always_stored, ever_stored in committing_loads.values():
                    if entry["kind"] == "batch":
                        ever_stored |= identities & {row[:2] for row in identify_rows(entry)}
                    else:
                        always_stored &= (stored := model.select_stored(identities))
                        ever_stored |= stored
            elif role == 3:
                identities = {row[:2] for row in identify_rows(entry)}
                committing_loads[entry["key"]] = (
                    identities,
                    model.select_stored(identities),
                    model.select_stored(identities),
                )
            elif role == 1 and entry["kind"] == "audience":
                saved_values[entry["key"]] = [
                    user
                    for user in model.users
                    if any(event[3] == "purchase" and event[4].get("v") == 4 for event in model.list_events(user))
                ]
            elif role == 1:
                start, end = entry["replaced_range"]
                saved_values[entry["key"]] = [
                    (user, identity)
                    for user, events in model.users.items()
                    for identity in events
                    if start <= identity[0] < end
                ]
            else:
                self.check_read(model, sequence, entry)

    def check_load_counts(self, entry):
        first_rows, expected, reply = {}, collections.Counter(), entry["reply"]
        for user, identity, properties, _ in identify_rows(entry):
            previous = first_rows.get((user, identity))
            expected["stored" if previous is None else "duplicate" if previous == properties else "conflict"] += 1
            first_rows.setdefault((user, identity), properties)
        actual = collections.Counter(
            stored=reply["inserted_count"] + reply["replaced_count"],
            duplicate=reply["duplicate_count"],
            conflict=reply["conflict_count"],
        )
        self.expect("load counts", +actual == expected, entry, lambda: (expected, actual))

    def check_read(self, model, sequence, entry):
        reply = entry["reply"]
        if entry["kind"] == "export":
            actual, expected, label = parse_export(reply["content"]), model.count_rows(), "export"
            is_empty = not actual
        else:
            actual, expected, label = (
                flatten_answer(entry["name"], reply),
                model.compute_answer(entry["name"], entry["parameter"]),
                f"{entry['name']}",
            )
            is_empty = reply["stats"]["event_count"] == 0
        if (
            is_empty
            and entry["dataset"] == "cycle"
            and any(
                commit["kind"] == "drop"
                and commit["reply"]["sequence"] > sequence
                and commit["first_start"] < entry["end"]
                for commit in self.commits.values()
            )
        ):
            return
        differences = [
            (key, actual.get(key, 0), expected.get(key, 0))
            for key in {*actual, *expected}
            if actual.get(key, 0) != expected.get(key, 0)
        ]
        self.expect(
            label,
            not differences,
            entry,
            lambda: f"snapshot {sequence}: {len(differences)} (key, actual, expected): {differences[:3]}",
        )
        if entry["kind"] == "query":
            event_count = sum(map(len, model.users.values()))
            self.expect(
                "event_count",
                reply["stats"]["event_count"] == event_count,
                entry,
                lambda: (sequence, reply["stats"]["event_count"], event_count),
            )
            expected_time = model.latest_timestamp and min(model.latest_timestamp, parse_time(reply["watermark"]))
            self.expect(
                "complete_until",
                (reply["complete_until"] and parse_time(reply["complete_until"])) == expected_time,
                entry,
                lambda: (sequence, reply["complete_until"], expected_time and format_time(expected_time)),
            )


def check_history(checker):
    """Print the counts of operations, checks and violations. Return 1 if there is a violation, else 0."""
    checker.check_writes()
    checker.check_snapshots()
    checker.check_statuses()
    for dataset in sorted({entry["dataset"] for entry in checker.requests}):
        checker.check_contents(dataset)
    print(
        "requests:",
        json.dumps(
            dict(
                sorted(collections.Counter(f"{entry['kind']} {entry['status']}" for entry in checker.requests).items())
            )
        ),
    )
    print("commits:", json.dumps(collections.Counter(commit["kind"] for commit in checker.commits.values())))
    print("checks:", json.dumps(checker.check_counts))
    for label, messages in checker.violations.items():
        print(f"VIOLATION {label}: {len(messages)}", *messages[:: len(messages) // 6 + 1], sep="\n    ")
    return int(bool(checker.violations))
