"""`erase --users-file` succeeds and erases nobody for two spellings of an id that its guard does not refuse.

Steps: load a CSV whose ids are `101.0` and `102.0`, as pandas writes a column with a null, and `alice` and `bob` from a
second file. Erase a list with the same `101.0`. Then erase a list that is two files with a byte order mark,
concatenated. `--control` lists `101`, and omits the second mark.

Got: both commands exit with 0, and the users 101 and bob keep their events.

Expected: the users are erased, or the lists are refused. The load read `101.0` as `101`. docs/deletion.md says that ids
match exactly, and that the command "therefore refuses" lines that would silently erase nobody; these two are not
listed.

Cause: `read_user_ids` (crates/userseq/src/commands/deletion.rs) tests only for padding, quotes and separators.
`str::trim` does not remove U+FEFF, and the float rule of loads is not applied.
"""

from harness import IS_CONTROL, Cluster, check, run_case

LISTS = {
    "101": "101\n" if IS_CONTROL else "101.0\n",
    "bob": "\ufeffalice\n" + ("bob\n" if IS_CONTROL else "\ufeffbob\n"),
}


def list_user_ids(cluster):
    status, body = cluster.query("ads", {"type": "users"})
    assert status == 200, body
    return {row["user_id"] for row in body["rows"]}


def case():
    with Cluster(1) as cluster:
        for user_ids in (["101.0", "102.0"], ["alice", "bob"]):
            rows = "".join(f"{user_id},2026-11-01T10:00:00Z,click\n" for user_id in user_ids)
            path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
            result = cluster.run_command("load", "ads", path)
            assert result.returncode == 0, result.stderr
        assert list_user_ids(cluster) >= set(LISTS)
        remaining_ids = []
        for user_id, content in LISTS.items():
            path = cluster.write_file("users.txt", content)
            result = cluster.run_command("erase", "ads", "--users-file", path, "--yes")
            assert result.returncode == 0 or not IS_CONTROL, result.stderr
            if result.returncode == 0 and user_id in list_user_ids(cluster):
                remaining_ids.append(user_id)
        check(not remaining_ids, f"the erasures succeeded, and the users {remaining_ids} keep their events")


run_case(case)
