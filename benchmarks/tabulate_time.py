"""Print where the time went in a period of a run on many machines.

The directory has one subdirectory per machine, with `usage.csv.xz` from `record_usage.py` and `scans.csv.xz` from
`extract_scans.py`.
"""

# mypy: disable-error-code="import-not-found,import-untyped"

import argparse
from pathlib import Path

import pandas as pd
from extract_scans import PHASES
from record_usage import THREAD_CLASSES

SCAN_TIMEOUT_SECONDS = 70


def read_tables(directory: Path, name: str) -> pd.DataFrame:
    tables = [pd.read_csv(path).assign(machine=path.parent.name) for path in directory.glob(f"*/{name}.csv.xz")]
    return pd.concat([table for table in tables if len(table)], ignore_index=True)


def print_usage(usage: pd.DataFrame) -> None:
    groups = usage.set_index("machine").groupby(level=0)
    changes = groups.last() - groups.first()
    changes = changes[(changes.node > 0) & (groups.node.min() > 0)]
    changes["background"] = changes.node - changes[[*THREAD_CLASSES]].sum(axis=1)
    changes["other processes"] = changes.busy - changes.node
    ticks = changes[["busy", "idle", "io_wait", "steal"]].sum(axis=1)
    table = (
        changes[[*THREAD_CLASSES, "background", "other processes", "io_wait", "steal", "idle"]].div(ticks, axis=0) * 100
    )
    table[["read MB/s", "written MB/s", "sent MB/s"]] = changes[["read", "written", "sent"]].div(changes.time, axis=0)
    table["resident MB"] = groups.resident.max()
    print(f"Percent of the time of {len(table)} machines")
    print(table.describe(percentiles=[0.1, 0.5, 0.9]).drop(["count", "std"]).round(1).T.to_string())


def summarize_selection(scans: pd.DataFrame) -> dict[str, float]:
    return {
        "before its arrival": (scans.start - scans.query_start).mean() * 1000,
        **scans[[*PHASES, "cpu"]].mean(),
        "median CPU per user, against the query's": scans["relative CPU per share"].median(),
        "median share, against the query's": scans["relative share"].median(),
        "% moved from another node": scans.is_temporary.mean() * 100,
        "% without its projection": (scans.projection == "I").mean() * 100,
    }


def print_scans(scans: pd.DataFrame) -> None:
    scans["finish"] = scans.end - scans.query_start
    by_machine = scans.groupby(["query", "machine"]).finish.max().groupby("query")
    finishes = pd.DataFrame({"half": by_machine.median(), "90%": by_machine.quantile(0.9), "last": by_machine.max()})
    finishes["tail"] = finishes["last"] - finishes["90%"]
    finishes["CPU seconds"] = scans.groupby("query").cpu.sum() / 1000
    print(f"\nSeconds until the machines had finished the first round, over {len(finishes)} queries")
    print(finishes.describe(percentiles=[0.5, 0.9, 0.99]).drop(["count", "std", "min"]).round(2).to_string())

    scans["CPU per share"] = scans.cpu / scans.share.clip(lower=1)
    regular = scans[scans.is_temporary == 0]
    for name in ("CPU per share", "share"):
        scans[f"relative {name}"] = scans[name] / scans["query"].map(regular.groupby("query")[name].median())
    last = scans.loc[scans.groupby("query").finish.idxmax()]
    selections = {
        "first 90%": scans[scans.finish <= scans["query"].map(finishes["90%"])],
        "last": last,
        "last, slowest 10%": last[last.finish >= last.finish.quantile(0.9)],
    }
    print("\nThe mean scan, in ms")
    print(pd.DataFrame({name: summarize_selection(rows) for name, rows in selections.items()}).round(2).to_string())
    print(
        "Largest phase of the last scan:",
        last[[*PHASES]].idxmax(axis=1).value_counts(normalize=True).round(2).to_dict(),
    )
    print(
        f"{last.machine.nunique()} machines were last; most often:",
        last.machine.value_counts(normalize=True).head(6).round(2).to_dict(),
    )
    moved = scans[scans.is_temporary == 1]
    moved_share, moved_cpu_share = (moved[name].sum() / scans[name].sum() for name in ("share", "cpu"))
    print(f"Moved scans: {moved_share:.1%} of the users, {moved_cpu_share:.1%} of the CPU")
    totals = regular.groupby("machine")[["cpu", "share"]].sum()
    costs = totals.cpu / totals.share
    print(
        "CPU per user by machine, against the median:",
        (costs / costs.median()).quantile([0, 0.1, 0.9, 1]).round(2).to_dict(),
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("start_time", type=float, help="a Unix time")
    parser.add_argument("end_time", type=float, help="a Unix time")
    arguments = parser.parse_args()
    directory, start_time, end_time = arguments.directory, arguments.start_time, arguments.end_time
    usage, scans = read_tables(directory, "usage"), read_tables(directory, "scans")
    print_usage(usage[usage.time.between(start_time, end_time)])
    scans = scans[
        (scans.is_first_round == 1)
        & scans.end.between(start_time - SCAN_TIMEOUT_SECONDS, end_time + SCAN_TIMEOUT_SECONDS)
    ].copy()
    scans["start"] = scans.end - scans[[*PHASES]].sum(axis=1) / 1000
    # A low quantile, since the machines' clocks differ by tens of milliseconds.
    scans["query_start"] = scans.groupby("query").start.transform("quantile", 0.05)
    if (is_selected := scans.query_start.between(start_time, end_time)).any():
        print_scans(scans[is_selected].copy())


if __name__ == "__main__":
    main()
