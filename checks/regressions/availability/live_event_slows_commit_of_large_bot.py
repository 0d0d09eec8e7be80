"""After one unrelated live event, the commit of a load is quadratic in the events of one user and timestamp.

Steps: those of `live_event_makes_load_of_bot_quadratic`, with four times the rows.
Got: the commit takes about 40 CPU seconds on each replica.
Expected: under a second, as without the live event.
Cause: `check_respellings` (crates/cluster/src/replica/preparation.rs) decodes and filters all stored events of a key for each
batch of the load that has the key.
Control: no live event is sent while the load is open.
"""

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("live_event_makes_load_of_bot_quadratic.py")), {"ROW_COUNT": 2_400_000})
