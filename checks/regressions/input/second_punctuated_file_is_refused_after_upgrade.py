"""Of two nightly files whose columns filled one property before an upgrade, the second is refused after it.

Steps: with USERSEQ_RELEASED_BIN, load a file with `User ID` and `Cost ($)` and one with `Cost (€)`, which both fill `cost`.
Upgrade, and load the next night's two files.
Got: the second needs `--rename`.
Expected: both commit, as they did before the upgrade.
Cause: 0.3.0 recorded no source columns, so `list_new_columns` (crates/server/src/http/source_columns.rs) cannot distinguish the
second file from a new one.
Control: both files have `Cost ($)`.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

COLUMNS = {"ana": "Cost ($)", "ben": "Cost ($)" if IS_CONTROL else "Cost (€)"}


def load_nightly_file(cluster, user_id, day):
    content = f"User ID,Timestamp,Event Type,{COLUMNS[user_id]}\n{user_id},{day},click,2.50\n"
    return cluster.run_command("load", "ads", cluster.write_file(f"{user_id}-{day}.csv", content))


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        for user_id in COLUMNS:
            load_nightly_file(cluster, user_id, "2026-11-01").check_returncode()
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        load_nightly_file(cluster, "ana", "2026-11-02").check_returncode()
        result = load_nightly_file(cluster, "ben", "2026-11-02")
        assert result.returncode == 0 or "would both be the property" in result.stderr, result.stderr
        check(result.returncode == 0, f"the second file is refused: {result.stderr}")


run_case(case)
