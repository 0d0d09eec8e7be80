"""An IP address in a row that `--rejected-rows` skips changes the numbers of the valid rows by a factor of 1,000.

Steps: load two comma-delimited files into new datasets with `--rejected-rows`. In the first, a row with shifted columns has
192.168.100.200 under `price`, whose valid values are 1.125 and 2.500. In the second, the prices are "1,250" and "2,500", and only
an anonymous row, which has no `user_id`, has a value under `client_ip`.
Got: the first stores 1125 and 2500, and the second 1.25 and 2.5. Only the invalid row is reported.
Expected: the valid rows are read as without that row: 1.125 and 2.5, and ambiguous in the second file. "A value is never guessed"
(docs/loading.md), and such a text proves a separator only in a property that is already numeric. 0637e08 and dad39a8 keep the
first as text, and report the second as ambiguous.
Cause: an undone fix (journal/bugs/bug-rejected-row-types-file-property.md) took the address as proof of a decimal comma, and dropped the
text flag by which `join_number_evidence` (crates/formats/src/survey.rs) excludes the column.
Control: the address is 192.168.1.20.
"""

import csv
import io

from harness import IS_CONTROL, Cluster, check, run_case

ADDRESS = "192.168.1.20" if IS_CONTROL else "192.168.100.200"
# The text of each file, and the prices that it may store.
FILES = {
    "shifted": (
        f"user_id,timestamp,event_type,price\n1,2026-11-01,buy,1.125\n2,2026-11-01,buy,2.500\n3,buy,web,{ADDRESS}\n",
        {1.125, 2.5},
    ),
    "anonymous": (
        (
            'user_id,timestamp,event_type,price,client_ip\n1,2026-11-01,buy,"1,250",\n2,2026-11-01,buy,"2,500",\n'
            f",2026-11-01,view,,{ADDRESS}\n"
        ),
        {1250, 2500},
    ),
}


def case():
    wrong_prices = {}
    with Cluster(1) as cluster:
        for name, (text, expected_prices) in FILES.items():
            path = cluster.write_file(f"{name}.csv", text)
            if cluster.run_command("load", name, path, "--rejected-rows", path.with_suffix(".json")).returncode:
                continue
            export = cluster.request("GET", f"/v1/datasets/{name}/export?format=csv")[1].decode()
            if prices := {float(row["price"]) for row in csv.DictReader(io.StringIO(export))} - expected_prices:
                wrong_prices[name] = sorted(prices)
    check(not wrong_prices, f"stored prices that the files do not have: {wrong_prices}")


run_case(case)
