"""The parts of one load read the same field in two ways, because each has its own evidence.

Steps: one part has the `string` `120.0` and another `120.0` and `119.0.1`; likewise the `decimal` `1.250` and `"3,5"`. They are
added with `load-add`, and loaded as S3 objects.
Got: exit 0, and three groups: 120 beside 120.0, and 1.25 beside 1250.
Expected: two groups, as from local files. `load-add` may instead refuse a part, and name the option that settles it.
Control: the files are loaded from a local directory.
Needs: s3_server.py.
"""

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, run_case

CASES = {
    "string": ["120.0", "119.0.1"],
    "decimal": ["1.250", '"3,5"'],
}


def format_csv(user_prefix, fields):
    rows = "".join(f"{user_prefix}{index},2026-11-02,click,{field}\n" for index, field in enumerate(fields))
    return f"user_id,timestamp,event_type,value\n{rows}"


def count_groups(cluster, dataset):
    return len(cluster.query(dataset, {"type": "count", "breakdown": ["value"]})[1]["rows"])


def add_parts(cluster, dataset, paths):
    """Return the result of the first step that fails, or else of the commit."""
    steps = [
        ("load-begin", dataset, "--idempotency-key", "parts"),
        *(("load-add", dataset, "--load", "parts", "--part", str(index), path) for index, path in enumerate(paths)),
        ("load-commit", dataset, "--load", "parts", "--parts", str(len(paths))),
    ]
    for step in steps:
        if (result := cluster.run_command(*step)).returncode != 0:
            break
    return result


def case():
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        problems = []
        for property_type, fields in CASES.items():
            files = {
                f"{property_type}/0.csv": format_csv("a", fields[:1]),
                f"{property_type}/1.csv": format_csv("b", fields),
            }
            server.objects.update({key: content.encode() for key, content in files.items()})
            paths = [cluster.write_file(key, content) for key, content in files.items()]
            for method in ["local"] if IS_CONTROL else ["s3", "parts"]:
                dataset = f"{method}_{property_type}"
                cluster.run_command("dataset", "put", dataset, f"value={property_type}").check_returncode()
                if method == "parts":
                    result = add_parts(cluster, dataset, paths)
                    if "--float-labels" in result.stderr or "--decimal-separator" in result.stderr:
                        continue
                else:
                    locations = paths if IS_CONTROL else [f"{BUCKET_URL}/{property_type}/"]
                    result = cluster.run_command("load", dataset, *locations)
                if result.returncode != 0 or count_groups(cluster, dataset) != 2:
                    problems.append(f"{dataset}: {count_groups(cluster, dataset)} groups {result.stderr.strip()}")
        check(not problems, "; ".join(problems))


run_case(case)
