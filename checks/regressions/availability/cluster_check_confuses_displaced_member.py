"""`cluster check` reports a running node as down, or omits the member that is down, if both have had one address.

Steps: of three nodes, kill two. Start one of them at the address of the other, and an empty node at its own former address. Once
every partition has three replicas, run `cluster check` for the three addresses. With --control the member that is down is removed
by its id first.

Got, if the displaced member joined later than the node at its address: "ADDRESS is down", although that node is up. Removing the
named address drains the running node. Otherwise the check passes, although `status` lists a fourth member that is down.
Expected: the check fails and names the displaced member by its id. docs/operations.md: it lists "nodes that are missing, down, unlisted".

Cause: `compare_members` (crates/userseq/src/commands/hosts.rs) collects the nodes in a map by address, which is no longer unique.
"""

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case


def case():
    with ManualCluster(3, thread_count=1) as cluster:
        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        displaced_id = next(node["id"] for node in nodes if node["url"] == cluster.urls[2])

        cluster.kill_nodes(1, 2)
        cluster.start_node(2, data_directory=cluster.get_data_directory(1))
        cluster.create_dataset("ads", index=2)
        cluster.start_node(1, data_directory=cluster.directory / "empty")
        cluster.wait_until_healthy([0, 1, 2])
        if IS_CONTROL:
            assert cluster.request("POST", "/v1/cluster/remove-node", {"node": displaced_id})[0] == 200

        # The host list has one zone for its three nodes, so only the lines about states matter.
        hosts_path = cluster.write_file("hosts", "127.0.0.1 zone-0\n")
        arguments = ["--hosts", hosts_path, "--nodes-per-host", 3, "--port", cluster.first_port]
        result = cluster.run_command("cluster", "check", *arguments)
        output = result.stdout + result.stderr
        is_named = displaced_id in output
        is_blamed = f"{cluster.addresses[2]} is down" in output and not is_named
        check(not is_blamed, f"{cluster.addresses[2]} is up, but the check printed {output!r}")
        check(IS_CONTROL or is_named, f"the check omits the member {displaced_id}, which is down: {output!r}")


run_case(case)
