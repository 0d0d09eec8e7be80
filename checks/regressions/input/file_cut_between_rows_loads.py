"""A plain text file that was cut between two rows loads without an error.

Steps: load the first two lines of a CSV file of three. With --control, the file is compressed with gzip and cut by as many bytes.

Got: exit 0, with one of two events.
Expected: an error, since the input is truncated.

Cause: those bytes are also a complete file.
"""

import gzip

from harness import IS_CONTROL, Cluster, check, run_case

LAST_ROW = b"ben,2026-11-01,click\n"
CONTENT = b"user_id,timestamp,event_type\nana,2026-11-01,click\n" + LAST_ROW


def case():
    with Cluster(1) as cluster:
        path = cluster.write_file("events.csv", "")
        path.write_bytes((gzip.compress(CONTENT) if IS_CONTROL else CONTENT)[: -len(LAST_ROW)])
        check(cluster.run_command("load", "ads", path).returncode != 0, "the truncated file was loaded")


run_case(case)
