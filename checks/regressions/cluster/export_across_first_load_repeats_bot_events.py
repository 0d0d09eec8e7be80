"""An export that runs during the first load after an upgrade repeats or omits events of a bot, with status 200.

Steps: 0.3.0 loads a million events of one user, without ids, with one date as their timestamp and an integer property. A feed runs
until the upgrade. Then `GET D/export` begins. While it is being read, a load of 200 other rows commits and the feed goes on.
Got: the download is complete, and has a quarter of the bot's rows twice. If the integers are negative, as in `refunds`, it lacks
most of the bot's rows instead. `backup` fails with "the copy of snapshot 4 is corrupt", and cannot be resumed.
Expected: each event of the snapshot once (docs/http-api.md, Export).
Cause: a page ends at a `ReadPosition` whose `IdKey` has numbers in the unit of the runs' precision: millionths while that is
provisional, and 10^-12 once it is exact (`IdentityPrecision::to_key`). A merge of the feed's layers gives the exported snapshot a
run with the final precision, so `read_chunk` in crates/storage/src/build/export.rs takes the key for a millionth of its value.
Control: the load commits before the export.
Needs: the release in USERSEQ_RELEASED_BIN.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import HTTP_OPENER, IS_CONTROL, Cluster, check, get_binary_path, run_case

HEADER = "user_id,timestamp,event_type,amount,url\n"
EVENT_COUNT = 1_000_000
SIGNS = {"views": 1, "refunds": -1}


def send_batches(cluster: Cluster, dataset_name: str, batch_count: int) -> None:
    for _ in range(batch_count):
        body = HEADER + "".join(f"{user},{int(time.time())},click,1,\n" for user in range(200))
        status, reply = cluster.request(
            "POST", f"/v1/datasets/{dataset_name}/events", body, {"Content-Type": "text/csv"}
        )
        assert status == 200, reply
        assert cluster.query(dataset_name, {"type": "count", "min_snapshot": reply["sequence"]})[0] == 200


def count_exported_rows(cluster: Cluster, dataset_name: str) -> tuple[int, int]:
    """Return the number of the bot's rows in the export, and that of the distinct ones."""
    path = cluster.write_file(
        f"{dataset_name}.csv", HEADER + "".join(f"{user},2026-11-02,view,1,\n" for user in range(200))
    )
    if IS_CONTROL:
        cluster.run_command("load", dataset_name, path).check_returncode()
    with HTTP_OPENER.open(f"{cluster.urls[0]}/v1/datasets/{dataset_name}/export?format=csv", timeout=60) as response:
        content = response.read(1_000_000)
        cluster.run_command("load", dataset_name, path).check_returncode()
        send_batches(cluster, dataset_name, 8)
        content += response.read()
    rows = [row for row in content.splitlines() if b"bot" in row]
    return len(rows), len(set(rows))


def case() -> None:
    with Cluster(1, ["--memory-limit", "1GiB"], binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        for dataset_name, sign in SIGNS.items():
            rows = "".join(f"bot,2026-11-01,view,{sign * index},{'x' * 50}\n" for index in range(1, EVENT_COUNT + 1))
            cluster.run_command("load", dataset_name, cluster.write_file("old.csv", HEADER + rows)).check_returncode()
            send_batches(cluster, dataset_name, 1)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()

        with ThreadPoolExecutor() as executor:
            futures = {name: executor.submit(count_exported_rows, cluster, name) for name in SIGNS}
        counts = {name: future.result() for name, future in futures.items()}
        check(
            set(counts.values()) == {(EVENT_COUNT, EVENT_COUNT)},
            f"expected {EVENT_COUNT} rows of the bot; the exports have (rows, distinct rows) {counts}",
        )


run_case(case)
