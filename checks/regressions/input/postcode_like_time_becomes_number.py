"""A postcode that is also a time of day, such as `0800`, becomes a number in an `integer` property.

Steps: load the `code` 2000, and then `0800`. With --control, the value is `02134`.

Got: the load succeeds, and stores 800.
Expected: the refusal that `02134` gets, unless the user declared the type.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        first_path = cluster.write_file("first.csv", "user_id,timestamp,event_type,code\nben,2026-11-02,click,2000\n")
        cluster.run_command("load", "ads", first_path).check_returncode()
        content = f"user_id,timestamp,event_type,code\nana,2026-11-02,click,{'02134' if IS_CONTROL else '0800'}\n"
        result = cluster.run_command("load", "ads", cluster.write_file("events.csv", content))
        check(result.returncode != 0, "the load succeeded")


run_case(case)
