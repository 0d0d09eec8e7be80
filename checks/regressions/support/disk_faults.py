"""Injects I/O errors into one process with a preloaded library. Needs `cc`."""

import os
import subprocess

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Reads fail for the inode to which UNREADABLE_LINK is a hard link. A new file of the same name is readable. */
static int is_unreadable(int descriptor) {
    struct stat link_status, status;
    return stat(getenv("UNREADABLE_LINK"), &link_status) == 0 && fstat(descriptor, &status) == 0
        && status.st_dev == link_status.st_dev && status.st_ino == link_status.st_ino;
}

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off_t offset) {
    if (is_unreadable(descriptor)) return errno = EIO, -1;
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}

ssize_t read(int descriptor, void *buffer, size_t byte_count) {
    if (is_unreadable(descriptor)) return errno = EIO, -1;
    return syscall(SYS_read, descriptor, buffer, byte_count);
}

/* Half of the syncs on the device of SYNC_FAILURE_FLAG fail while that file exists. */
static int sync_file(long number, int descriptor) {
    struct stat flag_status, status;
    if (stat(getenv("SYNC_FAILURE_FLAG"), &flag_status) == 0 && fstat(descriptor, &status) == 0
        && status.st_dev == flag_status.st_dev && arc4random_uniform(2) == 0) return errno = EIO, -1;
    return syscall(number, descriptor);
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
"""


class DiskFaults:
    """The faults apply only to processes that have `environment`."""

    def __init__(self, directory):
        source_path, library_path = directory / "disk_faults.c", directory / "disk_faults.so"
        source_path.write_text(LIBRARY_SOURCE)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        self.link_path, self.flag_path = directory / "unreadable_link", directory / "sync_failure_flag"
        self.environment = {
            **os.environ,
            "LD_PRELOAD": str(library_path),
            "UNREADABLE_LINK": str(self.link_path),
            "SYNC_FAILURE_FLAG": str(self.flag_path),
        }

    def make_unreadable(self, path):
        os.link(path, self.link_path)

    def start_sync_failures(self):
        self.flag_path.touch()

    def stop_sync_failures(self):
        self.flag_path.unlink(missing_ok=True)
