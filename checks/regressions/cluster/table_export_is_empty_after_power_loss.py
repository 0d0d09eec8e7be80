"""After a power loss, a file that `table export` reported as written exists and is empty.

Steps: export a table of 1,000 rows to ext4 with default options on a loop device. Wait for the next journal commit. Copy
the image, which is what a power loss leaves, and mount the copy. With --control, `userseq export` writes the file instead.

Got: the file has its final name and 0 bytes.
Expected: the complete file, or none. "A file appears only when complete" (docs/cli.md, export).

Cause: `save_download` (crates/userseq/src/download.rs:34) renames its temporary file without an fsync, unlike `export` and
`backup`. The flat results of `query --output` use the same function.

Needs: root, a loop device, `mkfs.ext4` and `mount`.
"""

import contextlib
import shutil
import subprocess
import time

from harness import IS_CONTROL, Cluster, check, run_case

IMAGE_BYTES = 32 << 20
JOURNAL_COMMIT_SECONDS = 5


@contextlib.contextmanager
def mount_image(image_path):
    mount_path = image_path.with_suffix("")
    mount_path.mkdir()
    subprocess.run(["mount", "-o", "loop", image_path, mount_path], check=True)
    try:
        yield mount_path
    finally:
        subprocess.run(["umount", mount_path], check=True)


def read_files(directory):
    return {
        path.name: path.read_bytes() for path in directory.iterdir() if path.is_file() and not path.name.startswith(".")
    }


def case():
    with Cluster(1) as cluster:
        events_path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,click\n")
        table_path = cluster.write_file(
            "tiers.csv", "user_id,tier\n" + "".join(f"user-{index},gold\n" for index in range(1000))
        )
        assert cluster.run_command("load", "ads", events_path).returncode == 0
        assert cluster.run_command("table", "put", "ads", "tiers", table_path, "--key", "user_id").returncode == 0
        image_path, copy_path = cluster.write_file("disk.img", bytes(IMAGE_BYTES)), cluster.directory / "copy.img"
        subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
        with mount_image(image_path) as mount_path:
            arguments = (
                ["export", "ads", mount_path]
                if IS_CONTROL
                else ["table", "export", "ads", "tiers", mount_path / "tiers.csv"]
            )
            assert cluster.run_command(*arguments).returncode == 0
            expected_files = read_files(mount_path)
            time.sleep(JOURNAL_COMMIT_SECONDS + 2)
            shutil.copy(image_path, copy_path)
        with mount_image(copy_path) as mount_path:
            for name, content in read_files(mount_path).items():
                check(
                    content == expected_files[name], f"{name} has {len(content)} of {len(expected_files[name])} bytes"
                )


run_case(case)
