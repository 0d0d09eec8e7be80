"""A load merges the deltas that it replaces before its commit."""

from collections import Counter

from support.harness import wait_until
from support.manual_cluster import ManualCluster
from support.replaced_deltas import LIVE_IDS, NODE_OPTIONS, count_events, create_dataset, list_run_paths, stage_load

URL_BYTES = 4


def test_merge_is_built_before_commit():
    """Steps: query, and commit a load that replaces a fifth of the live events. Its conflicts get 409, which leaves it
    prepared. Commit it with `keep-first`.
    """
    with ManualCluster(3, node_options=NODE_OPTIONS) as cluster:
        create_dataset(cluster, URL_BYTES)
        commit_path = stage_load(cluster, [*LIVE_IDS[:100_000], *LIVE_IDS[:5000]], URL_BYTES)
        assert count_events(cluster) == LIVE_IDS.stop
        earlier_paths = list_run_paths(cluster)
        assert cluster.request("POST", commit_path, timeout=120)[0] == 409

        # One file has the rows of the load, and a second one the live rows that it does not replace.
        file_counts = Counter(path.parent for path in list_run_paths(cluster) - earlier_paths)
        assert set(file_counts.values()) == {1, 2}, f"expected a merge only in the scanned stores, got {file_counts}"
        assert count_events(cluster) == LIVE_IDS.stop

        status, reply = cluster.request("POST", commit_path + "?on_conflict=keep-first", timeout=120)
        assert status == 200 and reply["replaced_count"] == 100_000, reply
        delta_paths = {max(path for path in earlier_paths if path.parent == directory) for directory in file_counts}

        def are_deltas_removed():
            assert count_events(cluster, min_snapshot=reply["sequence"]) == LIVE_IDS.stop
            return not delta_paths & list_run_paths(cluster)

        wait_until(are_deltas_removed, 60, "the removal of the replaced deltas")
