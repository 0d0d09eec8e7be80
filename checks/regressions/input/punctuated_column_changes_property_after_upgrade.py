"""After the upgrade, a column with punctuation fills another property, so a reload doubles its events.

Steps: with USERSEQ_RELEASED_BIN, load a file with `User ID` and `Cost ($)`, which gives the property `cost`, and with
`--add-columns` one with `user_id` and `cost ($)`. Load the first file again, which adds nothing. Upgrade, and load it again.
Got: exit 0 and 3 events, since the column now fills `cost ($)`.
Expected: 2 events, or a refusal. "Loading a file twice adds nothing" (docs/loading.md).
Cause: `find_property` (crates/formats/src/binding.rs) now prefers a similar name with punctuation to the exact snake-case
name, and the reload check does not know the earlier binding.
Control: no upgrade.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        path = cluster.write_file("sheet.csv", "User ID,timestamp,event_type,Cost ($)\nana,2026-11-01,buy,5\n")
        other_path = cluster.write_file("log.csv", "user_id,timestamp,event_type,cost ($)\nben,2026-11-02,buy,6\n")
        for arguments in ([path], [other_path, "--add-columns"], [path]):
            result = cluster.run_command("load", "ads", *arguments)
            assert result.returncode == 0, result.stderr
        cluster.stop()
        if not IS_CONTROL:
            cluster.binary_path = get_binary_path()
        cluster.start()
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0 or "--rename" in result.stderr or "duplicate" in result.stderr, result.stderr
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == 2, f"the dataset has {event_count} events after the reload, expected 2")


run_case(case)
