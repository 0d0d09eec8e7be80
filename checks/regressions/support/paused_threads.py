"""Pauses single threads of a node that the test has started. `SIGSTOP` would pause all of them, so this uses `ptrace`."""

import ctypes
import os
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
# `__WALL`, with which `waitpid` also reports threads.
WAIT_ALL_FLAG = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)


def call_ptrace(request, thread_id):
    if LIBC.ptrace(request, thread_id, None, None) != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"ptrace request {request:#x} on thread {thread_id}: {os.strerror(error_number)}")


def list_threads(pid, name_prefix):
    for directory in Path(f"/proc/{pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            if (directory / "comm").read_text().startswith(name_prefix):
                yield int(directory.name)


@contextmanager
def pause_threads(pid, name_prefix):
    """Pause the threads of the process `pid` whose names start with `name_prefix`. They must be idle, and so hold no lock."""
    thread_ids = list(list_threads(pid, name_prefix))
    assert thread_ids, f"process {pid} has no thread whose name starts with {name_prefix!r}"
    with ExitStack() as stack:
        for thread_id in thread_ids:
            call_ptrace(PTRACE_SEIZE, thread_id)
            call_ptrace(PTRACE_INTERRUPT, thread_id)
            os.waitpid(thread_id, WAIT_ALL_FLAG)
            stack.callback(call_ptrace, PTRACE_DETACH, thread_id)
        yield
