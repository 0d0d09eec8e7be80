"""A lookup table of a `string` property fails every query after the upgrade, if two of its keys spell one date.

Steps: with USERSEQ_RELEASED_BIN, load NDJSON events whose newsletter campaigns are the strings "2026-03-13", "13.03.2026" and
"spring", and put a table that gives each its advertiser. Query it, upgrade, and query it again. Put it again, and query it.
Got: the first query is right. The others get 400 'the keys "2026-03-13" and "13.03.2026" are one value of type string', although
a breakdown lists them as two values and each event has an exact key. The second put exits with 0.
Expected: the same answer after the upgrade. docs/tables.md allows this failure only if a later type merges two keys; this
property has always been a `string`. Dropping a key, as the error advises, loses its events or gives them the wrong advertiser.
Cause: `LookupTable::index_aliases` (crates/engine/src/derived/lookup_table.rs) records a conflict if the date reading of a key is
another exact key. Only a padded integer is exempt.
Control: the second campaign is "14.03.2026".
Needs: USERSEQ_RELEASED_BIN.
"""

import json

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until

ADVERTISERS = {"2026-03-13": "acme", "14.03.2026" if IS_CONTROL else "13.03.2026": "zenith", "spring": "orbit"}


def query_advertisers(cluster):
    query = {"type": "count", "breakdown": ["campaign", "campaigns.advertiser"]}
    wait_until(lambda: cluster.query("ads", query)[0] in (200, 400), 30, "the node to answer")
    status, body = cluster.query("ads", query)
    return dict(row["group"] for row in body["rows"]) if status == 200 else body


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        event = {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "click"}
        events = "\n".join(json.dumps({**event, "campaign": campaign}) for campaign in ADVERTISERS)
        cluster.run_command("load", "ads", cluster.write_file("events.ndjson", events)).check_returncode()
        rows = "\n".join(json.dumps({"campaign": key, "advertiser": name}) for key, name in ADVERTISERS.items())
        path = cluster.write_file("campaigns.ndjson", rows)
        put_arguments = ["table", "put", "ads", "campaigns", path, "--key", "campaign"]
        cluster.run_command(*put_arguments).check_returncode()
        assert query_advertisers(cluster) == ADVERTISERS
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        answers = [query_advertisers(cluster)]
        exit_code = cluster.run_command(*put_arguments).returncode
        answers.append(query_advertisers(cluster))
        check(answers == [ADVERTISERS] * 2, f"after the upgrade, and after a put with exit {exit_code}: {answers}")


run_case(case)
