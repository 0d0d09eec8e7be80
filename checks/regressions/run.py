"""Runs regression scripts, prints one line for each, and exits with 0 only if each has its expected outcome.

`expectations.toml` lists the scripts that are expected to fail. README.md lists the environment variables.
"""

import argparse
import os
import queue
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent
TIMEOUT_SECONDS = 900
OUTCOMES = {0: "PASS", 1: "FAIL"}


@dataclass(frozen=True)
class Expectations:
    """The lists of `expectations.toml`."""

    expected_failures: list[str]
    timing_dependent_failures: list[str]
    excluded_from_ci: list[str]

    def judge_outcome(self, name: str, outcome: str) -> str:
        """Return "passed", "failed" or "xfailed" for the `outcome` of the script `name`."""
        if name in self.timing_dependent_failures:
            return "passed" if outcome == "PASS" else "xfailed"
        if name in self.expected_failures:
            return "xfailed" if outcome == "FAIL" else "failed"
        return "passed" if outcome == "PASS" else "failed"


def read_expectations() -> Expectations:
    lists = tomllib.loads((ROOT_DIRECTORY / "expectations.toml").read_text())
    for name in (name for names in lists.values() for name in names):
        if not (ROOT_DIRECTORY / f"{name}.py").is_file():
            raise ValueError(f"expectations.toml lists {name!r}, which is not a script")
    return Expectations(**lists)


def get_script_name(script: Path) -> str:
    return f"{script.parent.name}/{script.stem}"


def list_scripts(paths: list[Path]) -> list[Path]:
    files = [file.resolve() for path in paths for file in (sorted(path.rglob("*.py")) if path.is_dir() else [path])]
    return [file for file in files if file.parent not in (ROOT_DIRECTORY, ROOT_DIRECTORY / "support")]


def split_port_range(job_count: int) -> queue.Queue[str]:
    lowest_port, highest_port = map(int, os.environ.get("PORT_RANGE", "12000-30000").split("-"))
    port_count = (highest_port - lowest_port) // job_count
    port_ranges: queue.Queue[str] = queue.Queue()
    for first_port in range(lowest_port, lowest_port + port_count * job_count, port_count):
        port_ranges.put(f"{first_port}-{first_port + port_count - 1}")
    return port_ranges


def run_script(script: Path, is_control: bool, port_range: str, log_path: Path) -> tuple[str, str]:
    """Return the outcome of `script`, and the line of its output that explains it."""
    search_path = [ROOT_DIRECTORY, ROOT_DIRECTORY / "support", *filter(None, [os.environ.get("PYTHONPATH")])]
    environment = os.environ | {
        "PORT_RANGE": port_range,
        "PYTHONPATH": os.pathsep.join(map(str, search_path)),
        "PYTHONDONTWRITEBYTECODE": "1",
        "PYTHONUNBUFFERED": "1",
    }
    command = ["timeout", str(TIMEOUT_SECONDS), sys.executable, str(script), *["--control"] * is_control]
    with log_path.open("w") as log_file:
        process = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=log_file, stderr=log_file, env=environment)
    output = log_path.read_text(errors="replace")
    outcome = OUTCOMES.get(process.returncode, "ERROR")
    for line in reversed(output.splitlines()):
        if line.startswith(outcome):
            return outcome, line.removeprefix(outcome).strip()
    # An import error also exits with 1.
    return "ERROR", output.strip().rpartition("\n")[2]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="*", type=Path, default=[ROOT_DIRECTORY], help="scripts or directories")
    parser.add_argument(
        "--control", action="store_true", help="leave each trigger out, and expect every script to pass"
    )
    parser.add_argument("--ci", action="store_true", help="skip the scripts in excluded_from_ci")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--log-directory", type=Path)
    arguments = parser.parse_args()
    log_directory = arguments.log_directory or Path(tempfile.mkdtemp(prefix="userseq-regression-logs-"))
    log_directory.mkdir(parents=True, exist_ok=True)
    port_ranges, expectations = split_port_range(arguments.jobs), read_expectations()
    if arguments.control:
        expectations = Expectations([], [], expectations.excluded_from_ci)

    def judge_script(script: Path) -> str:
        name = get_script_name(script)
        if arguments.ci and name in expectations.excluded_from_ci:
            return "skipped"
        port_range, start_time = port_ranges.get(), time.monotonic()
        log_path = log_directory / f"{name.replace('/', '-')}.log"
        outcome, message = run_script(script, arguments.control, port_range, log_path)
        port_ranges.put(port_range)
        verdict = expectations.judge_outcome(name, outcome)
        print(f"{verdict:7} {outcome:5} {name} ({time.monotonic() - start_time:.0f} s) {message[:200]}", flush=True)
        return verdict

    with ThreadPoolExecutor(arguments.jobs) as executor:
        counts = Counter(executor.map(judge_script, list_scripts(arguments.paths)))
    print(f"{counts['xfailed']} failed as expected; logs in {log_directory}")
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
    sys.exit(counts["failed"] > 0)


if __name__ == "__main__":
    main()
