"""A `ManualCluster` whose data directories are small file systems. Needs permission to mount a tmpfs."""

import subprocess
from pathlib import Path
from typing import Any

from support.manual_cluster import ManualCluster


class TmpfsCluster(ManualCluster):
    def __init__(self, node_count: int, disk_mebibytes: int, **options: Any) -> None:
        super().__init__(node_count, **options)
        self.disk_mebibytes = disk_mebibytes
        self.mount_points: list[Path] = []

    def start(self) -> None:
        super().start()
        for path in map(self.get_data_directory, range(self.node_count)):
            path.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={self.disk_mebibytes}m", "tmpfs", path], check=True)
            self.mount_points.append(path)

    def stop(self) -> None:
        super().stop()
        while self.mount_points:
            subprocess.run(["umount", self.mount_points.pop()], check=True)
