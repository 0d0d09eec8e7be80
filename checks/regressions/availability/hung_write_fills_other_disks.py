"""A node whose file writes hang, rather than its syncs, stays `up`, so the healthy nodes' disks fill and every write fails.

Needs `cc` and permission to mount a tmpfs. Takes up to nine minutes.

Steps: as in hung_disk_fills_other_disks.py, but the follower blocks in write(2), as on a frozen file system (`fsfreeze`), a stalled
journal or a lost network mount. With --control, that follower is killed instead.

Expected: writes continue (brief.md: "With one of three replicas lost per partition, loads and queries continue").

Got: the log grows without a bound, and then every batch gets 429. All the time the status shows three nodes `up`.

Cause: `wait_until_disk_hangs` (crates/server/src/hung_disk.rs) needs a sync in progress, and `LocalDisk` (crates/disk/src/local.rs)
counts only syncs. Every job blocks before it reaches its sync.
"""

from hung_follower import check_commits_beside_hung_follower

from harness import run_case

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void wait_for_disk(void) { while (access(getenv("HUNG_DISK_FLAG_PATH"), F_OK) == 0) usleep(50000); }
ssize_t write(int descriptor, const void *buffer, size_t byte_count) {
    struct stat status;
    if (descriptor > 2 && fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) wait_for_disk();
    return syscall(SYS_write, descriptor, buffer, byte_count);
}
"""


run_case(lambda: check_commits_beside_hung_follower(LIBRARY_SOURCE))
