"""One search term such as `6.022e23` fails the load of a CSV file whose column is a declared `string` of free text.

Steps: declare `term` a `string`, and load a CSV file with the terms `shoes`, `6.022e23` and `hat`.
Got: "may have lost digits; export the column as text", although it is text, which pandas and `csv` do not quote. So do `1e+100`
and sentinels such as `3.4028235e+38`. dad39a8 and b00414c store all of them as they are written.
Expected: the file loads, as the same rows in NDJSON do. The column's other values show that it has no floats.
Cause: `has_lost_digits` (crates/formats/src/parse/exponent.rs) covers exponents up to 308, in place of 19, the largest
of a 64-bit id, and `respell_label` applies it whatever the column's other values are. `--float-labels text` avoids it,
but the error does not name that option.
Control: the term is `6.022`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    terms = ["shoes", "6.022" if IS_CONTROL else "6.022e23", "hat"]
    content = "user_id,timestamp,event_type,term\n" + "".join(f"ana,2026-11-01,search,{term}\n" for term in terms)
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"term": "string"}})[0] == 200
        result = cluster.run_command("load", "ads", cluster.write_file("night.csv", content))
        check(result.returncode == 0, result.stderr.strip())


run_case(case)
