"""Python's `load` no longer creates a dataset from a frame with `userId` and both `_id` and `id`, as MongoDB exports have.

Steps: load a frame with `userId`, `_id` and `id` into a new dataset.
Got: "property "id" has type string and cannot become integer", or "repeats column" if the types are equal.
Expected: the properties `_id` and `id`, as in release 0.3.0. Python has no `--rename`, and the error names neither `_id` nor a fix.
Cause: `choose_property_names` (crates/formats/src/naming.rs) keeps a spelling only if it differs from its snake case in punctuation,
so `name_header_properties` returns `id` twice.
Control: the frame has `user_id`.
"""

import pyarrow
import userseq

from harness import IS_CONTROL, BugFound, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        user_column = "user_id" if IS_CONTROL else "userId"
        row = {user_column: "ana", "timestamp": "2026-11-01", "event_type": "buy", "_id": "65f1a", "id": 7}
        try:
            userseq.Client(cluster.urls[0]).load("ads", pyarrow.Table.from_pylist([row]))
        except userseq.RequestError as error:
            raise BugFound(f"the frame is refused: {error}") from None
        properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
        check(len(properties) == 2, f"the properties are {properties}, expected two")


run_case(case)
