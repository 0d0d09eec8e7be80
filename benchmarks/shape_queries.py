"""The queries of `compare_shapes.py`, each for userseq and in one or more equivalent forms of ClickHouse SQL.

The SQL reads the table `$events` that `clickhouse_tables.py` describes. Each result row is an array of group codes,
followed by the day if the query has periods, and an array of numbers whose first is the size of the row.
"""

from dataclasses import dataclass

from local_cluster import Record

HOUR = 3_600_000
DAY = 24 * HOUR
WEEK = 7 * DAY
# Longer than every dataset, so that the SQL needs no test for it.
UNLIMITED = "100d"
CHANNELS = ["display", "video", "search", "social", "native", "email", "affiliate"]

IMPRESSION, CLICK, VIEW, PURCHASE = ({"event": name} for name in ["impression", "click", "page_view", "purchase"])
IS_IMPRESSION, IS_CLICK, IS_VIEW, IS_PURCHASE = (f"event_type = {code}" for code in range(1, 5))
IS_BUYER = f"user_id IN (SELECT user_id FROM $events WHERE {IS_PURCHASE})"


@dataclass
class Case:
    query: Record
    statements: list[str]


def build_funnel(*steps: Record, **options: object) -> Record:
    return {"type": "funnel", "steps": steps, "window": "7d", **options}


def add_filter(matcher: Record, name: str, operator: str, value: str) -> Record:
    return matcher | {"where": [{"property": name, "op": operator, "value": value}]}


def match_label(name: str, value: str) -> str:
    return f"{name} = assumeNotNull((SELECT code FROM labels WHERE property = '{name}' AND label = '{value}'))"


def match_regex(name: str, pattern: str) -> str:
    return f"{name} IN (SELECT code FROM labels WHERE property = '{name}' AND match(label, '{pattern}'))"


def count_depths(step_count: int) -> str:
    return "[" + ", ".join(f"countIf(depth > {step})" for step in range(step_count)) + "]"


def list_in_order(expression: str) -> str:
    """Return an aggregate that lists `expression`, which must be below 2^32, in event order."""
    keys = f"groupArray(bitShiftLeft(toUInt64(position), 32) + {expression})"
    return f"arrayMap(key -> toUInt32(key), arraySort({keys}))"


def select_window_funnel(conditions: list[str], window: int = WEEK, where: str = "", having: str = "1") -> str:
    where = where or " OR ".join(f"({condition})" for condition in dict.fromkeys(conditions))
    return f"""
        SELECT [], {count_depths(len(conditions))} AS numbers FROM (
            SELECT windowFunnel({window})(time, {", ".join(conditions)}) AS depth
            FROM $events WHERE {where} GROUP BY user_id HAVING {having})"""


def select_grouped_funnel(columns: str, click_limit: int = WEEK, has_durations: bool = False) -> str:
    """Impression, click, purchase: each impression is joined with the next click, and that with the next purchase."""
    duration = ", argMinIf(purchase - time, time, start_depth = 3) AS duration"
    buckets = f" || [countIf(depth = 3 AND duration < {DAY}), countIf(depth = 3 AND duration >= {DAY})]"
    return f"""
        SELECT [{columns}], {count_depths(3)}{buckets if has_durations else ""} AS numbers FROM (
            SELECT {columns}, max(multiIf(
                click = 0 OR click > time + {click_limit}, 1, purchase = 0 OR purchase > time + {WEEK}, 2, 3
            ) AS start_depth) AS depth{duration if has_durations else ""}
            FROM $events AS starts
            ASOF LEFT JOIN (
                SELECT user_id, click, purchase
                FROM (SELECT user_id, time AS click FROM $events WHERE {IS_CLICK}) AS clicks
                ASOF LEFT JOIN (SELECT user_id, time AS purchase FROM $events WHERE {IS_PURCHASE}) AS purchases
                ON clicks.user_id = purchases.user_id AND click <= purchase
            ) AS chains ON starts.user_id = chains.user_id AND time <= click
            WHERE {IS_IMPRESSION} GROUP BY user_id, {columns})
        GROUP BY {columns}"""


def select_repeated_funnel(condition: str, column: str, step_count: int, window: int) -> str:
    """With equal steps, the depth of a start is the number of events in its window, a difference of two ranks."""
    return f"""
        SELECT [code], {count_depths(step_count)} AS numbers FROM (
            WITH arraySort(groupArray(time)) AS times,
                arraySort(arrayMap(t -> 2 * t, times) || arrayMap(t -> 2 * (t + {window}) + 1, times)) AS keys,
                arrayFilter((rank, key) -> key % 2, arrayCumSum(key -> 1 - key % 2, keys), keys) AS last_ranks,
                arrayFill((rank, gap) -> gap > 0, arrayEnumerate(times), arrayDifference(times)) AS first_ranks
            SELECT arrayReduce('maxMap', [{list_in_order(column)}],
                [arrayMap((last, first) -> last - first + 1, last_ranks, first_ranks)]) AS depths
            FROM $events WHERE {condition} GROUP BY user_id)
        ARRAY JOIN depths.1 AS code, depths.2 AS depth GROUP BY code"""


def select_counts(expressions: list[str], condition: str) -> list[str]:
    columns = ", ".join(f"{expression} AS key_{index}" for index, expression in enumerate(expressions))
    names = ", ".join(f"key_{index}" for index in range(len(expressions)))
    return [
        f"SELECT [{columns}], [count(), uniqExact(user_id)] AS numbers FROM $events WHERE {condition} GROUP BY {names}",
        f"""
        SELECT [{names}], [sum(event_count), count()] AS numbers
        FROM (SELECT {columns}, count() AS event_count FROM $events WHERE {condition} GROUP BY user_id, {names})
        GROUP BY {names}""",
    ]


def build_attribution(model: str, lookback: str) -> Record:
    touches = [{"event": ["impression", "click"], "lookback": lookback}]
    return {
        "type": "attribution",
        "conversion": PURCHASE,
        "touches": touches,
        "models": [model],
        "breakdown": ["campaign"],
    }


def select_last_touch(where: str, key: str = "user_id") -> str:
    """The conversions are the events without a campaign, and the others are touches."""
    return f"""
        SELECT [code], [count()] AS numbers FROM (
            WITH {list_in_order("campaign")} AS codes, arraySort(groupArray(time)) AS times
            SELECT arrayFilter(
                (touch, touch_time, code, t) -> code = 0 AND touch != 0 AND t <= touch_time + {WEEK},
                arrayFill(code -> code != 0, codes), arrayFill((t, code) -> code != 0, times, codes), codes, times
            ) AS credited
            FROM $events WHERE {where} GROUP BY {key})
        ARRAY JOIN credited AS code GROUP BY code"""


def select_linear_credit(where: str) -> str:
    """Like `select_last_touch`. A touch gets the sum of the shares of all later conversions."""
    return f"""
        SELECT [code], [sum(credit)] AS numbers FROM (
            SELECT {list_in_order("campaign")} AS codes, arrayReverse(arrayCumSum(arrayReverse(arrayMap(
                (code, touch_count) -> (code = 0) / greatest(touch_count, 1),
                codes, arrayCumSum(code -> code != 0, codes))))) AS credits
            FROM $events WHERE {where} GROUP BY user_id)
        ARRAY JOIN codes AS code, credits AS credit WHERE code != 0 AND credit > 0 GROUP BY code"""


IS_BUYER_AD_OR_PURCHASE = f"({IS_IMPRESSION} OR {IS_CLICK} OR {IS_PURCHASE}) AND {IS_BUYER}"
PASSES_USER_FILTERS = f"countIf({IS_CLICK} AND {match_label('device', 'mobile')}) >= 2 AND countIf({IS_PURCHASE}) = 0"

CASES = {
    "funnel": Case(
        build_funnel(IMPRESSION, CLICK, PURCHASE), [select_window_funnel([IS_IMPRESSION, IS_CLICK, IS_PURCHASE])]
    ),
    "funnel by campaign": Case(
        build_funnel(IMPRESSION, CLICK, PURCHASE, breakdown=["campaign"]), [select_grouped_funnel("campaign")]
    ),
    "funnel by 3 properties": Case(
        build_funnel(IMPRESSION, CLICK, PURCHASE, breakdown=["campaign", "channel", "device"]),
        [select_grouped_funnel("campaign, channel, device")],
    ),
    "within, by campaign": Case(
        build_funnel(IMPRESSION, CLICK | {"within": "1h"}, PURCHASE, breakdown=["campaign"]),
        [select_grouped_funnel("campaign", click_limit=HOUR)],
    ),
    "time to convert by campaign": Case(
        build_funnel(IMPRESSION, CLICK, PURCHASE, breakdown=["campaign"], time_to_convert=["1d"]),
        [select_grouped_funnel("campaign", has_durations=True)],
    ),
    "3 page views by page": Case(
        build_funnel(VIEW, VIEW, VIEW, breakdown=["page"], window="1h"),
        [select_repeated_funnel(IS_VIEW, "page", 3, HOUR)],
    ),
    "32 filtered steps": Case(
        build_funnel(*[*(add_filter(IMPRESSION, "channel", "eq", name) for name in CHANNELS), VIEW] * 4),
        [
            select_window_funnel(
                [*(f"{IS_IMPRESSION} AND {match_label('channel', name)}" for name in CHANNELS), IS_VIEW] * 4
            )
        ],
    ),
    "32 impressions by campaign": Case(
        build_funnel(*[IMPRESSION] * 32, breakdown=["campaign"], window="1d"),
        [select_repeated_funnel(IS_IMPRESSION, "campaign", 32, DAY)],
    ),
    "exclusion": Case(
        build_funnel(IMPRESSION, PURCHASE, exclude=[CLICK | {"after_step": 1}]),
        # The low bits of a key put a click after the purchases of its time, which it does not block.
        [
            f"""
            SELECT [], [assumeNotNull((SELECT uniqExact(user_id) FROM $events WHERE {IS_IMPRESSION})), sum(converts)]
                AS numbers
            FROM (
                WITH arraySort(groupArray(4 * time + multiIf({IS_IMPRESSION}, 0, {IS_PURCHASE}, 1, 2))) AS keys
                SELECT arrayExists(
                    (key, start, click) -> key % 4 = 1 AND start % 4 = 0 AND key - start <= 4 * {WEEK} + 1
                        AND (click % 4 != 2 OR click <= start + 2),
                    keys, arrayFill(key -> key % 4 = 0, keys), arrayFill(key -> key % 4 = 2, keys)) AS converts
                FROM $events WHERE {IS_BUYER_AD_OR_PURCHASE} GROUP BY user_id)"""
        ],
    ),
    "held campaign, by campaign": Case(
        build_funnel(
            IMPRESSION, CLICK, PURCHASE, breakdown=["campaign"], hold_constant={"property": "campaign", "steps": [1, 2]}
        ),
        # Each click brings its next purchase into the group of its campaign.
        [
            f"""
            SELECT [campaign], {count_depths(3)} AS numbers FROM (
                SELECT campaign, windowFunnel({WEEK})(time, {IS_IMPRESSION}, {IS_CLICK}, {IS_PURCHASE}) AS depth FROM (
                    SELECT user_id, campaign, time, event_type FROM $events WHERE {IS_IMPRESSION} OR {IS_CLICK}
                    UNION ALL
                    SELECT user_id, campaign, purchase, 4 FROM $events AS clicks
                    ASOF JOIN (SELECT user_id, time AS purchase FROM $events WHERE {IS_PURCHASE}) AS purchases
                    ON clicks.user_id = purchases.user_id AND time <= purchase WHERE {IS_CLICK})
                GROUP BY user_id, campaign HAVING depth > 0)
            GROUP BY campaign"""
        ],
    ),
    "held campaign, dense step": Case(
        build_funnel(CLICK, IMPRESSION, window="1d", hold_constant={"property": "campaign"}),
        [
            f"""
            SELECT [], {count_depths(2)} AS numbers FROM (
                SELECT max(campaign_depth) AS depth FROM (
                    SELECT user_id, windowFunnel({DAY})(time, {IS_CLICK}, {IS_IMPRESSION}) AS campaign_depth
                    FROM $events WHERE {IS_IMPRESSION} OR {IS_CLICK} GROUP BY user_id, campaign)
                GROUP BY user_id)""",
            f"""
            SELECT [], [assumeNotNull((SELECT uniqExact(user_id) FROM $events WHERE {IS_CLICK})), uniqExact(user_id)]
                AS numbers
            FROM $events AS impressions
            ASOF JOIN (SELECT user_id, campaign, time AS click FROM $events WHERE {IS_CLICK}) AS clicks
            ON impressions.user_id = clicks.user_id AND impressions.campaign = clicks.campaign AND time >= click
            WHERE {IS_IMPRESSION} AND time <= click + {DAY}""",
        ],
    ),
    "adjacent steps": Case(
        build_funnel(IMPRESSION, VIEW, PURCHASE, window=UNLIMITED, order="adjacent"),
        [
            f"""
            SELECT [], [sum(has(types, 1)), sum(hasSubstr(types, [1, 3])), sum(hasSubstr(types, [1, 3, 4]))] AS numbers
            FROM (SELECT {list_in_order("event_type")} AS types FROM $events GROUP BY user_id)"""
        ],
    ),
    "any order": Case(
        build_funnel(CLICK, VIEW, PURCHASE, window=UNLIMITED, order="any"),
        [
            f"""
            SELECT [], {count_depths(3)} AS numbers FROM (
                SELECT max({IS_CLICK}) + max({IS_VIEW}) + max({IS_PURCHASE}) AS depth
                FROM $events WHERE {IS_CLICK} OR {IS_VIEW} OR {IS_PURCHASE} GROUP BY user_id)"""
        ],
    ),
    "user filters": Case(
        build_funnel(
            IMPRESSION,
            CLICK,
            VIEW,
            user_filters=[add_filter(CLICK, "device", "eq", "mobile") | {"min_count": 2}, PURCHASE | {"max_count": 0}],
        ),
        [
            select_window_funnel([IS_IMPRESSION, IS_CLICK, IS_VIEW], where="1", having=PASSES_USER_FILTERS),
            select_window_funnel(
                [IS_IMPRESSION, IS_CLICK, IS_VIEW],
                where=f"""user_id IN (
                    SELECT user_id FROM $events WHERE {IS_CLICK} OR {IS_PURCHASE}
                    GROUP BY user_id HAVING {PASSES_USER_FILTERS})""",
            ),
        ],
    ),
    "regexes": Case(
        build_funnel(
            add_filter(IMPRESSION, "campaign", "regex", "^c[0-9]*[05]$"),
            add_filter(VIEW, "page", "regex", "/[1-4][0-9]*7$"),
            PURCHASE,
        ),
        [
            select_window_funnel(
                [
                    f"{IS_IMPRESSION} AND {match_regex('campaign', '^c[0-9]*[05]$')}",
                    f"{IS_VIEW} AND {match_regex('page', '/[1-4][0-9]*7$')}",
                    IS_PURCHASE,
                ]
            )
        ],
    ),
    "retention": Case(
        {"type": "retention", "start": CLICK, "return": VIEW, "periods": 29},
        [
            f"""
            SELECT [day], [count()] || sumForEach(arrayMap(period -> bitTest(periods, period), range(30))) AS numbers
            FROM (
                SELECT minIf(time, {IS_CLICK}) AS start, intDiv(start, {DAY}) AS day,
                    arrayReduce('groupBitOr', arrayMap(
                        t -> bitShiftLeft(toUInt64(t >= start), toUInt8(abs(intDiv(t, {DAY}) - day))),
                        groupArrayIf(time, {IS_VIEW}))) AS periods
                FROM $events WHERE {IS_CLICK} OR {IS_VIEW} GROUP BY user_id HAVING start > 0)
            GROUP BY day"""
        ],
    ),
    "paths of types": Case(
        {"type": "paths", "anchor": CLICK, "label": "event_type", "depth": 5, "window": UNLIMITED},
        [
            f"""
            SELECT arraySlice(arrayCompact(arraySlice(types, indexOf(types, 2))), 1, 6) AS path, [count()] AS numbers
            FROM (SELECT {list_in_order("event_type")} AS types FROM $events GROUP BY user_id HAVING has(types, 2))
            GROUP BY path"""
        ],
    ),
    "paths of pages": Case(
        {"type": "paths", "anchor": VIEW, "events": VIEW, "label": "page", "depth": 3, "window": UNLIMITED},
        [
            f"""
            SELECT arraySlice(arrayCompact(pages), 1, 4) AS path, [count()] AS numbers
            FROM (SELECT {list_in_order("page")} AS pages FROM $events WHERE {IS_VIEW} GROUP BY user_id)
            GROUP BY path"""
        ],
    ),
    "last touch": Case(build_attribution("last_touch", "7d"), [select_last_touch(IS_BUYER_AD_OR_PURCHASE)]),
    "last touch of the same device": Case(
        build_attribution("last_touch", "7d") | {"match_property": "device"},
        [select_last_touch(IS_BUYER_AD_OR_PURCHASE, "user_id, device")],
    ),
    "linear attribution": Case(build_attribution("linear", UNLIMITED), [select_linear_credit(IS_BUYER_AD_OR_PURCHASE)]),
    "linear attribution of page views": Case(
        build_attribution("linear", UNLIMITED) | {"conversion": VIEW},
        [select_linear_credit(f"{IS_IMPRESSION} OR {IS_CLICK} OR {IS_VIEW}")],
    ),
    "count by page": Case({"type": "count", "events": VIEW, "breakdown": ["page"]}, select_counts(["page"], IS_VIEW)),
    "count by 3 properties": Case(
        {"type": "count", "breakdown": ["campaign", "page", "device"]},
        select_counts(["campaign", "page", "device"], "1"),
    ),
    "count by type and day": Case(
        {"type": "count", "breakdown": ["event_type"], "interval": "day"},
        select_counts(["event_type", f"toUInt16(intDiv(time, {DAY}))"], "1"),
    ),
    "frequency by campaign": Case(
        {"type": "frequency", "events": IMPRESSION, "breakdown": ["campaign"], "max_frequency": 3},
        [
            f"""
            SELECT [campaign], [count(), countIf(frequency = 1), countIf(frequency = 2), countIf(frequency > 2)]
                AS numbers
            FROM (SELECT campaign, count() AS frequency FROM $events WHERE {IS_IMPRESSION} GROUP BY user_id, campaign)
            GROUP BY campaign"""
        ],
    ),
}
