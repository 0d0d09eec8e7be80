"""Readers leave the last disk space to writers."""

import subprocess

import pytest

from support.secured_cluster import SecuredCluster

EVENTS = "user_id,timestamp,event_type,event_id\n1,2026-11-01,click,1\n"


class SmallDiskCluster(SecuredCluster):
    def start(self):
        self.mount_point = self.directory / "cluster" / "node-0"
        self.mount_point.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", self.mount_point], check=True)
        super().start()

    def stop(self):
        super().stop()
        subprocess.run(["umount", "--lazy", self.mount_point], check=True)


@pytest.mark.usefixtures("private_namespaces")
def test_a_reader_adds_no_rows_to_a_nearly_full_disk():
    with SmallDiskCluster(1) as cluster:
        writer_token, reader_token = cluster.create_token("etl", "write"), cluster.create_token("ana", "read")
        environment, events_path = {"USERSEQ_TOKEN": writer_token}, cluster.write_file("events.csv", EVENTS)
        cluster.run_checked_command("load", "ads", events_path, environment=environment)

        def send_writes(token, name):
            """Return the statuses of an audience, a table in one request, and the slice of a table's load."""
            path, row = "/v1/datasets/ads", {"user_id": "1"}
            load = cluster.send_checked(token, "POST", f"{path}/loads", {"table": {"name": name, "key": "user_id"}})
            requests = [
                (f"{path}/audiences/{name}", {"type": "users"}),
                (f"{path}/tables/{name}?key=user_id", row),
                (f"{path}/loads/{load['load_id']}/parts/0/attempts/0/slices/0", row),
            ]
            return [cluster.send_with_token(token, "PUT", url, body, timeout=120)[0] for url, body in requests]

        accepted_statuses = send_writes(reader_token, "own")
        assert accepted_statuses[:2] == [200, 200] and accepted_statuses[2] != 429
        subprocess.run(["mount", "-o", "remount,size=512m", cluster.mount_point], check=True)
        assert send_writes(reader_token, "own") == [429, 429, 429]
        assert send_writes(writer_token, "shared") == accepted_statuses
        cluster.send_checked(reader_token, "DELETE", "/v1/datasets/ads/tables/own")
