"""Properties from directories such as `country=de`."""

from support.harness import Cluster
from support.property_values import count_by_property, format_events, has_diagnostic
from support.s3_server import BUCKET_URL, S3Server


def test_s3_partition_of_text_null_is_not_null():
    """An S3 partition of the text `NULL` is not null.

    Steps: a location has the directories `coupon=NULL` and `coupon=__HIVE_DEFAULT_PARTITION__`, as Spark writes them
    for the text `NULL` and for null. Each has one event.
    """
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        for index, value in enumerate(["NULL", "__HIVE_DEFAULT_PARTITION__", "SUMMER"]):
            key = f"ads/coupon={value}/part-0.csv"
            server.objects[key] = f"user_id,timestamp,event_type\nuser{index},2026-11-02T10:00:00Z,buy\n".encode()
            cluster.write_file(key, server.objects[key])
        result = cluster.run_command("load", "ads", f"{BUCKET_URL}/ads/")
        assert result.returncode == 0, result.stderr
        rows = cluster.query("ads", {"type": "count", "breakdown": ["coupon"]})[1]["rows"]
        counts, expected = {row["group"][0]: row["events"] for row in rows}, {"NULL": 1, None: 1, "SUMMER": 1}
        assert counts == expected, f"the events by coupon are {counts}, expected {expected}"


def test_local_partition_of_text_null_is_not_null():
    """A local partition of the text `NULL` is not null."""
    coupon = "NULL"
    with Cluster() as cluster:
        for index, value in enumerate([coupon, "__HIVE_DEFAULT_PARTITION__", "spring"]):
            cluster.write_file(f"events/coupon={value}/part-0.csv", format_events("revenue", ["5"], f"p{index}u"))
        if has_diagnostic(cluster.run_command("load", "shop", cluster.directory / "events")):
            return
        actual_counts = count_by_property(cluster, "shop", "coupon")
    expected_counts = {coupon: 1, None: 1, "spring": 1}
    assert actual_counts == expected_counts, f"expected {expected_counts}, got {actual_counts}"


def test_partition_value_does_not_overwrite_nulls_of_column():
    """A partition value does not overwrite the nulls of a column."""
    row_count = 300_000
    failures = []
    with Cluster() as cluster:
        fields = ["fr"] + [""] * (row_count - 1)
        cluster.write_file(f"events/{'country=de'}/part-0.csv", format_events("country", fields))
        if not has_diagnostic(cluster.run_command("load", "chunks", cluster.directory / "events")):
            expected_counts = {None: row_count - 1, "fr": 1}
            if (counts := count_by_property(cluster, "chunks", "country")) != expected_counts:
                failures.append(f"chunks: expected {expected_counts}, got {counts}")

        cluster.run_checked_command("dataset", "put", "exported", "env=string")
        cluster.run_checked_command("load", "exported", cluster.write_file("events.csv", format_events("env", [""])))
        output_directory = cluster.directory / "env=prod"
        cluster.run_checked_command("export", "exported", output_directory)
        is_silent = not has_diagnostic(cluster.run_command("load", "exported", output_directory))
        if is_silent and (counts := count_by_property(cluster, "exported", "env")) != {None: 1}:
            failures.append(f"export: expected {{None: 1}}, got {counts}")
    assert not failures, "; ".join(failures)


def test_partition_value_is_not_refused_as_number():
    """A partition value is not refused as a number."""
    failures = []
    with Cluster() as cluster:
        cluster.write_file("empty/country=de/part-0.csv", format_events("country", [""]))
        for index, size in enumerate(["1%2C000", "5"]):
            cluster.write_file(f"comma/size={size}/part-0.csv", format_events("page", ["home"], f"p{index}u"))
        for dataset_name in ("empty", "comma"):
            result = cluster.run_command("load", dataset_name, dataset_name, cwd=cluster.directory)
            is_ambiguity_error = dataset_name == "comma" and "separator" in result.stderr
            if result.returncode != 0 and not is_ambiguity_error:
                failures.append(result.stderr.strip())
    assert not failures, "; ".join(failures)


def test_punctuated_column_does_not_hide_partition_value(cluster):
    """A punctuated column does not hide a partition value.

    Steps: create a dataset from `events/os=ios/0.csv`, which has `$os` with `iPadOS`.
    """
    column = "userId"
    cluster.write_file("events/os=ios/0.csv", f"{column},timestamp,event_type,$os\nana,2026-11-01,buy,iPadOS\n")
    result = cluster.run_command("load", "ads", cluster.directory / "events")
    if result.returncode != 0 and "--rename" in result.stderr:
        return
    assert result.returncode == 0, result.stderr
    names = set(cluster.request("GET", "/v1/datasets/ads")[1]["properties"])
    assert names == {"$os", "os"}, f"the properties are {names}, expected '$os' and 'os'"
