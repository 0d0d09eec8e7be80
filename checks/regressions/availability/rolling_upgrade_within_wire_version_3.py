"""Builds 09866e7 and dad39a8 both have WIRE_VERSION 3 and the version 0.3.0, but cannot decode each other's messages.

Steps: start three nodes with the earlier 0.3.0 (USERSEQ_0_3_0_BIN), load events, and upgrade one node, as
docs/installation.md prescribes for releases of one protocol. `--control` restarts it with the earlier executable.

Got: the upgraded node never becomes ready. It reports "this voter restarted and waits for" the two running voters, "if
they are lost for good, run `cluster override-quorum`". Nothing names a version. Upgrading a second node stops all commits.

Expected: the node rejoins, or the protocol version differs, so that the nodes refuse each other by name and the changelog
can require a full stop.

Cause: `GetVoterStatus` and `VoterStatus` (crates/catalog/src/raft/recovery.rs:25) gained lineage fields, and other messages
changed too, while `WIRE_VERSION` (crates/runtime/src/rpc.rs:22) stayed 3.
"""

import time

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def case():
    with Cluster(3, binary_path=get_binary_path("USERSEQ_0_3_0_BIN")) as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\na,1790000000,click\n")
        assert cluster.run_command("load", "ads", path).returncode == 0
        cluster.kill_nodes(0)
        if not IS_CONTROL:
            cluster.nodes[0]["argv"][0] = get_binary_path()
        cluster.restart_nodes(0)
        deadline = time.monotonic() + 30
        while (readiness := cluster.request("GET", "/v1/ready"))[0] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        is_refused_by_name = "version" in str(readiness) and "override-quorum" not in str(readiness)
        check(readiness[0] == 200 or is_refused_by_name, f"after 30 s the upgraded node reports {readiness}")


run_case(case)
