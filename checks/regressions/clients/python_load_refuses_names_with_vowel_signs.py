"""A Python load of a frame with `User ID` is refused if another column has a Hindi, Tamil or Thai name.

Steps: load a frame with `User ID` and a column whose name has a combining vowel sign into a new dataset.
Got: 400 "unknown column", and the advice to pass `--add-columns`. The same frame loads as a Parquet file.
Expected: the load succeeds and names the property as the command line does.
Cause: `_convert_to_snake_case` (python/src/userseq/_frames.py) splits at vowel signs, which `re` does not count as letters and
Rust's `is_alphanumeric` does. So the client declares another name than the node looks for.
Control: the name is Greek.
Needs: the Python client and pyarrow.
"""

import pyarrow as pa
import userseq

from harness import IS_CONTROL, Cluster, check, run_case

NAMES = ["κόστος"] if IS_CONTROL else ["कीमत", "விலை", "ราคาสินค้า"]


def case():
    with Cluster(1) as cluster:
        client, errors = userseq.Client(cluster.urls[0]), []
        for index, name in enumerate(NAMES):
            row = {"User ID": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "buy", name: 5}
            try:
                client.load(f"ads{index}", pa.Table.from_pylist([row]))
            except userseq.RequestError as error:
                errors.append(str(error))
        check(not errors, f"{len(errors)} of {len(NAMES)} valid loads are refused: {errors[:1]}")


run_case(case)
