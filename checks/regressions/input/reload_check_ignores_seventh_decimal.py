"""In a new dataset, the reload check takes events that differ after the sixth decimal place for the same one.

Steps: one user bids twice in one second, without `event_id`. The first file has 0.0000121 and no region, and the second has
0.0000124 and the region `NA`, which is a `string` property.
Got: the second load is refused, since it "would duplicate" the first event. The advised replacement would delete that event.
Expected: 2 bids. "A row without `event_id` is identified by all its values" (docs/loading.md).
Cause: `format_value` and IDENTITY_PLACE_COUNT (crates/formats/src/reload.rs) round to six places in every dataset.
Control: the revenues differ in the sixth place.
"""

from harness import IS_CONTROL, Cluster, check, run_case

ROW_START = "user_id,timestamp,event_type,revenue,region\nana,2026-11-01T10:00:00Z,bid,"


def case():
    with Cluster(1) as cluster:
        definition = {"properties": {"revenue": "decimal", "region": "string"}}
        assert cluster.request("PUT", "/v1/datasets/ads", definition)[0] == 200
        for values in ("0.0000121,", "0.0000134,NA" if IS_CONTROL else "0.0000124,NA"):
            result = cluster.run_command("load", "ads", cluster.write_file("bids.csv", f"{ROW_START}{values}\n"))
            check(result.returncode == 0, f"the distinct event {values} is refused: {result.stderr}")
        row = cluster.query("ads", {"type": "count"})[1]["rows"][0]
        check(row["events"] == 2, f"expected 2 events, got {row}")


run_case(case)
