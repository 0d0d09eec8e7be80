"""The parts of one load are read alike."""

from support.harness import Cluster
from support.s3_server import BUCKET_URL, S3Server


def test_failed_part_does_not_get_its_corrected_file_refused():
    """A failed part does not get its corrected file refused.

    Steps: part 0 is two concatenated CSV files with dates such as `13/03/2026`, so it repeats the header after the
    first slice. `load-add` fails on that row. Add the file without that line as part 0, and a valid file as part 1.
    """
    header = "user_id,timestamp,event_type,event_id,signup_date\n"
    # More than one slice.
    row_count = 2_500_000
    rows = "".join(f"{index},1793520000,click,1,13/03/2026\n" for index in range(row_count))
    last_row = "ana,1793520000,click,1,14/03/2026\n"
    with Cluster(1) as cluster:

        def add_part(part, content):
            path = cluster.write_file(f"part-{part}.csv", header + content)
            return cluster.run_command("load-add", "ads", "--load", "night", "--part", part, path)

        cluster.run_command("dataset", "put", "ads", "signup_date=string", check=True)
        cluster.run_command("load-begin", "ads", "--idempotency-key", "night", check=True)
        result = add_part(0, (rows + header) + last_row)
        assert 'column "timestamp"' in result.stderr, result
        results = [add_part(0, rows + last_row), add_part(1, last_row.replace("ana", "ben"))]
        errors = [result.stderr for result in results if result.returncode]
        assert not errors, f"valid parts are refused: {errors}"


def test_load_add_does_not_depend_on_order_of_parts():
    """`load-add` does not depend on the order of parts.

    Steps: declare `os_version` a `string`. Add a part with `13.0` and `14.0`, one with an empty column, and one with
    `17.1`.
    """
    parts = [["13.0", "14.0"], [""], ["17.1", "17.0"]]
    with Cluster(1) as cluster:
        cluster.run_command("dataset", "put", "ads", "os_version=string", check=True)
        cluster.run_command("load-begin", "ads", "--idempotency-key", "night", check=True)
        for index, versions in enumerate(parts):
            rows = "".join(f"user-{index},2026-11-01T09:00:00Z,click,{version}\n" for version in versions)
            path = cluster.write_file(f"{index}.csv", "user_id,timestamp,event_type,os_version\n" + rows)
            result = cluster.run_command("load-add", "ads", "--load", "night", "--part", index, path)
            assert result.returncode == 0, f"part {index} is refused: {result.stderr}"
        cluster.run_command("load-commit", "ads", "--load", "night", "--parts", len(parts), check=True)


def test_load_add_skips_rejected_rows_outside_replaced_range():
    """`load-add` skips rejected rows outside the replaced range.

    Steps: `load-begin --replace-from 2026-11-02 --replace-to 2026-11-03`, then `load-add --rejected-rows` with one row
    of that day and one of November 4.
    """
    range_options = ["--replace-from", "2026-11-02", "--replace-to", "2026-11-03", "--yes"]
    content = "user_id,timestamp,event_type\ninside,2026-11-02T10:00:00Z,click\noutside,2026-11-04T10:00:00Z,click\n"
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        rejected_path = cluster.directory / "rejected.csv"
        inputs = ["--rejected-rows", rejected_path, cluster.write_file("day.csv", content)]
        assert cluster.run_command("load-begin", "ads", "--idempotency-key", "fix", *range_options).returncode == 0
        result = cluster.run_command("load-add", "ads", "--load", "fix", "--part", 0, *inputs)
        assert result.returncode == 0, f"the command exited with {result.returncode}: {result.stderr}"
        assert "outside" in rejected_path.read_text(), "the file of rejected rows lacks the row outside the range"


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


def test_separately_added_parts_are_read_alike_or_refused():
    """Separately added parts are read alike or refused.

    Steps: one part has the `string` `120.0` and another `120.0` and `119.0.1`; likewise the `decimal` `1.250` and
    `"3,5"`. They are added with `load-add`, and loaded as S3 objects.
    """
    cases = {"string": ["120.0", "119.0.1"], "decimal": ["1.250", '"3,5"']}
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        problems = []
        for property_type, fields in cases.items():
            files = {
                f"{property_type}/0.csv": format_csv("a", fields[:1]),
                f"{property_type}/1.csv": format_csv("b", fields),
            }
            server.objects.update({key: content.encode() for key, content in files.items()})
            paths = [cluster.write_file(key, content) for key, content in files.items()]
            for method in ["s3", "parts"]:
                dataset = f"{method}_{property_type}"
                cluster.run_command("dataset", "put", dataset, f"value={property_type}").check_returncode()
                if method == "parts":
                    result = add_parts(cluster, dataset, paths)
                    if "--float-labels" in result.stderr or "--decimal-separator" in result.stderr:
                        continue
                else:
                    locations = [f"{BUCKET_URL}/{property_type}/"]
                    result = cluster.run_command("load", dataset, *locations)
                if result.returncode != 0 or count_groups(cluster, dataset) != 2:
                    problems.append(f"{dataset}: {count_groups(cluster, dataset)} groups {result.stderr.strip()}")
        assert not problems, "; ".join(problems)


def test_parts_with_null_directory_and_hive_marker_are_refused(cluster):
    """Beside Hive's marker, `coupon=NULL` is text. A part that lacks the marker reads it as null."""
    paths = [
        cluster.write_file(f"coupon={value}/0.csv", f"user_id,timestamp,event_type\n{index},2026-11-02,buy\n")
        for index, value in enumerate(["NULL", "__HIVE_DEFAULT_PARTITION__", "SUMMER"])
    ]

    def load_parts(dataset, parts):
        cluster.run_checked_command("dataset", "put", dataset, "coupon=string")
        cluster.run_checked_command("load-begin", dataset, "--idempotency-key", dataset)
        for number, part in enumerate(parts):
            cluster.run_checked_command("load-add", dataset, "--load", dataset, "--part", number, *part)
        result = cluster.run_command("load-commit", dataset, "--load", dataset, "--parts", len(parts))
        rows = cluster.query(dataset, {"type": "count", "breakdown": ["coupon"]})[1]["rows"]
        return result.stderr, {row["group"][0]: row["events"] for row in rows}

    error, counts = load_parts("separate", [paths[:1], paths[1:]])
    assert "coupon=NULL" in error and not counts, (error, counts)
    assert load_parts("together", [paths[:2], paths[2:]])[1] == {"NULL": 1, None: 1, "SUMMER": 1}
    assert load_parts("unmarked", [paths[:1], paths[2:]])[1] == {None: 1, "SUMMER": 1}


def test_load_add_names_a_remedy_for_an_unknown_column(cluster):
    """`load-add` has no `--add-columns`, so its error also names `dataset put`, which lets the part be repeated."""
    path = cluster.write_file("new_column.csv", "user_id,timestamp,event_type,campaign\nana,2026-11-01,click,spring\n")
    cluster.run_checked_command("dataset", "put", "new_column")
    cluster.run_checked_command("load-begin", "new_column", "--idempotency-key", "night")
    arguments = ["load-add", "new_column", "--load", "night", "--part", 0, path]
    assert "userseq dataset put" in cluster.run_command(*arguments).stderr
    cluster.run_checked_command("dataset", "put", "new_column", "campaign=string")
    cluster.run_checked_command(*arguments)
    cluster.run_checked_command("load-commit", "new_column", "--load", "night", "--parts", 1)
