"""In a CSV file that quotes every field, the ids `7` and `7.0` merge beside `07`, even with `--float-labels text`.

Steps: load a file as pandas writes it with `QUOTE_ALL`, whose three rows differ only in the user ids `7`, `7.0` and `07`. Load
it without options, and into another dataset with `--float-labels text`. With --control, no field is quoted.

Got: exit 0 both times. The dataset has two users, and one of the three events is dropped as a duplicate.
Expected: an error without the option, and three users with it. docs/loading.md: "in a row whose timestamp is quoted, quotes
change nothing about that. Beside ids such as `07` or `1.10` it needs `--float-labels`."

Cause: `get_key` (crates/formats/src/builder.rs:227) reads a quoted id as a bare one if the timestamp is quoted, but
`LabelEvidence::observe_id` (crates/formats/src/parse/respell.rs:60) ignores quoted cells. `has_text_id` stays false, so
`respell_key` neither asks for the option nor observes it.
"""

from harness import IS_CONTROL, Cluster, check, run_case

USER_IDS = ["07", "7", "7.0"]


def case():
    rows = [("user_id", "timestamp", "event_type", "event_id")]
    rows += [(user_id, "2026-03-01T10:00:00Z", "click", "first") for user_id in USER_IDS]
    quote = "" if IS_CONTROL else '"'
    content = "".join(",".join(quote + field + quote for field in row) + "\n" for row in rows)
    with Cluster(1) as cluster:
        path, failures = cluster.write_file("events.csv", content), []
        for dataset_name, options in (("default", []), ("text", ["--float-labels", "text"])):
            result = cluster.run_command("load", dataset_name, path, *options)
            if result.returncode != 0:
                assert not options and "--float-labels" in result.stderr, result.stderr
                continue
            status, reply = cluster.query(dataset_name, {"type": "users"})
            assert status == 200, reply
            user_ids = sorted(row["user_id"] for row in reply["rows"])
            if user_ids != USER_IDS:
                failures.append(f"options {options}: users {user_ids}, {result.stdout.strip()}")
        check(not failures, f"expected the users {USER_IDS}: {failures}")


run_case(case)
