"""Runs a node with a wall clock that a file controls. Needs libfaketime (Debian package `faketime`)."""

import glob
import os
from datetime import datetime

LIBRARY_PATTERNS = ["/usr/lib/*/faketime/libfaketimeMT.so.1", "/usr/lib*/faketime/libfaketimeMT.so.1"]


class WallClock:
    """The offset applies only to processes that have `environment`. Their monotonic clock is unchanged."""

    def __init__(self, directory, offset_seconds=0):
        library_paths = [path for pattern in LIBRARY_PATTERNS for path in glob.glob(pattern)]
        assert library_paths, "libfaketime is not installed"
        self.offset_path = directory / "clock_offset"
        self.environment = {
            **os.environ,
            "LD_PRELOAD": library_paths[0],
            "FAKETIME_TIMESTAMP_FILE": str(self.offset_path),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }
        self.set_offset(offset_seconds)

    def set_offset(self, offset_seconds):
        temporary_path = self.offset_path.with_suffix(".tmp")
        temporary_path.write_text(f"{offset_seconds:+d}\n")
        temporary_path.replace(self.offset_path)


def parse_time(text):
    return datetime.fromisoformat(text).timestamp()
