"""The parts of one load are read alike."""

import pytest

from support.harness import Cluster
from support.property_values import count_by_property, format_events, has_diagnostic
from support.s3_server import BUCKET_URL, S3Server


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="A `load-add` that fails on a bad row leaves its readings in the load, which then refuses the corrected "
    "file and other parts",
)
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
        if errors:
            pytest.fail(f"valid parts are refused: {errors}")


def test_header_case_hides_no_contradicting_part():
    """Header case hides no contradicting part.

    Steps: part 0 has the column `Cost` with `"1.250,50"`, and part 1 the column `cost` with `1.250`. Both fill one
    property.
    """
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "decimal"}})[0] in (200, 201)
        assert cluster.run_command("load-begin", "ads", "--idempotency-key", "day").returncode == 0
        for part, (column, value) in enumerate([("Cost", '"1.250,50"'), ("cost", "1.250")]):
            content = f"user_id,timestamp,event_type,{column}\nuser{part},2026-11-01,click,{value}\n"
            path = cluster.write_file(f"{part}.csv", content)
            result = cluster.run_command("load-add", "ads", "--load", "day", "--part", part, path)
            if part == 1 and result.returncode != 0 and "--decimal-separator" in result.stderr:
                return
            assert result.returncode == 0, result.stderr
        assert cluster.run_command("load-commit", "ads", "--load", "day", "--parts", 2).returncode == 0
        total_cost = cluster.query("ads", {"type": "count", "sum": "cost"})[1]["rows"][0]["sum"]
        assert total_cost == 2500.5, f"the sum of cost is {total_cost}, expected 2500.5 or a refused part"


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="`load-add` refuses parts that agree, if the part that proves a column to be text is the last",
)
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
            assert result.returncode == 0 or "abort load" in result.stderr, result.stderr
            if result.returncode != 0:
                pytest.fail(f"part {index} is refused: {result.stderr}")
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


VERSIONS = {"ios": ["17.1", "17.0"], "android": ["13.0", "14.0"], "web": [""]}


def write_part(cluster, platform):
    rows = "".join(f"{platform},2026-11-01T09:00:00Z,click,{version}\n" for version in VERSIONS[platform])
    return cluster.write_file(f"{platform}.csv", "user_id,timestamp,event_type,os_version\n" + rows)


def test_load_add_accepts_parts_that_agree():
    """`load-add` accepts parts that agree.

    Steps: declare `os_version` a `string`. Add one CSV file per platform as parts: iOS has `17.1` and `17.0`, Android
    has `13.0` and `14.0`, and the web file leaves the column empty.
    """
    with Cluster(1) as cluster:
        cluster.run_command("dataset", "put", "ads", "os_version=string", check=True)
        paths = [write_part(cluster, platform) for platform in VERSIONS]
        commands = [
            ["load-begin", "ads", "--idempotency-key", "night"],
            *(["load-add", "ads", "--load", "night", "--part", part, path] for part, path in enumerate(paths)),
            ["load-commit", "ads", "--load", "night", "--parts", len(paths)],
        ]
        for command in commands:
            result = cluster.run_command(*command)
            assert result.returncode == 0, f"{command[0]} failed: {result.stderr}"
        rows = cluster.query("ads", {"type": "count", "breakdown": ["os_version"]})[1]["rows"]
        versions = {row["group"][0] for row in rows}
        assert versions == {"17.1", "17.0", "13.0", "14.0", None}, f"the versions are {versions}"


def test_part_files_of_one_load_are_read_alike():
    """The part files of one load are read alike."""
    columns = {
        "version": ("string", "120.0", "119.0.1"),
        "amount": ("decimal", "1.250", '"3,5"'),
        "due": ("string", "13/03/2026", "soon"),
    }
    failures = []
    with Cluster() as cluster:
        for name, (property_type, repeated_field, other_field) in columns.items():
            cluster.run_checked_command("dataset", "put", name, f"{name}={property_type}")
            parts = [[repeated_field, other_field], [repeated_field]]
            for index, fields in enumerate(parts):
                cluster.write_file(f"{name}/part-{index}.csv", format_events(name, fields, f"p{index}u"))
            if has_diagnostic(cluster.run_command("load", name, cluster.directory / name)):
                continue
            counts = count_by_property(cluster, name, name)
            if sorted(counts.values()) != [1, 2]:
                failures.append(f"{name}: expected one group for {repeated_field}, got {counts}")
    assert not failures, "; ".join(failures)


VALUES = [["13/03/2026"], ["TBD"]]


def test_part_with_only_text_does_not_change_dates_of_another():
    """A part with only text does not change the dates of another.

    Steps: a `string` property has `13/03/2026` in one CSV file and `TBD` in another. Each is one part of a load.
    """
    with Cluster(1) as cluster:
        paths = []
        for part, values in enumerate(VALUES):
            rows = "".join(f"ana,2026-11-01,buy,{value}\n" for value in values)
            paths.append(cluster.write_file(f"{part}.csv", f"user_id,timestamp,event_type,due\n{rows}"))
        assert cluster.run_command("load", "whole", *paths).returncode == 0
        assert cluster.run_command("load-begin", "parts", *paths, "--idempotency-key", "day").returncode == 0
        for part, path in enumerate(paths):
            result = cluster.run_command("load-add", "parts", "--load", "day", "--part", part, path)
            if "an earlier one" in result.stderr:
                return
            assert result.returncode == 0, result.stderr
        assert cluster.run_command("load-commit", "parts", "--load", "day", "--parts", 2).returncode == 0
        replies = [cluster.query(name, {"type": "count", "breakdown": ["due"]})[1] for name in ("whole", "parts")]
        expected, actual = (sorted(row["group"] for row in reply["rows"]) for reply in replies)
        assert actual == expected, f"the parts stored {actual}, and one load {expected}"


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


def test_parts_read_untyped_property_alike():
    """Parts read an untyped property alike.

    Steps: `coupon` is `unknown`. Part 0 has `NULL`, and part 1 has `NULL` and `spring`.
    """
    values = [["NULL"], ["NULL", "spring"]]
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"coupon": "unknown"}})[0] == 200
        assert cluster.run_command("load-begin", "ads", "--idempotency-key", "day").returncode == 0
        for part in (0, 1):
            rows = "".join(f"user{part},2026-11-01,buy,{value}\n" for value in values[part])
            path = cluster.write_file(f"{part}.csv", f"user_id,timestamp,event_type,coupon\n{rows}")
            result = cluster.run_command("load-add", "ads", "--load", "day", "--part", part, path)
            if result.returncode != 0 and "coupon" in result.stderr:
                return
            assert result.returncode == 0, result.stderr
        assert cluster.run_command("load-commit", "ads", "--load", "day", "--parts", 2).returncode == 0
        rows = cluster.query("ads", {"type": "count", "breakdown": ["coupon"]})[1]["rows"]
        event_counts = {row["group"][0]: row["events"] for row in rows}
        assert event_counts == {"NULL": 2, "spring": 1}, (
            f"the events by coupon are {event_counts}, expected 2 of 'NULL'"
        )


PATH = "/v1/datasets/ads"


def test_unfinished_part_does_not_get_another_refused():
    """An unfinished part does not get another refused.

    Steps: declare `coupon` as `unknown`, and run `load-begin`. Part 0 stages the coupon SPRING and is still open, as
    with a large file or a failed loader. Run `load-add` twice for part 1, whose only coupon is 2027. Finish part 0, and
    commit.
    """
    header = "user_id,timestamp,event_type,coupon\n"
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"coupon": "unknown"}})[0] == 200
        assert cluster.run_command("load-begin", "ads", "--idempotency-key", "night").returncode == 0
        load = cluster.request("POST", f"{PATH}/loads", headers={"Idempotency-Key": "night"})[1]
        part_path = f"{PATH}/loads/{load['load_id']}/parts/0"
        body, totals = header + "ana,2026-11-01,buy,SPRING\n", {"attempt": 1, "slice_count": 1, "event_count": 1}
        assert cluster.request("PUT", f"{part_path}/attempts/1/slices/0", body, {"Content-Type": "text/csv"})[0] == 200
        path = cluster.write_file("b.csv", header + "ben,2026-11-01,buy,2027\n")
        for _ in range(2):
            result = cluster.run_command("load-add", "ads", "--load", "night", "--part", 1, path)
        assert result.returncode == 0, f"load-add failed: {result.stderr.strip()}"
        assert cluster.request("PUT", part_path, totals)[0] == 200
        result = cluster.run_command("load-commit", "ads", "--load", "night", "--parts", 2)
        assert result.returncode == 0, f"load-commit failed: {result.stderr.strip()}"
        rows = cluster.query("ads", {"type": "count", "breakdown": ["coupon"]})[1]["rows"]
        coupons = {row["group"][0] for row in rows}
        assert coupons == {"SPRING", "2027"}, f"the coupons are {coupons}"


def test_version_column_hides_no_contradicting_part():
    """A version column hides no contradicting part.

    Steps: part 0 has the cost `"1.250,50"`. Part 1 has the cost `1.250` and the version `1.5`, which is declared a
    `string`.
    """
    with Cluster(1) as cluster:
        definition = {"properties": {"cost": "decimal", "version": "string"}}
        assert cluster.request("PUT", "/v1/datasets/ads", definition)[0] == 200
        assert cluster.run_command("load-begin", "ads", "--idempotency-key", "day").returncode == 0
        for part, cost in enumerate(['"1.250,50"', "1.250"]):
            row = f"user{part},2026-11-01,click,{cost},{'1.5'}"
            path = cluster.write_file(f"{part}.csv", f"user_id,timestamp,event_type,cost,version\n{row}\n")
            result = cluster.run_command("load-add", "ads", "--load", "day", "--part", part, path)
            if part == 1 and result.returncode != 0 and "--decimal-separator" in result.stderr:
                return
            assert result.returncode == 0, result.stderr
        assert cluster.run_command("load-commit", "ads", "--load", "day", "--parts", 2).returncode == 0
        total_cost = cluster.query("ads", {"type": "count", "sum": "cost"})[1]["rows"][0]["sum"]
        assert total_cost == 2500.5, f"the sum of cost is {total_cost}, expected 2500.5 or a refused part"
