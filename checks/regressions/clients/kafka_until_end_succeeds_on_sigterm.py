"""`consume --until-end` exits with 0 on SIGTERM, before it has read the topic to its end.

Steps: a broker serves 5,000 messages in about five seconds. `consume --until-end` gets SIGTERM after its first commit, as
from a scheduler that evicts the job.
Got: exit status 0, nothing on standard error, and the usual summary. Most messages are not stored, so the next step of a
pipeline, such as a backup, the erasures after a restore or the deletion of the topic, runs on partial data.
Expected: a nonzero exit status, as `load` and `export` give ("interrupted by a signal"). docs/sources.md: `--until-end`
"exits once every partition has been read to its end".
Cause: `ConsumeArguments::run` (crates/userseq/src/commands/consume.rs) treats `signals.wait()` as success whatever `until_end` is.
Control: no signal is sent.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

import subprocess

from kafka_broker import KafkaBroker, build_consume_command, count_events

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

BATCH_COUNT, BATCH_SIZE = 50, 100


class ThrottledBroker(KafkaBroker):
    def handle_fetch(self, request):
        self.condition.wait(0.1)
        return super().handle_fetch(request)


def case():
    with Cluster() as cluster, ThrottledBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        for batch_index in range(BATCH_COUNT):
            broker.append_messages(
                "events",
                0,
                [
                    {
                        "user_id": f"user{batch_index}",
                        "timestamp": "2026-11-01T10:00:00Z",
                        "event_type": "click",
                        "event_id": index,
                    }
                    for index in range(BATCH_SIZE)
                ],
            )
        config_path = cluster.write_file("kafka.properties", "max.partition.fetch.bytes=10000\n")
        command = build_consume_command(cluster, broker.address, "--until-end", "--kafka-config", config_path)
        process = subprocess.Popen(
            command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, start_new_session=True
        )
        cluster.processes.append(process)
        wait_until(
            lambda: cluster.request("GET", "/v1/datasets/ads/offsets/events")[1]["offsets"], 30, "the first commit"
        )
        if not IS_CONTROL:
            process.terminate()
        _, stderr = process.communicate(timeout=60)
        if process.returncode != 0:
            assert not IS_CONTROL, stderr
            return
        event_count = count_events(cluster)
        check(
            event_count == BATCH_COUNT * BATCH_SIZE,
            f"consume --until-end exited with 0 and stderr {stderr!r}; the dataset has {event_count} of {BATCH_COUNT * BATCH_SIZE} events",
        )


run_case(case)
