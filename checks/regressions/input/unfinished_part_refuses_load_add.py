"""`load-add` refuses a valid file while another part, which gave an `unknown` property its type, is unfinished.

Steps: declare `coupon` as `unknown`, and run `load-begin`. Part 0 stages the coupon SPRING and is still open, as with a
large file or a failed loader. Run `load-add` twice for part 1, whose only coupon is 2027. Finish part 0, and commit.
Got: each `load-add` fails with `property "coupon" has type string and cannot become integer`.
Expected: both parts load, as on dad39a8, and as when part 1 is sent over HTTP (docs/cli.md: One load from many machines).
Cause: `load-add` (crates/userseq/src/commands/load_parts.rs) parses with the `properties` of the reply to `POST D/loads`.
Those come from `list_load_properties`, which has only the types of finished parts, but `WidenLoad`
(crates/catalog/src/state/load_types.rs) checks the slice against `get_attempt_dataset`, which has the others too.
Control: part 0 is finished before `load-add` starts.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"
HEADER = "user_id,timestamp,event_type,coupon\n"


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"coupon": "unknown"}})[0] == 200
        assert cluster.run_command("load-begin", "ads", "--idempotency-key", "night").returncode == 0
        load = cluster.request("POST", f"{PATH}/loads", headers={"Idempotency-Key": "night"})[1]
        part_path = f"{PATH}/loads/{load['load_id']}/parts/0"
        body, totals = HEADER + "ana,2026-11-01,buy,SPRING\n", {"attempt": 1, "slice_count": 1, "event_count": 1}
        assert cluster.request("PUT", f"{part_path}/attempts/1/slices/0", body, {"Content-Type": "text/csv"})[0] == 200
        if IS_CONTROL:
            assert cluster.request("PUT", part_path, totals)[0] == 200
        path = cluster.write_file("b.csv", HEADER + "ben,2026-11-01,buy,2027\n")
        for _ in range(2):
            result = cluster.run_command("load-add", "ads", "--load", "night", "--part", 1, path)
        check(result.returncode == 0, f"load-add failed: {result.stderr.strip()}")
        assert cluster.request("PUT", part_path, totals)[0] == 200
        result = cluster.run_command("load-commit", "ads", "--load", "night", "--parts", 2)
        check(result.returncode == 0, f"load-commit failed: {result.stderr.strip()}")
        rows = cluster.query("ads", {"type": "count", "breakdown": ["coupon"]})[1]["rows"]
        coupons = {row["group"][0] for row in rows}
        check(coupons == {"SPRING", "2027"}, f"the coupons are {coupons}")


run_case(case)
