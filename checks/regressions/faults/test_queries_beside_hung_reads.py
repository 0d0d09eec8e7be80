"""Queries continue while the reads from one node's disk hang."""

import os
import platform
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.manual_cluster import ManualCluster

FAULTY_INDEX = 2
QUERY_TIMEOUT_SECONDS = 20
HUNG_READ_SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <ucontext.h>
#include <unistd.h>

static void emulate_read(int signal_number, siginfo_t *information, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    struct iovec buffer = {(void *)registers[REG_RSI], registers[REG_RDX]};
    int saved_errno = errno;
    while (access(getenv("HUNG_DISK_FLAG_PATH"), F_OK) == 0) usleep(50000);
    ssize_t byte_count = preadv(registers[REG_RDI], &buffer, 1, registers[REG_R10]);
    registers[REG_RAX] = byte_count < 0 ? -errno : byte_count;
    errno = saved_errno;
}

/* Columns are read without libc, so replacing its pread64 would miss them. */
__attribute__((constructor)) static void trap_reads(void) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_pread64, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = emulate_read, .sa_flags = SA_SIGINFO}, NULL);
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, filter}) != 0) abort();
}
"""


@pytest.mark.extended
@pytest.mark.skipif(platform.machine() != "x86_64", reason="The library reads the registers of x86-64")
@pytest.mark.parametrize(
    ("node_count", "query_count", "interval_seconds"), [(9, 16, 0), (3, 12, 7)], ids=["concurrent", "sequential"]
)
@pytest.mark.parametrize("has_trigger", [True, False])
def test_queries_continue_beside_hung_reads(has_trigger, node_count, query_count, interval_seconds):
    """Steps: restart one node, so that it has not cached a column. Its reads then hang; without the trigger, the whole
    process is paused. Send queries of that column to another node.
    """
    with ManualCluster(node_count, node_options=["--memory-limit", "1GB"]) as cluster:
        library_path, flag_path = cluster.directory / "hung_reads.so", cluster.directory / "hung_disk_flag"
        source_path = cluster.write_file("hung_reads.c", HUNG_READ_SOURCE)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        cluster.start_first_nodes(node_count)
        cluster.run_checked_command("generate", cluster.directory / "events", "--events", "2e6")
        cluster.run_checked_command("load", "ads", cluster.directory / "events")
        time.sleep(5)
        cluster.kill_nodes(FAULTY_INDEX)
        environment = {**os.environ, "LD_PRELOAD": str(library_path), "HUNG_DISK_FLAG_PATH": str(flag_path)}
        cluster.start_node(FAULTY_INDEX, environment)
        cluster.wait_until_healthy(range(node_count))
        time.sleep(5)
        if has_trigger:
            flag_path.touch()
        else:
            cluster.signal_node(FAULTY_INDEX, signal.SIGSTOP)

        def run_query(index):
            time.sleep(index * interval_seconds)
            query = {"type": "count", "breakdown": ["page"], "limit": index + 1}
            return cluster.query("ads", {**query, "timeout": f"{QUERY_TIMEOUT_SECONDS}s"})

        with ThreadPoolExecutor(query_count) as executor:
            failures = [reply for status, reply in executor.map(run_query, range(query_count)) if status != 200]
        if failures:
            pytest.fail(f"expected {query_count} answers, got {len(failures)} failures such as {failures[0]}")
