"""A batch that is repeated with its key is refused, because its `NULL` has since become a string.

Steps: `country` has the type `unknown`. Commit a CSV batch whose only country is `NULL`, with an Idempotency-Key. Commit
another with `DE`, which makes it a `string`, and repeat the first. With --control the second batch is left out.

Got: 400 or 409, so a client whose first reply was lost concludes that nothing was committed.
Expected: the first reply.

Cause: a key is bound to the parsed events, and the word is a null only while the property has no type.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1, thread_count=1) as cluster:

        def send_country(country):
            body = f"user_id,timestamp,event_type,country\nana,1790000000,click,{country}\n"
            headers = {"Content-Type": "text/csv", "Idempotency-Key": country}
            return cluster.request("POST", "/v1/datasets/ads/events", body, headers)

        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"country": "unknown"}})[0] == 200
        first_response = send_country("NULL")
        assert first_response[0] == 200, first_response
        if not IS_CONTROL:
            assert send_country("DE")[0] == 200
        response = send_country("NULL")
        check(response == first_response, f"got {first_response}, and then {response}")


run_case(case)
