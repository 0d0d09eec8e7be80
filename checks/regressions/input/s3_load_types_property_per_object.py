"""An S3 load infers the type of an untyped property from each object alone, and changes or refuses valid values.

Steps: the properties `country` and `postcode` have the type `unknown`, since they were empty in the first load.
1. Two objects have the countries NA (Namibia) and DE.
2. Two objects have the postcodes 10115 and SW1A. The second object arrives half a second later, as a larger one would.
Got: 1. exit 0, and NA is stored as null. 2. exit 1, 'property "postcode" has type integer and cannot become string'. The
failed load leaves the property an `integer` for good, so these files cannot be loaded from a local directory either.
Expected: both properties become `string` with the values unchanged, as the same files give from a local directory.
Cause: crates/userseq/src/commands/load_objects.rs:62 infers nothing for an existing dataset, and each node opens its object as
a load of its own (crates/server/src/http/objects.rs:112), without `Input::join_load`.
Control: the same files are loaded from a local directory.
Needs: s3_server.py.
"""

import time

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with S3Server() as server, Cluster(node_options=["--allow-location", BUCKET_URL]) as cluster:
        server.intercept_request = lambda handler: time.sleep(0.5 if handler.key.endswith("1.csv") else 0)
        problems = []
        for name, values in [("country", ["NA", "DE"]), ("postcode", ["10115", "SW1A"])]:
            header = f"user_id,timestamp,event_type,{name}\n"
            first_file = cluster.write_file("first.csv", f"{header}ana,2026-11-01T10:00:00Z,view,\n")
            assert cluster.run_command("load", name, first_file).returncode == 0
            for index, value in enumerate(values):
                key, content = (
                    f"{name}/{index}.csv",
                    f"{header}user{index},2026-11-02T10:00:00Z,click,{value}\n".encode(),
                )
                server.objects[key] = content
                cluster.write_file(key, content)
            outcome = cluster.run_command(
                "load", name, cluster.directory / name if IS_CONTROL else f"{BUCKET_URL}/{name}/"
            )
            rows = cluster.query(name, {"type": "count", "from": "2026-11-02", "breakdown": [name]})[1]["rows"]
            if (stored_values := {row["group"][0] for row in rows}) != set(values):
                properties = cluster.request("GET", f"/v1/datasets/{name}")[1]["properties"]
                problems.append(
                    f"exit {outcome.returncode} {outcome.stderr.strip()!r}: stored {stored_values} as {properties}, expected {values}"
                )
        check(not problems, "; ".join(problems))


run_case(case)
