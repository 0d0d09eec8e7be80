"""An NDJSON export of a dataset with the property `eventId` loses that property, and events, in a new dataset.

Steps: clicks have an `event_id`. Ticket sales have none, and `eventId` is their concert; one user buys two seats at once.
Export the dataset as NDJSON, and load that file into a new dataset.
Got: the load succeeds without the property `eventId`, and drops one of the two seats as a conflict.
Expected: the same events, as on dad39a8 (docs/loading.md: "Every format reads back with the same values").
Cause: the export omits null values, so no row has both names. `allow_missing_columns` (crates/formats/src/names.rs) then
takes `eventId` for the id, although the first row has `event_id`.
Control: the export is CSV.
"""

from harness import IS_CONTROL, Cluster, check, run_case

USER_COUNT = 200


def describe_dataset(cluster, name):
    properties = cluster.request("GET", f"/v1/datasets/{name}")[1]["properties"]
    return properties, cluster.query(name, {"type": "count"})[1]["rows"][0]["events"]


def case():
    rows = ["user_id,timestamp,event_type,event_id,eventId,seat", "u0,2026-11-02,sale,,concert-7,B1"]
    for user in range(USER_COUNT):
        rows += [f"u{user},2026-11-01,click,c{user},,", f"u{user},2026-11-02,sale,,concert-7,A{user}"]
    with Cluster(1) as cluster:
        assert cluster.run_command("load", "ads", cluster.write_file("a.csv", "\n".join(rows))).returncode == 0
        file_format = "csv" if IS_CONTROL else "ndjson"
        status, body = cluster.request("GET", f"/v1/datasets/ads/export?format={file_format}")
        assert status == 200, body
        result = cluster.run_command("load", "copy", cluster.write_file(f"export.{file_format}", body))
        check(result.returncode == 0, f"the export is refused: {result.stderr}")
        expected, actual = describe_dataset(cluster, "ads"), describe_dataset(cluster, "copy")
        check(actual == expected, f"the properties and event count are {actual}; expected {expected}")


run_case(case)
