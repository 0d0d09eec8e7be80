"""SQL, row filters, projections, time windows and generated ids, each with deletions, backups, upgrades and repair."""

import random

import pytest

from support.harness import get_binary_path, wait_until
from support.pairs_cluster import RETRIED_STATUSES, TIMEOUT_SECONDS, FaultyCluster
from support.pairs_queries import QUERY_GENERATORS
from support.pairs_workload import EXPORT, Answer, Workload

EVENT_COUNT = 8000
NODE_OPTIONS = ["--window-rows=100"]


def read_answer(workload, index, dataset, query, filter_name):
    """Repeat a query that a loaded machine has delayed or refused. Only its answer is under test."""

    def send_query():
        answer = workload.send_query(index, dataset, query, filter_name, dataset.acknowledgements[-1][1])
        assert isinstance(answer, Answer) or answer[0] in RETRIED_STATUSES, (answer, query.body)
        return isinstance(answer, Answer) and answer

    return wait_until(send_query, TIMEOUT_SECONDS, "an answer")


def check_dataset(workload, rng, dataset):
    """Compare an export for each row filter, each kind of query and each audience with the model."""
    filter_names = list(workload.tokens)
    reads = [(name, EXPORT) for name in filter_names] + [audience[:2] for audience in dataset.audiences]
    for query in (draw_query(rng) for draw_query in QUERY_GENERATORS):
        reads.append(("none" if query.uses_tables else rng.choice(filter_names), query))
    for filter_name, query in reads:
        index = rng.choice(workload.cluster.list_healthy_indexes())
        assert workload.check_answer(read_answer(workload, index, dataset, query, filter_name)) is None


def write_and_check(workload, rng, dataset, write_names):
    for name in write_names.split():
        workload.run_write(rng, dataset, name)
    check_dataset(workload, rng, dataset)


@pytest.mark.extended
def test_answers_survive_deletions_repair_and_incremental_restore():
    rng = random.Random(1)
    # From seven nodes on, the placement is scattered.
    with FaultyCluster(7, NODE_OPTIONS) as cluster:
        workload = Workload(cluster, 1, EVENT_COUNT)
        dataset = workload.create_dataset(rng)
        write_and_check(workload, rng, dataset, "tables batch audience compaction batch")
        backup = workload.back_up(dataset)
        with cluster.inject_kill_node(rng):
            write_and_check(workload, rng, dataset, "erasure replacement correction repeated_batch")
        cluster.wait_until_healthy()
        with cluster.inject_empty_disk(rng):
            write_and_check(workload, rng, dataset, "expiry range_deletion load erasure")
        cluster.wait_until_healthy()
        restored = workload.restore(dataset, workload.back_up(dataset, backup))
        assert workload.counts["incremental backup"] == 1
        check_dataset(workload, rng, restored)
        write_and_check(workload, rng, restored, "repeated_load repeated_batch correction")


@pytest.mark.releases
@pytest.mark.parametrize("release", ["0.3.0", "0.4.0"])
def test_answers_survive_an_upgrade_and_the_restore_of_an_earlier_backup(release):
    rng = random.Random(2)
    with FaultyCluster(7, binary_path=get_binary_path(release)) as cluster:
        workload = Workload(cluster, 2, EVENT_COUNT, is_earlier_release=True)
        dataset = workload.create_dataset(rng)
        for name in ("tables", "batch", "audience", "replacement", "erasure", "correction", "batch"):
            workload.run_write(rng, dataset, name)
        backup = workload.back_up(dataset)
        cluster.upgrade_nodes(NODE_OPTIONS)
        workload.declare_identity(rng, dataset)
        check_dataset(workload, rng, dataset)
        write_and_check(workload, rng, dataset, "repeated_batch correction erasure compaction replacement")
        check_dataset(workload, rng, workload.restore(dataset, backup))
