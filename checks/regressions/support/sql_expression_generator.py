"""Generates flat statements over many functions, operators and implicit conversions.

It omits the differences that docs/sql.md lists, such as the text of a decimal.
"""

import random

# The columns and constants of each type. `instant` is `timestamptz`, and `local` is `timestamp`.
OPERANDS = {
    "integer": ["bid", "bid", "bid", "0", "1", "3", "(-7)", "40", "1000"],
    "small": ["(bid % 4)::int", "0", "1", "2", "(-2)", "5"],
    "decimal": ["revenue", "revenue", "revenue", "0.5", "2.25", "(-0.125)", "100.0", "1e2", "2.5e-1"],
    "float": ["bid::float8", "(bid / 4::float8)", "0.5::float8"],
    "text": ["campaign", "channel", "channel", "user_id", "event_type", "'search'", "'a,b,,c'", "''", "' Éa_b%c '"],
    "date": ["timestamp::date", "timestamp::date", "date '2025-03-09'", "date '2024-12-31'"],
    "instant": ["timestamp", "timestamp", "timestamp", "timestamptz '2025-03-09 01:30'"],
    "local": ["timestamp::timestamp", "timestamp '2025-03-09 02:30'", "timestamp '2024-01-31 23:59:59.5'"],
    "interval": ["interval '1 day'", "interval '36 hours'", "interval '1 month'", "interval '-90 minutes'"],
    "duration": ["(timestamp - timestamptz '2025-03-05 12:00Z')"],
    "boolean": ["is_mobile", "is_mobile", "true", "false"],
    "texts": ["ARRAY[channel, campaign]", "string_to_array(campaign, '-')", "ARRAY['search', 'video']"],
    "integers": ["ARRAY[bid, 3]", "ARRAY[1, 40]::bigint[]"],
}
# The types that PostgreSQL converts implicitly to each type.
NARROWER_TYPES = {
    "integer": ["small"],
    "decimal": ["integer", "small"],
    "float": ["integer", "decimal"],
    "instant": ["date", "local"],
    "local": ["date"],
}
QUOTED_CONSTANTS = {
    "integer": ["'3'"],
    "decimal": ["'2.25'"],
    "float": ["'0.5'"],
    "date": ["'2025-03-04'"],
    "instant": ["'2025-03-04'", "'2025-03-09 03:30'", "'2025-03-04T12:00:00Z'"],
    "local": ["'2025-03-04 12:00'"],
    "interval": ["'1 day'"],
    "duration": ["'2 days'", "interval '1 day'", "interval '-12 hours'"],
    "boolean": ["'t'"],
}
# `{type}` stands for an expression of that type, `{~type}` for one that converts to it, and `{a|b}` for one of the texts.
TEMPLATES = {
    "small": ["({integer} % 5)::int", "{boolean}::int", "extract(isodow FROM {date})::int"],
    "integer": [
        "({integer} {+|-|*} {~integer})",
        "({integer} {/|%} nullif({integer}, 0))",
        "abs({integer})",
        "(- {integer})",
        "mod({integer}, 7)",
        "({integer} {&|#} 5)",
        "{decimal}::bigint",
        "{length|char_length|octet_length|ascii}({text})",
        "position({'a'|'-'|''} IN {text})",
        "({date} - {date})",
        "cardinality({texts})",
        "array_length({texts}, 1)",
        "array_position({texts}, {text})",
        "({integers})[{small}::bigint + 3]",
    ],
    "decimal": [
        "({decimal} {+|-} {~decimal})",
        "({decimal} * {3|0.5|bid})",
        "({decimal} % {7|0.5})",
        "{round|trunc|ceil|floor|abs|sign}({decimal})",
        "{round|trunc}({decimal}, {0|1|-1})",
        "round({integer}, {1|-1})",
        "{integer}::numeric",
        "{decimal}::numeric(20, 1)",
        "(- {decimal})",
    ],
    "float": [
        "({float} {+|-|*} {~float})",
        "({float} / {4|0.5})",
        "round({decimal} / {4|0.5|8.0}, 2)::float8",
        "{abs|floor|ceil|trunc|sign}({float})",
        "power({integer} % 9, 2)",
        "{integer}::float8",
        "date_part('{year|quarter|month|week|day|dow|isodow|doy|hour|minute|second|epoch}', {instant})",
        "extract({year|isoyear|month|week|day|dow|doy|epoch} FROM {date})::float8",
        "extract({year|week|day|hour|minute|second|milliseconds|epoch} FROM {local})::float8",
        "extract({epoch|day|hour|minute} FROM {duration})::float8",
        "extract({epoch|month|day|hour} FROM {interval})::float8",
    ],
    "text": [
        "{upper|lower|reverse|md5|trim|ltrim|rtrim|initcap}({text})",
        "({text} || {text})",
        "({text} || {integer})",
        "({date} || {text})",
        "concat({text}, {integer}, {date})",
        "concat_ws('-', {text}, {integer}, {text})",
        "{left|right|repeat|substr|lpad|rpad}({text}, {small})",
        "substring({text} FROM {small} FOR abs({small}))",
        "split_part({text}, {'-'|','|''}, {1|2|-1})",
        "{replace|translate}({text}, {'a'|'ea'|''}, {'x'|''})",
        "{lpad|rpad}({text}, {small} + 6, {'0'|'ab'|''})",
        "trim({BOTH|LEADING|TRAILING} 'cs' FROM {text})",
        "regexp_replace({text}, {'[aeiou]'|'(.)-'|'^'}, {'#'|''}{|, 'g'})",
        "substring({text} FROM {'[0-9]+'|'-(.)'})",
        "{integer}::text",
        "{date}::text",
        "{instant}::text",
        "{local}::text",
        "{boolean}::text",
        "{duration}::text",
        "{interval}::text",
        "to_char({instant}, {'YYYY-MM-DD HH24:MI'|'Dy, DD Mon'|'IYYY-IW'|'FMDay'})",
        "to_char({date}, {'YYYYMMDD'|'Mon YY'|'DDD'|'HH24:MI'})",
        "array_to_string({texts}, ','{|, '?'})",
        "({texts})[{1|2|3}]",
    ],
    "date": [
        "{instant}::date",
        "{local}::date",
        "date({instant})",
        "({date} {+|-} {small})",
        "({small} + {date})",
        "{date}::text::date",
        "make_date(2025, 2, {small} + 9)",
        "to_date(to_char({date}, 'YYYYMMDD'), 'YYYYMMDD')",
    ],
    "instant": [
        "date_trunc('{minute|hour|day|week|month|quarter|year}', {instant})",
        "date_trunc('{day|week}', {instant}, 'Asia/Kolkata')",
        "({instant} {+|-} {interval})",
        "({interval} + {instant})",
        "({instant} {+|-} {duration})",
        "date_trunc('{week|month}', {date})",
        "({local} AT TIME ZONE '{UTC|Europe/Paris|America/New_York}')",
        "{local}::timestamptz",
        "{date}::timestamptz",
        "to_timestamp(1741500000 + {integer})",
        "date_bin('{15 minutes|1 day}', {instant}, timestamptz '2001-01-01')",
    ],
    "local": [
        "date_trunc('{hour|day|week|month}', {local})",
        "({local} {+|-} {interval})",
        "({local} {+|-} {duration})",
        "({date} {+|-} {interval})",
        "({instant} AT TIME ZONE '{UTC|Asia/Kolkata|America/New_York}')",
        "{instant}::timestamp",
        "{date}::timestamp",
    ],
    "interval": [
        "({interval} * {small})",
        "({small} * {interval})",
        "({interval} {+|-} {interval})",
        "({interval} + {duration})",
        "(- {interval})",
    ],
    "duration": ["({instant} - {~instant})", "({local} - {~local})", "(- {duration})"],
    "boolean": [
        "(NOT {boolean})",
        "({boolean} {AND|OR} {boolean})",
        "({boolean} IS {|NOT} {TRUE|FALSE|UNKNOWN})",
        "({text} {|NOT} {LIKE|ILIKE} {'c%'|'%A%'|'_ea%'|'%'|''|channel})",
        "({text} {LIKE ANY|ILIKE ANY|NOT LIKE ALL} (ARRAY['%1', 's%']))",
        "({text} {~|~*|!~} {'^c'|'[0-9]$'|'EA'|''})",
        "starts_with({text}, {text})",
        "({text} {=|<>|<|>=} {ANY|ALL}({texts}))",
        "({integer} {=|<>|<=|>} {ANY|ALL}({integers}))",
        "({texts} {@>|<@|=|<>} {texts})",
        "({|ROW}({integer}, {text}) {=|<>|<|>=|IS DISTINCT FROM} {|ROW}({integer}, {text}))",
        "({|ROW}({integer}, {text}) IS {|NOT} NULL)",
    ],
    "texts": [
        "ARRAY[{text}, {text}]",
        "string_to_array({text}, {','|'a'|''})",
        "array_append({texts}, {text})",
        "array_remove({texts}, {text})",
        "({texts} || {texts})",
        "({texts})[{1|2}:{1|2|5}]",
    ],
    "integers": ["ARRAY[{integer}::bigint, {integer}]", "array_prepend({integer}::bigint, {integers})"],
}
# Here `{T}` is the type of the result. `{~T}` may also be a quoted constant or NULL.
GENERIC_TEMPLATES = [
    "{coalesce|greatest|least}({T}, {~T})",
    "{coalesce|greatest|least}({~T}, {T})",
    "nullif({T}, {T})",
    "CASE WHEN {boolean} THEN {~T} ELSE {T} END",
    "CASE WHEN {boolean} THEN {T} WHEN {boolean} THEN {~T} END",
    "CASE {integer} WHEN {~integer} THEN {T} ELSE {~T} END",
]
COMPARISONS = [
    "({T} {=|<>|<|<=|>|>=|IS DISTINCT FROM} {~T})",
    "({~T} {=|<|>=|IS NOT DISTINCT FROM} {T})",
    "({T} {|NOT} BETWEEN {~T} AND {~T})",
    "({T} {|NOT} IN ({~T}, {~T}))",
    "({T} {IS NULL|IS NOT NULL|ISNULL|NOTNULL})",
    "CASE {T} WHEN {~T} THEN true ELSE false END",
]
ORDERED_TYPES = ["integer", "decimal", "float", "text", "date", "instant", "local", "duration", "interval"]
STATEMENTS = [
    *["SELECT event_id, {T} FROM ads"] * 6,
    *["SELECT event_id FROM ads WHERE {boolean}"] * 2,
    "SELECT {T}, count(*) FROM ads GROUP BY 1",
    "SELECT count(DISTINCT {T}), count({T}) FILTER (WHERE {boolean}) FROM ads",
    "SELECT channel, min({T}), max({T}) FROM ads GROUP BY 1",
    "SELECT channel, sum({decimal}), avg({decimal}), sum({integer}), avg({integer}) FROM ads GROUP BY 1",
    "SELECT channel, percentile_disc({0|0.5|0.9}) WITHIN GROUP (ORDER BY {T} {|DESC}) FROM ads GROUP BY 1",
    "SELECT event_id, rank() OVER (ORDER BY {T} {|DESC}), count(*) OVER (PARTITION BY {T}) FROM ads",
    "SELECT event_id, lag({T}, 1{|, NULL}) OVER (PARTITION BY user_id ORDER BY event_id) FROM ads",
    "SELECT event_id FROM ads ORDER BY {T} {|DESC}, event_id LIMIT 9",
    "SELECT {T} FROM ads {UNION|UNION ALL|EXCEPT|INTERSECT} SELECT {~T} FROM ads",
    "SELECT event_id, {T} {|NOT} IN (SELECT {~T} FROM ads WHERE bid > 50) FROM ads",
    "SELECT event_id, ({T}, channel) {|NOT} IN (SELECT {T}, channel FROM ads WHERE bid > 50) FROM ads",
    "SELECT count(*) FROM (SELECT {T} AS key FROM ads) a JOIN (SELECT {~T} AS key FROM ads) b USING (key)",
]


class ExpressionGenerator:
    def __init__(self, seed: str) -> None:
        self.random = random.Random(seed)
        self.choose = self.random.choice

    def generate_statement(self) -> tuple[str, bool]:
        """Return a statement, and whether it defines the order of its rows."""
        template = self.choose(STATEMENTS)
        value_type = self.choose([*ORDERED_TYPES, "boolean", "boolean"])
        if template == STATEMENTS[0] and self.random.random() < 0.1:
            value_type = self.choose(["texts", "integers"])
        return self.fill_template(template, value_type, self.choose([1, 1, 2, 2, 3])), " LIMIT " in template

    def fill_template(self, template: str, generic_type: str, depth: int) -> str:
        head, *parts = template.split("{")
        for name, text in (part.split("}") for part in parts):
            value_type = generic_type if name.lstrip("~") == "T" else name.lstrip("~")
            if value_type not in OPERANDS:
                head += self.choose(name.split("|")) + text
            elif name.startswith("~"):
                head += self.generate_convertible_value(value_type, depth) + text
            else:
                head += self.generate_value(value_type, depth) + text
        return head

    def generate_convertible_value(self, value_type: str, depth: int) -> str:
        if self.random.random() < 0.2:
            return self.choose([*QUOTED_CONSTANTS.get(value_type, []) * 2, "NULL"])
        return self.generate_value(self.choose([value_type, *NARROWER_TYPES.get(value_type, [])]), depth)

    def generate_value(self, value_type: str, depth: int) -> str:
        if depth == 0 or self.random.random() < 0.15:
            return self.choose(OPERANDS[value_type])
        if value_type == "boolean" and self.random.random() < 0.5:
            return self.fill_template(self.choose(COMPARISONS), self.choose(ORDERED_TYPES), depth - 1)
        is_generic = value_type in [*ORDERED_TYPES, "boolean"] and self.random.random() < 0.25
        return self.fill_template(
            self.choose(GENERIC_TEMPLATES if is_generic else TEMPLATES[value_type]), value_type, depth - 1
        )
