"""A short code such as `007` becomes a number in an `integer` property.

Steps: declare `code` an integer, and load `007`. With --control, the value is `02134`.

Got: the load succeeds, and stores 7.
Expected: the refusal that `02134` gets.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        cluster.run_command("dataset", "put", "ads", "code=integer").check_returncode()
        content = f"user_id,timestamp,event_type,code\nana,2026-11-02,click,{'02134' if IS_CONTROL else '007'}\n"
        result = cluster.run_command("load", "ads", cluster.write_file("events.csv", content))
        check(result.returncode != 0, "the load succeeded")


run_case(case)
