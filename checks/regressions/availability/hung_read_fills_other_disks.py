"""A node whose file reads hang stays `up` and holds the log floor, so the healthy nodes' disks fill and every write fails.

Needs `cc` and permission to mount a tmpfs. Takes up to nine minutes.

Steps: as in hung_disk_fills_other_disks.py, but the follower blocks in pread(2), as on a sector that is retried without end or
a volume whose blocks are fetched lazily. Its writes and syncs return. With --control, that follower is killed instead.

Expected: writes continue (brief.md: "With one of three replicas lost per partition, loads and queries continue").

Got: the log grows without a bound, and then every batch gets 429.

Cause: `wait_until_disk_hangs` (crates/server/src/hung_disk.rs:17) counts no reads, and needs all operations of a kind to stall.
`plan_log_floor` (crates/catalog/src/leader/progress.rs:72) waits without a limit for a replica that is up and makes no progress.
"""

from hung_follower import check_commits_beside_hung_follower

from harness import run_case

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off_t offset) {
    while (access(getenv("HUNG_DISK_FLAG_PATH"), F_OK) == 0) usleep(50000);
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}
"""


run_case(lambda: check_commits_beside_hung_follower(LIBRARY_SOURCE))
