"""The 409 of `remove-node` names a load that does not hold the node.

Steps: with one load open, remove one of four nodes, which fails and names that load. Begin a second load and repeat the command.
Commit the first load shortly before the command's timeout of 10 s.
Got: the node "is removed once" the second load is committed or aborted. It is then removed while that load is open.
Expected: the command succeeds, or names no such load, which an operator would abort without need.
Cause: the removal (crates/cluster/src/node.rs) names any uncommitted load, while crates/catalog/src/leader/retirement.rs waits only
for the loads that existed when the node was drained.
Control: there is no second load.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

COMMIT_DELAY_SECONDS = 9


def case():
    with Cluster(4, thread_count=1) as cluster, ThreadPoolExecutor(1) as executor:

        def remove_node():
            return cluster.run_command("cluster", "remove-node", cluster.urls[3], "--url", cluster.urls[0])

        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-01,click\n")
        cluster.run_command("load-begin", "ads", path, "--idempotency-key", "night", check=True)
        cluster.run_command("load-add", "ads", "--load", "night", "--part", 0, path, check=True)
        result = remove_node()
        assert 'dataset "ads"' in result.stderr, result.stderr
        if not IS_CONTROL:
            cluster.run_command("load-begin", "unrelated", path, check=True)
        removal = executor.submit(remove_node)
        time.sleep(COMMIT_DELAY_SECONDS)
        cluster.run_command("load-commit", "ads", "--load", "night", "--parts", 1, check=True)
        message = removal.result().stderr
        wait_until(lambda: len(cluster.request("GET", "/v1/cluster")[1]["nodes"]) == 3, 120, "the node's removal")
        check('dataset "unrelated"' not in message, f"the node was removed while the named load is open: {message}")


run_case(case)
