"""A revocation is permanent, also through the documented ways to recover from the loss of voters."""

import time

import pytest

from support.harness import Cluster, wait_until
from support.secured_cluster import SecuredCluster

CONTENT = "user_id,timestamp,event_type\nana,2026-11-01,click\n"


def mark_open_bug(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(raises=pytest.fail.Exception, reason=reason))


def run_query(cluster, token):
    return cluster.run_command("query", "ads", '{"type": "count"}', environment={"USERSEQ_TOKEN": token})


@pytest.mark.parametrize("keeps_secret", [mark_open_bug(True, "A backup has no revocations"), False])
def test_revoked_token_cannot_read_restored_dataset(keeps_secret):
    """Steps: revoke a token, take a backup, and restore it into a new cluster. The trigger is the same secret file."""
    with SecuredCluster(1) as source:
        revoked_token = source.create_token("former", "read")
        environment = {"USERSEQ_TOKEN": source.create_token("operator", "admin")}
        source.run_checked_command("load", "ads", source.write_file("a.csv", CONTENT), environment=environment)
        source.run_checked_command("token", "revoke", "former", environment=environment)
        source.run_checked_command("backup", "ads", source.directory / "backup", environment=environment)
        assert "revoked" in run_query(source, revoked_token).stderr
        source.stop()
        options = ["--secret-file", source.secret_path]
        with Cluster(1, start_options=options) if keeps_secret else SecuredCluster(1) as cluster:
            if not keeps_secret:
                environment = {"USERSEQ_TOKEN": cluster.create_token("operator", "admin")}
            result = cluster.run_checked_command("restore", "ads", source.directory / "backup", environment=environment)
            assert "revocations" in result.stderr
            if run_query(cluster, revoked_token).returncode == 0:
                pytest.fail("the revoked token reads the restored dataset")


@pytest.mark.extended
@pytest.mark.parametrize("is_survivor_behind", [True, False])
def test_override_keeps_revocation_that_running_node_has_seen(is_survivor_behind):
    """Steps, on four nodes: kill a voter, revoke a token, and kill the other two voters once the fourth node refuses it.
    Start the first, and override the quorum. Without the trigger, the revocation precedes the first kill.
    """
    with SecuredCluster(4, thread_count=1) as cluster:
        revoked_token, token = cluster.create_token("former", "read"), cluster.create_token("operator", "admin")
        environment = {"USERSEQ_TOKEN": token}
        cluster.run_checked_command("load", "ads", cluster.write_file("a.csv", CONTENT), environment=environment)
        wait_until(lambda: sum(it["voter"] for it in list_nodes(cluster, token)) == 3, 30, "three voters")
        nodes = sorted(list_nodes(cluster, token), key=lambda it: (it["voter"], it["leader"]))
        non_voter, survivor, follower, leader = (cluster.urls.index(node["url"]) for node in nodes)

        def get_status(index):
            return cluster.send_with_token(revoked_token, "POST", "/v1/datasets/ads/query", {"type": "count"}, index)[0]

        if is_survivor_behind:
            cluster.kill_nodes(survivor)
        cluster.run_checked_command("token", "revoke", "former", "--url", cluster.urls[leader], environment=environment)
        wait_until(lambda: get_status(non_voter) == 401, 5, "the revocation")
        if not is_survivor_behind:
            wait_until(lambda: get_status(survivor) == 401, 5, "the revocation")
            cluster.kill_nodes(survivor)
        cluster.kill_nodes(follower, leader)
        cluster.restart_nodes(survivor)
        time.sleep(3)
        arguments = ["cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[survivor]]
        name = cluster.run_command(*arguments, environment=environment).stderr.split("--name ")[1].split("`")[0]
        result = cluster.run_checked_command(
            *arguments, environment={"USERSEQ_TOKEN": cluster.create_token(name, "admin")}
        )
        cluster.restart_nodes(follower, leader)
        wait_until(lambda: run_query(cluster, token).returncode == 0, 60, "an answer")
        time.sleep(5)
        statuses = [get_status(index) for index in (survivor, non_voter)]
        if statuses != [401, 401]:
            pytest.fail(f"the revoked token gets {statuses}, and the override printed only {result.stderr!r}")


def list_nodes(cluster, token):
    return cluster.send_checked(token, "GET", "/v1/cluster")["nodes"]
