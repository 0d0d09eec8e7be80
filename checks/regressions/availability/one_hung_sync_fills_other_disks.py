"""One sync of a store that never returns, while all others do, holds the log floor until every write of the cluster fails.

Needs `cc` and permission to mount a tmpfs. Takes up to nine minutes.

Steps: as in hung_disk_fills_other_disks.py, but only the follower's first fdatasync(2) below `replicas/` blocks, as after a lost
I/O completion. With --control, that follower is killed instead.

Expected: writes continue (brief.md: "With one of three replicas lost per partition, loads and queries continue").

Got: the log grows without a bound, and then every batch gets 429. The status shows three nodes `up`.

Cause: `wait_until_stalled` (crates/server/src/hung_disk.rs:26) resets its count whenever any other sync returns, and
`plan_log_floor` (crates/catalog/src/leader/progress.rs:72) waits without a limit for a replica that is up and flushes nothing.
"""

from hung_follower import check_commits_beside_hung_follower

from harness import run_case

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int blocked_count;
int fdatasync(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (access(getenv("HUNG_DISK_FLAG_PATH"), F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0
        && strstr(path, "/replicas/") && __sync_fetch_and_add(&blocked_count, 1) == 0) for (;;) pause();
    return syscall(SYS_fdatasync, descriptor);
}
"""


run_case(lambda: check_commits_beside_hung_follower(LIBRARY_SOURCE))
