"""Stages a large CSV slice of decimal numbers without event ids."""

import random

ROW_COUNT = 600_000
COLUMN_COUNT = 10
LOADS_PATH = "/v1/datasets/ads/loads"


def stage_decimal_slice(cluster, scale):
    """Return the status, 200 or 413, and the reply for a slice whose numbers have `scale` decimal places."""
    header = "user_id,timestamp,event_type," + ",".join(f"value_{index}" for index in range(COLUMN_COUNT))
    first_lines = f"{header}\n0,1793520000,view{',0.5' * COLUMN_COUNT}\n"
    values, generator = [f"{index / 1000:.{scale}f}" for index in range(1000, 200_000)], random.Random(1)
    body = first_lines + "".join(
        f"{index},{1793520000 + index},view,{','.join(generator.choices(values, k=COLUMN_COUNT))}\n"
        for index in range(ROW_COUNT)
    )
    cluster.run_command("load", "ads", cluster.write_file("first.csv", first_lines), check=True)
    path = f"{LOADS_PATH}/{cluster.request('POST', LOADS_PATH)[1]['load_id']}/parts/0/attempts/1/slices/0"
    status, reply = cluster.request("PUT", path, body, {"Content-Type": "text/csv"}, timeout=120)
    assert status in (200, 413), reply
    return status, reply
