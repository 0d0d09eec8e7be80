"""`load-add` and an HTTP batch store `101.0` in a declared `eventId` property, where `load` stores `101`.

Steps: declare the `string` property `eventId`, and write a CSV file whose column has `101.0` with `load`, with `load-add` and as a
batch, each into its own dataset. With --control, the property is named `order`.

Got: `101` from `load`, and `101.0` from the other two.
Expected: `101` on every path. docs/loading.md: "such a value of three digits or more" is the integer.

Cause: only `load` adapted its options to the schema before it opened the file, so the other surveys observed the column as ids.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    name = "order" if IS_CONTROL else "eventId"
    content = f"user_id,timestamp,event_type,{name}\nana,1790000000,click,101.0\n"
    with Cluster(1) as cluster:
        path, dataset_names = cluster.write_file("events.csv", content), ("whole", "parts", "batch")
        for arguments in (
            *(("dataset", "put", dataset_name, f"{name}=string") for dataset_name in dataset_names),
            ("load", "whole", path),
            ("load-begin", "parts", "--idempotency-key", "first"),
            ("load-add", "parts", "--load", "first", "--part", "0", path),
            ("load-commit", "parts", "--load", "first", "--parts", "1"),
        ):
            result = cluster.run_command(*arguments)
            assert result.returncode == 0, result.stderr
        headers = {"Content-Type": "text/csv"}
        status, reply = cluster.request("POST", "/v1/datasets/batch/events", content.encode(), headers)
        assert status == 200, reply
        values, query = {}, {"type": "count", "breakdown": [name], "min_snapshot": reply["sequence"]}
        for dataset_name in dataset_names:
            status, reply = cluster.query(dataset_name, query)
            assert status == 200, reply
            values[dataset_name] = [row["group"][0] for row in reply["rows"]]
        check(all(labels == ["101"] for labels in values.values()), f"expected the label 101 in each of {values}")


run_case(case)
