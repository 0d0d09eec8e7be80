"""Injects I/O errors and hung reads into one process with a preloaded library. Needs `cc`."""

import os
import platform
import subprocess

import pytest

requires_column_faults = pytest.mark.skipif(
    platform.machine() != "x86_64", reason="The library traps the reads of columns only on x86-64"
)

LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stddef.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

static int stat_variable(const char *name, struct stat *status) {
    return getenv(name) && stat(getenv(name), status) == 0;
}

/* Reads fail for each inode that has a hard link in UNREADABLE_DIRECTORY. A new file of the same name is readable. */
static int is_unreadable(int descriptor) {
    struct stat status;
    char link_path[4096];
    if (!getenv("UNREADABLE_DIRECTORY") || fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return 0;
    snprintf(link_path, sizeof link_path, "%s/%lu-%lu", getenv("UNREADABLE_DIRECTORY"), status.st_dev, status.st_ino);
    return access(link_path, F_OK) == 0;
}

/* Blocks while the file HUNG_DISK_FLAG_PATH exists. */
static ssize_t read_at_offset(int descriptor, void *buffer, size_t byte_count, off_t offset) {
    struct stat flag_status;
    while (stat_variable("HUNG_DISK_FLAG_PATH", &flag_status)) usleep(50000);
    if (is_unreadable(descriptor)) return errno = EIO, -1;
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off_t offset) {
    return read_at_offset(descriptor, buffer, byte_count, offset);
}

#ifdef __x86_64__
static void emulate_read(int signal_number, siginfo_t *information, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    int saved_errno = errno;
    ssize_t byte_count =
        read_at_offset(registers[REG_RDI], (void *)registers[REG_RSI], registers[REG_RDX], registers[REG_R10]);
    registers[REG_RAX] = byte_count < 0 ? -errno : byte_count;
    errno = saved_errno;
}

/* Columns are read without libc, so this traps the system call. It exempts the shared libraries, which are mapped from
   0x700000000000 on: the filter outlasts an exec, whose dynamic loader reads before the handler is installed. */
__attribute__((constructor)) static void trap_reads(void) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pread64, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, instruction_pointer) + 4),
        BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, 0x7000, 1, 0),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
    sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = emulate_read, .sa_flags = SA_SIGINFO}, NULL);
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) abort();
}
#endif

ssize_t read(int descriptor, void *buffer, size_t byte_count) {
    if (is_unreadable(descriptor)) return errno = EIO, -1;
    return syscall(SYS_read, descriptor, buffer, byte_count);
}

/* Half of the syncs on the device of SYNC_FAILURE_FLAG fail while that file exists. */
static int sync_file(long number, int descriptor) {
    struct stat flag_status, status;
    if (stat_variable("SYNC_FAILURE_FLAG", &flag_status) && fstat(descriptor, &status) == 0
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
        self.link_directory, self.flag_path = directory / "unreadable", directory / "sync_failure_flag"
        self.link_directory.mkdir()
        self.hang_flag_path = directory / "hung_disk_flag"
        self.environment = {
            **os.environ,
            "LD_PRELOAD": str(library_path),
            "UNREADABLE_DIRECTORY": str(self.link_directory),
            "SYNC_FAILURE_FLAG": str(self.flag_path),
            "HUNG_DISK_FLAG_PATH": str(self.hang_flag_path),
        }

    def make_unreadable(self, path):
        status = os.stat(path)
        os.link(path, self.link_directory / f"{status.st_dev}-{status.st_ino}")

    def start_hung_reads(self):
        self.hang_flag_path.touch()

    def start_sync_failures(self):
        self.flag_path.touch()

    def stop_sync_failures(self):
        self.flag_path.unlink(missing_ok=True)
