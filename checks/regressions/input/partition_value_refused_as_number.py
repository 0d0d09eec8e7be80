"""A partition directory is refused with a message about the range of a decimal, which is not the cause.

Input: (a) `country=de/part-0.csv`, whose own column `country` is empty in every row;
(b) the directories `size=1%2C000` and `size=5`, as DuckDB and pyarrow write the texts "1,000" and "5".
Got: "directory country=de: outside the range of a decimal, about ±9.2e12", and the same for size=1,000.
Expected: the events are loaded. For (b), an error that names the ambiguous separator is also accepted.
Control: (a) the file has no column `country`; (b) the text is `1000`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def format_events(column_name, fields, user_prefix="u"):
    """Return CSV with one event for each of `fields`, which are written verbatim in the column `column_name`."""
    rows = (f"{user_prefix}{index},2026-03-01T10:00:00Z,click,{field}\n" for index, field in enumerate(fields))
    return f"user_id,timestamp,event_type,{column_name}\n" + "".join(rows)


def case():
    failures = []
    with Cluster() as cluster:
        cluster.write_file("empty/country=de/part-0.csv", format_events("page" if IS_CONTROL else "country", [""]))
        for index, size in enumerate(["1000" if IS_CONTROL else "1%2C000", "5"]):
            cluster.write_file(f"comma/size={size}/part-0.csv", format_events("page", ["home"], f"p{index}u"))
        for dataset_name in ("empty", "comma"):
            result = cluster.run_command("load", dataset_name, dataset_name, cwd=cluster.directory)
            is_ambiguity_error = dataset_name == "comma" and "separator" in result.stderr
            if result.returncode != 0 and not is_ambiguity_error:
                failures.append(result.stderr.strip())
    check(not failures, "; ".join(failures))


run_case(case)
