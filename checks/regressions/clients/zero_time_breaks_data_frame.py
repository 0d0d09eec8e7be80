"""One event at `0001-01-01T00:00:00Z` makes `to_pandas` of a count by period raise, in zones west of UTC.

Steps: a producer sends the zero time of Go or .NET, which is a valid timestamp. A count by day in America/New_York has
no `from`.
Got: `ValueError: year 0 is out of range` for the whole table. The server names the period `0000-12-31`.
Expected: a table with both periods.
Cause: `_convert_value` (python/src/userseq/result.py) uses `date.fromisoformat`, whose years start at 1.
Control: the zone is UTC.
"""

import pyarrow as pa
import userseq

from harness import IS_CONTROL, BugFound, Cluster, check, run_case


def case():
    events = pa.table(
        {
            "user_id": ["ana", "ben"],
            "timestamp": ["0001-01-01T00:00:00Z", "2026-11-01T12:00:00Z"],
            "event_type": ["click", "click"],
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        query = userseq.Count(interval="day", timezone="UTC" if IS_CONTROL else "America/New_York")
        result = client.query("ads", query)
        try:
            row_count = len(result.to_pandas())
        except ValueError as error:
            raise BugFound(f"to_pandas raised {error!r}") from None
        check(row_count == 2, f"the table has {row_count} rows, expected 2")


run_case(case)
