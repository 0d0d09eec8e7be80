"""A quoted value is compared with `ANY` of decimals that have no common type of 38 digits."""

import pytest

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="The common type has 24 places and 14 other digits")


@pytest.mark.slow
@pytest.mark.parametrize("constant", [pytest.param("1e20", marks=OPEN_BUG), "1e10"])
def test_product_matches_beside_large_constant(cluster, constant):
    path = cluster.write_file("a.csv", "user_id,timestamp,event_type,revenue\nana,2026-11-01,purchase,1.5\n")
    cluster.run_checked_command("load", "ads", path)
    sql = f"SELECT '2.25' = ANY (ARRAY[revenue * revenue, {constant}]) FROM ads"
    status, reply = cluster.request("POST", "/v1/sql", {"sql": sql})
    if reply.get("rows") != [[True]]:
        pytest.fail(f"{sql}: expected true, actual {status} {reply}")
