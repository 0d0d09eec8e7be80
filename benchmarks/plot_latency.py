"""Plot the latency of every query of a production day over time. It needs matplotlib."""

import argparse
import csv
import json
from pathlib import Path

import matplotlib.pyplot as plt
from reports import MAX_LIMIT_SECONDS, P99_LIMIT_SECONDS

FEED_KINDS = {"acknowledgement", "visibility"}
FAILURE_HEIGHT_SECONDS = 3 * MAX_LIMIT_SECONDS


def plot_day(result_directory: Path, output_path: Path) -> None:
    """Plot the runs in `result_directory` one after another, without the time between them."""
    figure, axes = plt.subplots(figsize=(12, 4), layout="constrained")
    offset_minutes = 0.0
    for record_path in sorted(result_directory.glob("*.json")):
        with record_path.with_suffix(".csv").open() as file:
            rows = [row for row in csv.DictReader(file) if row["kind"] not in FEED_KINDS]
        if not rows:
            continue
        start_time = float(rows[0]["start_unix_seconds"])
        minutes = [offset_minutes + (float(row["start_unix_seconds"]) - start_time) / 60 for row in rows]
        seconds = [float(row["seconds"] or FAILURE_HEIGHT_SECONDS) for row in rows]
        colors = ["tab:blue" if row["seconds"] else "tab:red" for row in rows]
        axes.scatter(minutes, seconds, s=2, c=colors, linewidths=0)
        axes.axvline(offset_minutes, color="gray", linewidth=0.5)
        title = json.loads(record_path.read_text())["title"]
        axes.text(offset_minutes, 1.01, title, transform=axes.get_xaxis_transform(), rotation=20)
        offset_minutes = minutes[-1]
    axes.axhline(P99_LIMIT_SECONDS, color="tab:red", linewidth=0.5)
    axes.set(yscale="log", xlabel="minutes", ylabel="seconds (failed queries are red)")
    figure.savefig(output_path, dpi=110)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("result_directory", type=Path, help="`results` in the directory of the first driver")
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    plot_day(arguments.result_directory, arguments.output_path)


if __name__ == "__main__":
    main()
