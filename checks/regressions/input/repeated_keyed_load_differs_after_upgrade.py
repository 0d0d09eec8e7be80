"""A keyed `load` that 0.2.0 committed gets "whose input differs" when the same command is repeated after the upgrade.

Steps: with each earlier release, run `load --idempotency-key monday`. Upgrade in place and repeat it. With --control, 0.2.0 is left out.

Got: 409, "the idempotency key was used for load 2, whose input differs; use a new key".
Expected: the first commit after 0.3.0. After 0.2.0, which recorded no fingerprint, an error that says so.

Cause: `begin_load_with_base` (crates/cluster/src/load/mod.rs) reports a missing fingerprint as a different one.
"""

import json

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def case():
    for variable in ["USERSEQ_RELEASED_BIN", "USERSEQ_0_3_0_BIN"] + ([] if IS_CONTROL else ["USERSEQ_0_2_0_BIN"]):
        with Cluster(1, binary_path=get_binary_path(variable)) as cluster:
            path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,click\n")
            arguments = ("load", "ads", path, "--idempotency-key", "monday")
            first = cluster.run_command(*arguments)
            assert first.returncode == 0, first.stderr
            cluster.stop()
            cluster.binary_path = get_binary_path()
            cluster.start()
            second = cluster.run_command(*arguments)
            if variable == "USERSEQ_0_2_0_BIN":
                check(second.returncode == 1 and "no fingerprint" in second.stderr, f"{variable}: {second.stderr}")
            else:
                check(second.returncode == 0, f"{variable}: {second.stderr}")
                sequences = [json.loads(result.stdout)["sequence"] for result in (first, second)]
                check(sequences[0] == sequences[1], f"{variable}: the sequences are {sequences}")


run_case(case)
