"""A small load of new events gets 413 if a bot already has millions of events in the same hours, with whole-second timestamps.

Steps: load `server=a`, in which a bot has 200 page views a second for four hours, with unique URLs and no `event_id`. Then
load `server=b`, in which it has one other page view in each of those seconds.
Got: "the stored events with the same user_id and timestamp exceed 268435456 bytes", and nothing is committed, although only 200
events share a timestamp. dad39a8 loads the file.
Expected: the load commits. A bot or a shared device can have ten million events, and "Files and datasets have
no size limit" (docs/limits.md, which does not list this one).
Cause: a directory value, like a date property, makes the reload check look up every row. `find_published_events`
(crates/cluster/src/event_lookup.rs:141) sends 16,384 keys in one request, and `MAX_RESPONSE_BYTES` (line 69) applies to all
their events together. The request is not split after `too_large`.
Control: `server` is a column of the second file.
Needs: polars.
"""

import polars as pl

from harness import IS_CONTROL, Cluster, check, run_case

SECOND_COUNT = 4 * 3600
URL_PREFIX = "https://shop.example/products/running-shoes?utm_source=search&utm_medium=cpc&gclid="


def build_frame(server, events_per_second):
    index = pl.int_range(SECOND_COUNT * events_per_second)
    return pl.select(
        user_id=pl.lit("bot"),
        timestamp=1793520000 + index // events_per_second,
        event_type=pl.lit("page_view"),
        url=pl.format(URL_PREFIX + server + "{}", index.hash()),
    )


def load_frame(cluster, directory_name, frame):
    path = cluster.write_file(f"{directory_name}/events.parquet", b"")
    frame.write_parquet(path)
    return cluster.run_command("load", "ads", path)


def case():
    with Cluster(1) as cluster:
        load_frame(cluster, "server=a", build_frame("a", 200)).check_returncode()
        if IS_CONTROL:
            result = load_frame(cluster, "other", build_frame("b", 1).with_columns(server=pl.lit("b")))
        else:
            result = load_frame(cluster, "server=b", build_frame("b", 1))
        check(result.returncode == 0, f"{SECOND_COUNT} new events are refused: {result.stderr}")


run_case(case)
