"""A cluster of `userseq node` processes that the test starts one by one, as on separate machines."""

from support.harness import Cluster, wait_until


class ManualCluster(Cluster):
    def start(self):
        self.addresses = [f"127.0.0.1:{self.first_port + index}" for index in range(self.node_count)]
        self.urls = [f"http://{address}" for address in self.addresses]
        self.node_processes = {}

    def get_data_directory(self, index):
        return self.directory / f"node-{index}"

    def start_node(self, index, environment=None, data_directory=None, join_indexes=None):
        join_addresses = [self.addresses[other] for other in (range(3) if join_indexes is None else join_indexes)]
        argv = [
            self.binary_path,
            "node",
            "--data-dir",
            data_directory or self.get_data_directory(index),
            "--listen",
            self.addresses[index],
            "--zone",
            f"zone-{index % 3}",
            "--threads",
            self.thread_count,
            *(["--join", ",".join(join_addresses)] if join_addresses else []),
            *self.node_options,
        ]
        self.node_processes[index] = self.spawn_process(argv, env=environment)
        self.pids[index] = self.node_processes[index].pid

    def initialize(self, node_count):
        wait_until(
            lambda: self.request("POST", "/v1/cluster/init", {"node_count": node_count})[0] == 200, 30, "cluster init"
        )

    def start_first_nodes(self, node_count):
        """Start the nodes below `node_count` as a new cluster, and wait until it is healthy."""
        for index in range(node_count):
            self.start_node(index)
        self.initialize(node_count)
        self.wait_until_healthy(range(node_count))

    def wait_until_healthy(self, indexes, timeout=90):
        def is_healthy():
            status, body = self.request("GET", "/v1/cluster", index=indexes[0])
            up_nodes = [node for node in body["nodes"] if node["state"] == "up"] if status == 200 else []
            return (
                len(up_nodes) == len(indexes)
                and body["under_replicated_partitions"] == 0
                and sum(node["voter"] for node in up_nodes) >= min(3, len(indexes))
                and all(self.request("GET", "/v1/ready", index=index)[0] == 200 for index in indexes)
            )

        wait_until(is_healthy, timeout, f"a healthy cluster of the nodes {indexes}")

    def send_rows(self, dataset_name, rows, index=0, timeout=30):
        """Commit `rows` of (user_id, timestamp in seconds, event_type), with retries, and return the sequence."""
        body = "user_id,timestamp,event_type\n" + "".join(
            f"{user_id},{int(timestamp)},{event_type}\n" for user_id, timestamp, event_type in rows
        )

        def try_commit():
            status, reply = self.request(
                "POST", f"/v1/datasets/{dataset_name}/events", body, {"Content-Type": "text/csv"}, index=index
            )
            return status == 200 and reply["sequence"]

        return wait_until(try_commit, timeout, f"a commit on node {index}")

    def create_dataset(self, dataset_name, index=0):
        wait_until(
            lambda: self.request("PUT", f"/v1/datasets/{dataset_name}", {}, index=index)[0] == 200,
            60,
            f"dataset {dataset_name}",
        )
