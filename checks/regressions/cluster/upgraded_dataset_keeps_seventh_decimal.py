"""After an upgrade, new rows without an id differ by their seventh decimal place, and a reload adds no event.

Steps: a release loads a file and takes a live batch, whose rows differ only in the seventh place; one is dated 2099. Its nodes
are killed before a flush, and upgraded. Two batches of a later day differ only in the seventh place. Everything is written again
over HTTP and with `ingest` and `load`: after the upgrade, a compaction and a restart, and in the restored backups of both
releases. The same with a load of the release that is still open, after which no reload may add an event either.
Expected: each row counts once.
Control: the new rows differ in the sixth place.
Needs: the releases in USERSEQ_0_2_0_BIN and USERSEQ_RELEASED_BIN.
"""

import json

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until

NEW_REVENUES = ["0.0000121", "0.0000134" if IS_CONTROL else "0.0000124"]


def format_rows(dates: list[str], revenues: list[str]) -> str:
    rows = [f"u{user},{date},bid,{revenue}\n" for user in range(5) for date in dates for revenue in revenues]
    return "user_id,timestamp,event_type,revenue\n" + "".join(rows)


OLD_FILE = format_rows(["2026-03-01", "2099-01-01"], ["0.0000124", "0.0000121"])
OLD_BATCH = format_rows(["2026-04-01"], ["0.0000124", "0.0000121"])
NEW_FILE = format_rows(["2026-04-02"], NEW_REVENUES)


def run_command(cluster: Cluster, *arguments: object) -> str:
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def write_rows(cluster: Cluster, command: str, dataset: str, content: str) -> int:
    """Return the number of events after the write."""
    if command == "http":
        status, reply = cluster.request("POST", f"/v1/datasets/{dataset}/events", content, {"Content-Type": "text/csv"})
        assert status == 200, reply
    else:
        reply = json.loads(run_command(cluster, command, dataset, cluster.write_file("rows.csv", content)))
    status, answer = cluster.query(dataset, {"type": "count", "min_snapshot": reply["sequence"]})
    assert status == 200, answer
    return answer["rows"][0]["events"]


def check_reloads(cluster: Cluster, dataset: str, contents: list[str], expected: int) -> None:
    for command in ("ingest", "http", "load"):
        for content in contents:
            count = write_rows(cluster, command, dataset, content)
            check(count == expected, f"{command} left {count} events in {dataset}, expected {expected}")


def check_release(variable: str) -> None:
    with Cluster(3, binary_path=get_binary_path(variable)) as cluster:
        write_rows(cluster, "load", "ads", OLD_FILE)
        write_rows(cluster, "load", "open", OLD_FILE)
        run_command(cluster, "load-begin", "open", "--idempotency-key", "night")
        run_command(
            cluster, "load-add", "open", "--load", "night", "--part", 0, cluster.write_file("part.csv", OLD_BATCH)
        )
        run_command(cluster, "backup", "ads", cluster.directory / "old-backup")
        assert write_rows(cluster, "http", "ads", OLD_BATCH) == 30
        cluster.kill_nodes(0, 1, 2)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 60, "the first answer")

        counts = [write_rows(cluster, "http", "ads", format_rows(["2026-04-02"], [cost])) for cost in NEW_REVENUES]
        check(counts == [35, 40], f"two batches after {variable} left {counts} events, expected [35, 40]")
        check_reloads(cluster, "ads", [OLD_FILE, OLD_BATCH, NEW_FILE], 40)
        run_command(cluster, "dataset", "compact", "ads")
        cluster.stop()
        cluster.start()
        run_command(cluster, "backup", "ads", cluster.directory / "new-backup")
        for name in ("old", "new"):
            run_command(cluster, "restore", name, cluster.directory / f"{name}-backup")
        check_reloads(cluster, "ads", [OLD_FILE, NEW_FILE], 40)
        check_reloads(cluster, "new", [OLD_FILE, NEW_FILE], 40)
        check_reloads(cluster, "old", [OLD_FILE], 20)

        check_reloads(cluster, "open", [OLD_FILE], 20)
        run_command(cluster, "load-commit", "open", "--load", "night", "--parts", 1)
        check_reloads(cluster, "open", [OLD_BATCH], 30)


def case() -> None:
    check_release("USERSEQ_0_2_0_BIN")
    check_release("USERSEQ_RELEASED_BIN")


run_case(case)
