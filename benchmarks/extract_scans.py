"""Print one CSV row for each scan of every Nth query in a node's log, for `tabulate_time.py`.

The node must run with USERSEQ_LOG=warn,userseq=info,userseq_cluster::query::scanner=debug. Durations are in ms, and
`share` in millionths of the users. Takeovers and hedges count as scans of the first round.
"""

import argparse
import re
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

FIELD_PATTERN = re.compile(r"([\w.]+)(?:=|: )(\w+\(\w+\)|[\w.+-]+)")
# The consecutive parts of a scan's elapsed time.
PHASES = ("snapshot", "queue", "scan", "disk")


@dataclass(frozen=True)
class Scan:
    log_path: Path
    query_id: int
    end_time: float
    seconds_by_phase: dict[str, float]
    cpu_seconds: float
    # The fraction of all users that the node was asked to scan, including any that were then taken over.
    share: float
    priority: str
    is_moved: bool
    projection_state: str

    @property
    def start_time(self) -> float:
        return self.end_time - sum(self.seconds_by_phase.values())

    @property
    def is_first_round(self) -> bool:
        return self.priority != "LaterRound"


def iter_scans(log_path: Path, since_time: float) -> Iterator[Scan]:
    """Yield the scans that ended at or after the Unix time `since_time`."""
    with log_path.open(errors="replace") as log:
        for line in log:
            # The node may still be writing the last line.
            if " scanned query=" not in line or not line.endswith("\n"):
                continue
            fields, end_time = dict(FIELD_PATTERN.findall(line)), datetime.fromisoformat(line.split()[0]).timestamp()
            if end_time >= since_time:
                yield Scan(
                    log_path=log_path,
                    query_id=int(fields["query"]),
                    end_time=end_time,
                    seconds_by_phase={phase: float(fields[f"{phase}_seconds"]) for phase in PHASES},
                    cpu_seconds=float(fields["cpu_seconds"]),
                    share=float(fields["hash_fraction"]),
                    priority=fields["priority"],
                    is_moved=fields["share.is_temporary"] == "true",
                    projection_state=fields["projection_state"].removeprefix("Some(").removesuffix(")"),
                )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log_path", type=Path)
    parser.add_argument("stride", type=int, help="N")
    parser.add_argument("since_time", type=float, nargs="?", default=0, help="a Unix time")
    arguments = parser.parse_args()
    print("end", "query", *PHASES, "cpu", "is_first_round", "is_temporary", "share", "projection", sep=",")
    for scan in iter_scans(arguments.log_path, arguments.since_time):
        if scan.query_id % arguments.stride == 0:
            durations = (round(seconds * 1000) for seconds in (*scan.seconds_by_phase.values(), scan.cpu_seconds))
            properties = (
                int(scan.is_first_round),
                int(scan.is_moved),
                round(scan.share * 1e6),
                scan.projection_state[0],
            )
            print(f"{scan.end_time:.3f}", scan.query_id, *durations, *properties, sep=",")


if __name__ == "__main__":
    main()
