"""The CSV export of events does not escape spreadsheet formulas.

Steps: load an event whose `campaign` is `=1+1`, and download the dataset as CSV. With --control, a flat result is read.

Got: a cell that starts with `=`.
Expected: no such cell, as in flat results and the exports of tables.

Cause: a load of events does not remove the escape, since that would change the identity of stored events.
"""

import csv
import io

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign\nana,2026-11-02,click,=1+1\n")
        cluster.run_command("load", "ads", path).check_returncode()
        if IS_CONTROL:
            query = {"type": "count", "breakdown": ["campaign"]}
            status, content = cluster.request("POST", "/v1/datasets/ads/query?format=csv", query)
        else:
            status, content = cluster.request("GET", "/v1/datasets/ads/export?format=csv")
        assert status == 200, content
        formulas = [cell for row in csv.reader(io.StringIO(content.decode())) for cell in row if cell.startswith("=")]
        check(not formulas, f"the file has the unescaped cells {formulas}")


run_case(case)
