"""Two CSV keys that differ only in their padding pass the conflict check, and CSV events then match neither.

Steps: load CSV events with the campaigns `fall ` and `spring `. Put a table with the keys `fall `, ` fall`, `spring `
and `spring`, whose rows differ. If that is refused, put it with `--on-conflict keep-first`.
Result: the first put succeeds. `fall` has no advertiser, and `spring` that of the later row, although the cells of both
events equal those of the first rows. `--on-conflict keep-first` gives the same answer.
Expected: a refusal, and then the first row of each key (docs/tables.md: Files), as before commit e35e5810.
Cause: an undone fix kept the spaces, so the put compares no rows. CSV events lose them, and
`LookupTable::remove_conflicts` silently removes the trimmed alias.
Control: the repeated keys have no padding.
"""

from harness import IS_CONTROL, Cluster, check, run_case

EVENTS = (
    "user_id,timestamp,event_type,campaign\na,2026-01-01T00:00:00Z,click,fall \nb,2026-01-01T00:00:00Z,click,spring \n"
)
TABLE = "campaign,advertiser\nfall ,first\n fall,second\nspring ,first\nspring,second\n"


def run_test():
    with Cluster(1) as cluster:
        cluster.run_command("load", "ads", cluster.write_file("events.csv", EVENTS), check=True)
        path = cluster.write_file("table.csv", TABLE.replace(" ", "") if IS_CONTROL else TABLE)
        arguments = ["table", "put", "ads", "campaigns", path, "--key", "campaign"]
        is_refused = cluster.run_command(*arguments).returncode != 0
        cluster.run_command(*arguments, "--on-conflict", "keep-first", check=True)
        _, answer = cluster.query("ads", {"type": "count", "breakdown": ["campaign", "campaigns.advertiser"]})
        advertisers = dict(row["group"] for row in answer["rows"])
        check(
            is_refused and advertisers == {"fall": "first", "spring": "first"},
            f"put refused: {is_refused}; advertisers with keep-first: {advertisers}",
        )


run_case(run_test)
