"""Private network and mount namespaces, in which tests may mount file systems and filter packets. Requires root."""

import ctypes
import os
import subprocess
from contextlib import contextmanager

CLONE_FS, CLONE_NEWNS, CLONE_NEWNET = 0x200, 0x20000, 0x40000000
NETWORK_NAMESPACE_PATH, MOUNT_NAMESPACE_PATH = "/proc/thread-self/ns/net", "/proc/thread-self/ns/mnt"
INITIAL_NETWORK_NAMESPACE = os.readlink(NETWORK_NAMESPACE_PATH)
# `os` has `unshare` and `setns` only from Python 3.12.
LIBC = ctypes.CDLL(None, use_errno=True)


def call_libc(function_name, *arguments):
    if getattr(LIBC, function_name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{function_name}: {os.strerror(ctypes.get_errno())}")


def has_private_network():
    return os.readlink(NETWORK_NAMESPACE_PATH) != INITIAL_NETWORK_NAMESPACE


@contextmanager
def enter_private_namespaces():
    """Move the calling thread to new namespaces. Threads and processes that it starts inherit them."""
    working_directory = os.getcwd()
    with open(NETWORK_NAMESPACE_PATH) as network_namespace, open(MOUNT_NAMESPACE_PATH) as mount_namespace:
        call_libc("unshare", CLONE_NEWNET | CLONE_NEWNS)
        try:
            subprocess.run(["mount", "--make-rprivate", "/"], check=True)
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            # `setns` refuses a thread that shares its working directory with another, and resets that directory.
            call_libc("unshare", CLONE_FS)
            call_libc("setns", mount_namespace.fileno(), CLONE_NEWNS)
            call_libc("setns", network_namespace.fileno(), CLONE_NEWNET)
            os.chdir(working_directory)
