"""One hung disk stops the truncation of the log for good, so the healthy nodes' disks fill and every write fails.

Needs `cc` and permission to mount a tmpfs. Takes up to nine minutes.

Steps: three nodes, each on a tmpfs of 165 MiB. The fsync calls of one follower stop returning; its network works. Send the same
batch of 1,200 events every second through another node, so that the stored data does not grow. With --control, that follower is
killed instead.

Expected: writes continue (brief.md: "With one of three replicas lost per partition, loads and queries continue").
docs/operations.md bounds `slices/` by "about the last minute of the live feed; up to 5 minutes more while a node is down".

Got: the log grows without a bound, and then every batch gets 429 because the two healthy disks are full. All the time the status
shows three nodes `up`.

Cause: nothing takes a node out of service whose syncs do not return. It goes on reporting, so `is_lost` never holds, and
`plan_log_floor` (crates/catalog/src/leader/progress.rs) waits for its `durable_sequence` without a timeout.
"""

from hung_follower import check_commits_beside_hung_follower

from harness import run_case

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void wait_for_disk(void) { while (access(getenv("HUNG_DISK_FLAG_PATH"), F_OK) == 0) usleep(50000); }
int fsync(int descriptor) { wait_for_disk(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { wait_for_disk(); return syscall(SYS_fdatasync, descriptor); }
"""


run_case(lambda: check_commits_beside_hung_follower(LIBRARY_SOURCE))
