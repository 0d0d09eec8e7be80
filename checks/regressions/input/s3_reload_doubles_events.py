"""Loading the same S3 location again doubles its events once a property has been declared.

Steps: the dataset exists, and the 50 rows have no `event_id`.
1. `country=de/a.csv` is loaded while the dataset lacks `country`. The load is repeated with `--add-columns`.
2. `a.csv` has the country `N/A` while `country` is `unknown`. It is declared `string`, and the load is repeated.
Got: exit status 0 and 100 events in both cases. The same files from a local directory are refused, and 50 events stay.
Expected: 50 events. docs/loading.md: "loading a file twice adds nothing, in whatever format and after any widening",
and "The same lookup refuses a file whose `NA` was null, once its property has become a `string`."
Cause: the command line always runs the lookup (crates/loader/src/lib.rs:109). A node runs it only for a dataset with an
upgrade time (crates/server/src/http/reload.rs:11), so it never does for one that this release created. `POST D/events`
has the same gap.
Control: the files are loaded from a local directory.
Needs: s3_server.py.
"""

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, run_case

HEADER, ROW_COUNT = "user_id,timestamp,event_type", 50


def format_csv(header_suffix, row_suffix):
    rows = "".join(f"user{index},2026-11-01T10:00:00Z,click{row_suffix}\n" for index in range(ROW_COUNT))
    return f"{HEADER}{header_suffix}\n{rows}"


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"


def case():
    scenarios = [("directory", "country=de/a.csv", "", "", ""), ("null_word", "a.csv", ",country", ",N/A", ",")]
    with S3Server() as server, Cluster(node_options=["--allow-location", BUCKET_URL]) as cluster:
        problems = []
        for dataset, key, header_suffix, row_suffix, first_suffix in scenarios:
            content = format_csv(header_suffix, row_suffix)
            server.objects[f"{dataset}/{key}"] = content.encode()
            cluster.write_file(f"{dataset}/{key}", content)
            location = cluster.directory / dataset if IS_CONTROL else f"{BUCKET_URL}/{dataset}/"
            first_content = f"{HEADER}{header_suffix}\nana,2026-10-01,view{first_suffix}\n"
            first_path = cluster.write_file("first.csv", first_content)
            run_checked_command(cluster, "load", dataset, first_path)
            run_checked_command(cluster, "load", dataset, location)
            if dataset == "null_word":
                run_checked_command(cluster, "dataset", "put", dataset, "country=string")
            result = cluster.run_command("load", dataset, location, "--add-columns")
            snapshot = cluster.request("GET", f"/v1/datasets/{dataset}/tables")[1]["snapshot"]
            query = {"type": "count", "events": {"event": "click"}, "min_snapshot": snapshot}
            event_count = cluster.query(dataset, query)[1]["rows"][0]["events"]
            if event_count != ROW_COUNT:
                problems.append(f"{dataset}: exit status {result.returncode}, {event_count} events of {ROW_COUNT} rows")
        check(not problems, "; ".join(problems))


run_case(case)
