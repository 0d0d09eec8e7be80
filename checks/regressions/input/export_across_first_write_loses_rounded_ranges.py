"""An export that spans the first write after an upgrade loses the rounded ranges, so a reload doubles its events.

Steps: release 0.2.0 loads 40 rows with seven decimal places, and rounds them. After the upgrade, the dataset is exported in four
parts, and a load commits before the third. Load the export into a new dataset, and then the first file. The same for a backup.
Got: 80 events from the export.
Expected: 40 events.
Cause: the first parts record that the ranges are unknown, and `load` ignored the ranges of files that disagree.
Control: no write during the export.
Needs: the release in USERSEQ_0_2_0_BIN.
"""

from tcp_proxy import TcpProxy

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until

HEADER = "user_id,timestamp,event_type,revenue\n"


class WritingProxy(TcpProxy):
    """Loads one row into `dataset` before it forwards the request for part 2."""

    def __init__(self, cluster: Cluster, dataset: str) -> None:
        super().__init__(cluster.urls[0])
        self.cluster, self.dataset, self.has_written = cluster, dataset, False

    def forward_request(self, chunk, node) -> None:
        if b"part=2" in chunk and not IS_CONTROL:
            path = self.cluster.write_file("new.csv", f"{HEADER}ann,2026-12-01,bid,1.5\n")
            self.has_written = self.cluster.run_command("load", self.dataset, path).returncode == 0
        node.sendall(chunk)


def case() -> None:
    with Cluster(1, binary_path=get_binary_path("USERSEQ_0_2_0_BIN")) as cluster:
        rows = "".join(f"u{user},2026-{user % 10 + 1:02}-01,bid,0.3333333\n" for user in range(40))
        old_path = cluster.write_file("old.csv", HEADER + rows)
        for dataset in ("export", "backup"):
            cluster.run_command("load", dataset, old_path).check_returncode()
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        wait_until(lambda: cluster.query("backup", {"type": "count"})[0] == 200, 60, "the first answer")

        for save_command, load_command in (("backup", "restore"), ("export", "load")):
            dataset, copy, output_directory = save_command, f"{save_command}_copy", cluster.directory / save_command
            with WritingProxy(cluster, dataset) as proxy:
                options = ["--file-events", 10, "--threads", 1, "--url", proxy.url]
                cluster.run_command(save_command, dataset, output_directory, *options).check_returncode()
            assert proxy.has_written != IS_CONTROL
            cluster.run_command(load_command, copy, output_directory).check_returncode()
            cluster.run_command("load", copy, old_path).check_returncode()
            row = cluster.query(copy, {"type": "count"})[1]["rows"][0]
            check(row["events"] == 40, f"the reload after the {save_command} left {row}, expected 40 events")


run_case(case)
