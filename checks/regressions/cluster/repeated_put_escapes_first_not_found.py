"""The copy of a keyed `PUT` of a table, an audience or a report applies although the first request got 404.

Steps: send each request with an Idempotency-Key before the dataset exists (404). Create the dataset, and put an item of the
same name with other content. Send the first request again, as a delayed copy would arrive. `--control` creates the dataset first.

Got: 200, and the copy replaces the newer item.

Expected: docs/http-api.md, Errors: "a request with the same key, URL and body then changes nothing and gets the first status,
even if that was 404". `PUT D/time-to-live` and `DELETE D/tables/{name}` do.

Cause: these handlers (crates/server/src/http/tables.rs, reports.rs) fail on the missing dataset before they propose `ApplyOnce`,
so the key is not recorded. Release 0.3.0 ignores the key altogether.
"""

from harness import IS_CONTROL, Cluster, check, run_case

REQUESTS = [
    ("tables/crm?key=user_id", "user_id,tier\na,old\n", "user_id,tier\na,new\nb,new\n"),
    ("audiences/buyers", {"type": "users"}, {"type": "users", "user_filters": [{"event": "purchase"}]}),
    ("reports/daily", {"query": {"type": "count"}}, {"query": {"type": "count", "interval": "day"}}),
]


def case():
    with Cluster(1) as cluster:
        errors = []
        for index, (suffix, old_body, new_body) in enumerate(REQUESTS):
            dataset_path = f"/v1/datasets/ads-{index}"

            def put_item(body, key):
                headers = {"Idempotency-Key": key, "Content-Type": "text/csv"}
                return cluster.request("PUT", f"{dataset_path}/{suffix}", body, headers)[0]

            if IS_CONTROL:
                assert cluster.request("PUT", dataset_path, {})[0] == 200
            first_status = put_item(old_body, "old")
            assert cluster.request("PUT", dataset_path, {})[0] == 200
            assert put_item(new_body, "new") == 200
            if (status := put_item(old_body, "old")) != first_status:
                errors.append(f"the copy of PUT {suffix} got {status}, expected {first_status}")
        check(not errors, "; ".join(errors))


run_case(case)
