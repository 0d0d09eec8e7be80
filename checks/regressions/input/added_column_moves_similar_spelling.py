"""A file doubles when it is loaded again after `--add-columns` has added the snake-case name of one of its columns.

Steps: load `user_id, price (usd)`. Load a sheet with `User ID, Price (USD)`, which fills `price (usd)`. Load `user_id, price_usd` with
`--add-columns`. Load the sheet again.
Got: exit 0 and 4 events, since `Price (USD)` now fills `price_usd`.
Expected: 3 events, or a refusal. "Loading a file twice adds nothing" (docs/loading.md).
Cause: `find_property` (crates/formats/src/binding.rs) tries a similar spelling last, after the exact snake-case name.
`check_new_properties` (crates/server/src/http/source_columns.rs) compares a new name with a source column, but not with its snake case.
Control: the added column is `tax_usd`.
"""

from harness import IS_CONTROL, Cluster, check, run_case

COLUMNS = "timestamp,event_type"


def case():
    with Cluster(1) as cluster:
        first_path = cluster.write_file("log.csv", f"user_id,{COLUMNS},price (usd)\nana,2026-11-01,buy,5\n")
        sheet_path = cluster.write_file("sheet.csv", f"User ID,{COLUMNS},Price (USD)\nben,2026-11-02,buy,6\n")
        column = "tax_usd" if IS_CONTROL else "price_usd"
        later_path = cluster.write_file("later.csv", f"user_id,{COLUMNS},{column}\ncho,2026-11-03,buy,7\n")
        for path in (first_path, sheet_path):
            cluster.run_command("load", "ads", path, "--add-columns").check_returncode()
        result = cluster.run_command("load", "ads", later_path, "--add-columns")
        assert result.returncode == 0 or "--rename" in result.stderr, result.stderr
        expected_count = 3 if result.returncode == 0 else 2
        result = cluster.run_command("load", "ads", sheet_path)
        assert result.returncode == 0 or "--rename" in result.stderr or "duplicate" in result.stderr, result.stderr
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == expected_count, f"{event_count} events after the reload, expected {expected_count}")


run_case(case)
