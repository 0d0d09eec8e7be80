"""Generates nested statements whose rows PostgreSQL defines completely, so that any difference is a fault.

Each ORDER BY that decides rows is total, and values are exact, apart from means and deviations in the outermost select list.
"""

import random
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from itertools import count

MAX_LENGTH = 1500
# The names and types of columns. `user` is text that is often a user id.
TABLES = {
    "ads": {
        "user_id": "user",
        "timestamp": "time",
        "event_type": "text",
        "campaign": "text",
        "channel": "text",
        "bid": "integer",
        "revenue": "decimal",
        "is_mobile": "boolean",
    },
    "crm": {"user_id": "user", "tier": "text"},
    "campaigns": {"campaign": "text", "advertiser": "text", "budget": "integer"},
    "spend": {"campaign": "text", "day": "date", "amount": "integer"},
}
CONSTANTS = {
    "user": ["'bot'", "'4'", "'12'"],
    "text": ["'click'", "'purchase'", "'campaign-2'", "'campaign-3'", "'search'", "'tier-1'"],
    "integer": ["0", "1", "2", "3", "-4", "40", "105"],
    "decimal": ["0.5", "2.25", "250.0"],
    "date": ["date '2025-03-02'", "date '2025-03-09'"],
    "time": ["timestamptz '2025-03-04 12:00'", "timestamptz '2025-03-09 03:30Z'"],
    "boolean": ["true", "false"],
}
TYPE_NAMES = {"user": "text", "integer": "bigint", "decimal": "numeric", "time": "timestamptz"}
TYPES = ["user", "user", "text", "text", "integer", "integer", "integer", "decimal", "date", "time", "boolean"]
# Each `{type}` stands for an expression of that type.
TEMPLATES = {
    "user": [],
    "text": ["upper({text})", "({text} || '-')", "left({text}, 3)", "({integer})::text", "({date})::text"],
    "integer": [
        "({integer} + {integer})",
        "({integer} - {integer} * 2)",
        "(({integer} - {integer}) * 2)",
        "({integer} % 3)",
        "({integer} / 7)",
        "abs({integer})",
        "length({text})::bigint",
        "({decimal})::bigint",
        "extract(day FROM {time})::bigint",
        "({date} - {date})::bigint",
    ],
    "decimal": ["({decimal} + {integer})", "round({decimal}, 1)", "({integer} * 0.5)", "({integer})::numeric"],
    "date": ["({time})::date", "({time})::date", "({date} + 1)"],
    "time": ["date_trunc('day', {time})", "({time} - interval '1 day')", "({time} + interval '36 hours')"],
    "boolean": [],
}
OPERATORS = ["=", "=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]
FRAMES = [
    "",
    "ROWS 1 PRECEDING",
    "ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING",
    "ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
    "ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING",
]


@dataclass(frozen=True)
class Value:
    sql: str
    type: str


@dataclass(frozen=True)
class Query:
    sql: str
    # The names and types of the result.
    columns: Sequence[Value]


@dataclass(frozen=True)
class Scope:
    columns: Sequence[Value]
    outer_columns: Sequence[Value] = ()
    # How many more levels of subqueries an expression may have.
    depth: int = 0


class StatementGenerator:
    def __init__(self, seed: str) -> None:
        self.random, self.alias_numbers = random.Random(seed), count(1)
        self.choose = self.random.choice

    def generate_statement(self) -> tuple[str, bool]:
        """Return a statement, and whether it defines the order of its rows."""
        query = self.generate_query(self.choose([1, 1, 2, 2, 2, 3]), [])
        while len(query.sql) > MAX_LENGTH:
            query = self.generate_query(self.choose([1, 2, 3]), [])
        if self.is_chosen(0.1):
            return self.generate_statistics(query), False
        if self.is_chosen(0.1):
            return f"WITH result AS ({query.sql}) SELECT * FROM result UNION ALL SELECT * FROM result", False
        if self.is_chosen(0.5):
            return query.sql, False
        order = self.generate_order(query.columns)
        return f"SELECT * FROM ({query.sql}) result ORDER BY {order} {self.choose(['', 'LIMIT 7'])}", True

    def is_chosen(self, probability: float) -> bool:
        return self.random.random() < probability

    def sample(self, values: Sequence[Value], min_count: int, max_count: int) -> list[Value]:
        return self.random.sample(values, min(len(values), self.random.randint(min_count, max_count)))

    def generate_order(self, values: Sequence[Value]) -> str:
        directions = ["", "", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
        return ", ".join(it.sql + self.choose(directions) for it in self.sample(values, len(values), len(values)))

    def generate_statistics(self, query: Query) -> str:
        scope = Scope(query.columns)
        function, value = self.choose(["avg", "stddev", "var_pop"]), self.generate_value("integer", scope)
        window = f"OVER (ORDER BY {self.generate_order(query.columns)} {self.choose(FRAMES)})"
        return f"SELECT {function}({value}) {self.choose(['', window])} FROM ({query.sql}) result"

    def generate_constant(self, value_type: str) -> str:
        constant = "NULL" if self.is_chosen(0.05) else self.choose(CONSTANTS[value_type])
        return f"({constant})::{TYPE_NAMES.get(value_type, value_type)}"

    def generate_value(self, value_type: str, scope: Scope, size: int = 2) -> str:
        columns = scope.outer_columns if scope.outer_columns and self.is_chosen(0.1) else scope.columns
        candidates = [column.sql for column in columns if column.type == value_type]
        if scope.depth and self.is_chosen(0.08):
            return self.generate_scalar_subquery(value_type, scope)
        if candidates and (size == 0 or self.is_chosen(0.75)):
            return self.choose(candidates)
        if size == 0 or self.is_chosen(0.15):
            return self.generate_constant(value_type)
        if value_type == "boolean":
            return self.generate_condition(scope, size - 1)
        same = "{" + value_type + "}"
        general = [f"coalesce({same}, {same})", f"nullif({same}, {same})", f"greatest({same}, {same})"]
        general += [f"CASE WHEN {{boolean}} THEN {same} END", f"CASE WHEN {{boolean}} THEN {same} ELSE {same} END"]
        head, *parts = self.choose(TEMPLATES[value_type] * 2 + general).split("{")
        operands = (part.split("}") for part in parts)
        return head + "".join(self.generate_value(name, scope, size - 1) + text for name, text in operands)

    def choose_type(self, scope: Scope) -> str:
        return self.choose(scope.columns).type if scope.columns and self.is_chosen(0.85) else self.choose(TYPES)

    def generate_condition(self, scope: Scope, size: int = 2) -> str:
        value_type, negation = self.choose_type(scope), self.choose(["", "", "NOT "])
        if size and self.is_chosen(0.3):
            left, right = (self.generate_condition(scope, size - 1) for _ in range(2))
            return f"({negation}({left} {self.choose(['AND', 'OR'])} {right}))"
        value, constants = self.generate_value(value_type, scope, size), CONSTANTS[value_type]
        if scope.depth and self.is_chosen(0.4):
            subquery = self.generate_subquery([value_type], scope).sql
            # The parser rejects a parenthesis at the start of the subquery of ANY.
            subquery = f"SELECT * FROM ({subquery}) items" if subquery.startswith("(") else subquery
            quantifier = f"{self.choose(OPERATORS[:7])} {self.choose(['ANY', 'ALL'])}"
            tests = [f"{negation}EXISTS", f"{negation}EXISTS", f"{value} {negation}IN", f"{value} {quantifier}"]
            return f"({self.choose(tests)} ({subquery}))"
        items = ", ".join(self.random.choices([*constants, *constants, "NULL"], k=self.random.randint(1, 4)))
        tests = [
            f"{value} {self.choose(OPERATORS)} {self.generate_value(value_type, scope, size)}",
            f"{value} {self.choose(OPERATORS)} {self.choose(constants)}",
            f"{self.choose(constants)} {self.choose(OPERATORS)} {value}",
            f"{value} IS {negation}NULL",
            f"{value} IS NOT NULL",
            f"{value} {negation}IN ({items})",
            f"{value} {negation}BETWEEN {self.choose(constants)} AND {self.choose(constants)}",
        ]
        other_type = self.choose_type(scope)
        other, operator = self.generate_value(other_type, Scope(scope.columns), 0), self.choose(OPERATORS[:7])
        row = f"({self.generate_value(value_type, Scope(scope.columns), 1)}, {other})"
        tests.append(f"{row} {operator} ({self.choose(constants)}, {self.choose(CONSTANTS[other_type])})")
        if value_type == "text":
            tests += [f"{value} {negation}LIKE 'c%'", f"{value} ~ '^(click|search)$'", f"{value} !~ '.*'"]
            tests += [f"{value} = ANY('{{click,search}}'::text[])", f"{value} <> ALL('{{click,campaign-2}}')"]
        return f"({self.choose(tests)})"

    def generate_match(self, left: Sequence[Value], right: Sequence[Value]) -> str:
        """Return a condition of a join or a correlation."""
        left = [*left, *(Value(f"{it.sql}::date", "date") for it in left if it.type == "time")]
        pairs = [(one, other) for one in left for other in right if one.type == other.type]
        if not pairs:
            return self.generate_condition(Scope([*left, *right]), 1)
        weights = [{"user": 8, "boolean": 0.2}.get(one.type, 1) for one, _ in pairs]
        conditions = []
        for index, pair in enumerate(self.random.choices(pairs, weights, k=self.choose([1, 1, 2, 2, 3]))):
            operator = "=" if self.is_chosen(0.3 if index else 0.75) else self.choose(OPERATORS)
            first, second = self.random.sample(pair, 2)
            conditions.append(f"({first.sql} {operator} {second.sql})")
        return "(" + self.choose([" AND "] * 9 + [" OR "]).join(conditions) + ")"

    def generate_subquery(self, types: Sequence[str], scope: Scope) -> Query:
        outer_columns = [*scope.columns, *scope.outer_columns] if self.is_chosen(0.8) else []
        return self.generate_query(scope.depth - 1, outer_columns, types)

    def generate_scalar_subquery(self, value_type: str, scope: Scope) -> str:
        if self.is_chosen(0.3):
            query = self.generate_subquery([value_type], scope)
            return f"(SELECT * FROM ({query.sql}) candidates ORDER BY 1 {self.choose(['', 'DESC'])} LIMIT 1)"
        source, inner = self.generate_source(scope.depth - 1, [*scope.columns, *scope.outer_columns])
        having = f"HAVING count(*) {self.choose(OPERATORS)} {self.choose('013')}" if self.is_chosen(0.2) else ""
        return f"(SELECT {self.generate_aggregate(value_type, inner)} {source} {having})"

    def generate_argument(self, value_type: str, scope: Scope) -> str:
        """An aggregate of only outer columns would belong to the outer query."""
        value = self.generate_value(value_type, Scope(scope.columns, (), scope.depth // 2), 1)
        if scope.outer_columns and self.is_chosen(0.1):
            match = self.generate_match(scope.columns, scope.outer_columns)
            return f"CASE WHEN {match} OR {scope.columns[0].sql} IS NULL THEN {value} END"
        return value

    def generate_aggregate(self, value_type: str, scope: Scope) -> str:
        value, other = (self.generate_argument(it, scope) for it in (value_type, self.choose_type(scope)))
        condition = self.generate_condition(Scope(scope.columns), 1)
        clause = f" FILTER (WHERE {condition})" if self.is_chosen(0.15) else ""
        order = self.generate_order([Value(f"coalesce({value})", value_type)])
        calls = [f"(array_agg({value} ORDER BY {other}, {order}){clause})[{self.choose('112')}]"]
        names = ["bool_and", "bool_or"] if value_type == "boolean" else ["min", "max"]
        calls += [f"{name}({value}){clause}" for name in names * 2]
        if value_type == "integer":
            calls += [f"count({it}){clause}" for it in ("*", "*", "*", other, f"DISTINCT {other}", f"DISTINCT {other}")]
            calls += [f"(sum({value}){clause})::bigint", f"(sum(DISTINCT {value}){clause})::bigint"]
        elif value_type == "decimal":
            calls += [f"sum({value}){clause}"] * 3
        elif value_type == "text":
            calls.append(f"string_agg(DISTINCT {value}, ',' ORDER BY {value} {self.choose(['', 'DESC'])}){clause}")
        return self.choose(calls)

    def generate_window(self, value_type: str, scope: Scope, total_order: str) -> str:
        """All windows of a select list share `total_order`, so that equal rows get the same positions in each."""
        plain = Scope(scope.columns)
        keys = [self.generate_value(self.choose_type(plain), plain, 1) for _ in range(self.choose([0, 1, 1, 2]))]
        partition, value = f"PARTITION BY {', '.join(keys)}" if keys else "", self.generate_value(value_type, plain, 1)
        order = self.generate_order(self.sample(scope.columns, 1, 2))
        names = ["bool_and", "bool_or"] if value_type == "boolean" else ["min", "max"]
        names += ["sum"] * (value_type in ("integer", "decimal")) + ["count"] * (value_type == "integer")
        calls = [f"{self.choose(names)}({value}) OVER ({partition} {it})" for it in ("", f"ORDER BY {order}")]
        if value_type == "integer":
            calls += [f"{name}() OVER ({partition} ORDER BY {order})" for name in ("rank", "dense_rank")]
        numbers = [column.sql for column in scope.columns if column.type == "integer"]
        if numbers:
            frame = f"{self.choose(['RANGE', 'GROUPS'])} BETWEEN 3 PRECEDING AND {self.choose('01')} FOLLOWING"
            calls.append(f"{self.choose(names)}({value}) OVER ({partition} ORDER BY {self.choose(numbers)} {frame})")
        if total_order:
            window, frame = f"{partition} ORDER BY {total_order}", self.choose(FRAMES)
            calls += [f"{self.choose([*names, 'first_value', 'last_value'])}({value}) OVER ({window} {frame})"] * 2
            calls += [f"lag({value}) OVER ({window})"]
            calls += [f"lead({value}, 2, {self.choose(CONSTANTS[value_type])}) OVER ({window})"]
            calls += [f"row_number() OVER ({window})"] * 3 * (value_type == "integer")
        return f"({self.choose(calls)})" + "::bigint" * (value_type == "integer")

    def generate_table(self, depth: int, outer_columns: Sequence[Value]) -> Query:
        alias = f"t{next(self.alias_numbers)}"
        if depth > 0 and self.is_chosen(0.6):
            query = self.generate_query(depth - 1, outer_columns)
            return Query(f"({query.sql}) {alias}", [Value(f"{alias}.{it.sql}", it.type) for it in query.columns])
        if self.is_chosen(0.06):
            name, key = self.choose([("crm", "user_id"), ("campaigns", "campaign")])
            kind = self.choose(["JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
            columns = [Value(f"{alias}.{column}", it) for column, it in (TABLES["ads"] | TABLES[name]).items()]
            return Query(f"(SELECT * FROM ads {kind} {name} USING ({key})) {alias}", columns)
        name = self.choose(["ads", "ads", "ads", *TABLES])
        return Query(f"{name} {alias}", [Value(f"{alias}.{column}", it) for column, it in TABLES[name].items()])

    def generate_source(self, depth: int, outer_columns: Sequence[Value]) -> tuple[str, Scope]:
        """Return the clauses FROM and WHERE."""
        table = self.generate_table(depth, outer_columns)
        sql, columns, conditions = table.sql, list(table.columns), []
        for _ in range(self.choose([0, 0, 0, 0, 1, 1, 2])):
            kind = self.choose(["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN", "CROSS JOIN"])
            if depth > 0 and self.is_chosen(0.35):
                query, alias = self.generate_query(depth - 1, [*columns, *outer_columns]), next(self.alias_numbers)
                new_columns = [Value(f"t{alias}.{it.sql}", it.type) for it in query.columns]
                condition = self.choose(["true", "true", self.generate_condition(Scope([*columns, *new_columns]), 1)])
                sql += f" {self.choose(['JOIN', 'LEFT JOIN'])} LATERAL ({query.sql}) t{alias} ON {condition}"
            else:
                table = self.generate_table(depth, outer_columns)
                new_columns, condition = table.columns, self.generate_match(columns, table.columns)
                if self.is_chosen(0.25):
                    condition += " AND " + self.generate_condition(Scope(new_columns, outer_columns, depth // 2), 1)
                conditions += [condition] * (kind == "CROSS JOIN")
                sql += f" {kind} {table.sql}" + f" ON {condition}" * (kind != "CROSS JOIN")
            columns += new_columns
        if sql == table.sql and not outer_columns and self.is_chosen(0.4):
            # A subquery would hide these names with its own.
            columns, depth = [Value(it.sql.partition(".")[2], it.type) for it in columns], 0
        scope = Scope(columns, outer_columns, depth)
        if outer_columns and self.is_chosen(0.85):
            conditions.append(self.generate_match(columns, outer_columns))
        conditions += [self.generate_condition(scope) for _ in range(self.choose([0, 0, 1, 1]))]
        return f"FROM {sql}" + f" WHERE {' AND '.join(conditions)}" * bool(conditions), scope

    def generate_query(self, depth: int, outer_columns: Sequence[Value], types: Sequence[str] = ()) -> Query:
        """Return a query whose columns have `types`, or any types if that is empty."""
        if depth > 0 and self.is_chosen(0.12):
            left = self.generate_query(depth - 1, outer_columns, types)
            right = self.generate_query(depth - 1, outer_columns, [column.type for column in left.columns])
            operator = self.choose(["UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT"])
            sql, columns = f"({left.sql}) {operator} ({right.sql})", left.columns
        else:
            sql, columns = self.generate_select(depth, outer_columns, types)
        if self.is_chosen(0.2):
            bounds = self.choose(["LIMIT 1", "LIMIT 3", "LIMIT 20", "OFFSET 2", "LIMIT 4 OFFSET 1"])
            sql += f" ORDER BY {self.generate_order(columns)} {bounds}"
        elif self.is_chosen(0.06):
            keys = ", ".join(column.sql for column in self.sample(columns, 1, 2))
            sql = (
                f"SELECT DISTINCT ON ({keys}) * FROM ({sql}) candidates ORDER BY {keys}, {self.generate_order(columns)}"
            )
            sql = f"SELECT * FROM ({sql}) first_rows"
        return Query(sql, columns)

    def generate_select(
        self, depth: int, outer_columns: Sequence[Value], types: Sequence[str]
    ) -> tuple[str, list[Value]]:
        source, scope = self.generate_source(depth, outer_columns)
        types = types or [self.choose_type(scope) for _ in range(self.random.randint(1, 4))]
        kinds: list[Callable[[Sequence[str], Scope], tuple[list[str], str]]] = [self.generate_values] * 4
        kinds += [self.generate_groups] * 4 + [self.generate_windows] * 2 + [self.generate_items]
        kind = self.choose(kinds)
        values, clauses = kind(types, scope)
        # Names recur between the levels of a statement, and also hide input columns of other types.
        names = self.random.sample(["user_id", "campaign", "timestamp", "bid", "day", "a", "b", "c"], len(types))
        items = ", ".join(f"{value} AS {name}" for value, name in zip(values, names, strict=True))
        sql = f"SELECT {'DISTINCT ' * self.is_chosen(0.12)}{items} {source} {clauses}"
        if kind == self.generate_values and "DISTINCT " + items not in sql and self.is_chosen(0.15):
            keys = [*self.sample(scope.columns, 1, 2), *(Value(str(index + 1), "") for index in range(len(types)))]
            sql = f"SELECT * FROM ({sql} ORDER BY {self.generate_order(keys)} LIMIT 6) first_rows"
        return sql, [Value(name, value_type) for name, value_type in zip(names, types, strict=True)]

    def generate_values(self, types: Sequence[str], scope: Scope) -> tuple[list[str], str]:
        return [self.generate_value(value_type, scope) for value_type in types], ""

    def generate_items(self, types: Sequence[str], scope: Scope) -> tuple[list[str], str]:
        values = self.generate_values(types, scope)[0]
        return [f"unnest(ARRAY[{values[0]}, {self.generate_value(types[0], scope)}])", *values[1:]], ""

    def generate_windows(self, types: Sequence[str], scope: Scope) -> tuple[list[str], str]:
        # Equal rows may swap their positions between two windows, so only one depends on positions.
        values, indexes = self.generate_values(types, scope)[0], self.random.choices(range(len(types)), k=2)
        for index, total_order in zip(indexes, ["", self.generate_order(scope.columns)], strict=True):
            values[index] = self.generate_window(types[index], scope, total_order)
        return values, ""

    def generate_groups(self, types: Sequence[str], scope: Scope) -> tuple[list[str], str]:
        keys = self.sample(scope.columns, 0, 3)
        keys = [Value(f"{it.sql}::date", "date") if it.type == "time" and self.is_chosen(0.6) else it for it in keys]
        texts = [key.sql for key in keys]
        listed, rest = ", ".join(texts), ", ".join(texts[1:] or texts)
        forms = [f"ROLLUP ({listed})", f"CUBE ({listed})", f"GROUPING SETS (({listed}), ({rest}), ())"]
        grouping = self.choose([listed] * 9 + forms + [f"{texts[0]}, ROLLUP ({rest})"]) if keys else ""
        aggregates = [Value(self.generate_aggregate(it, scope), it) for it in [*types, "integer"]]
        if keys and self.is_chosen(0.15):
            aggregates.append(Value(f"grouping({listed})::bigint", "integer"))
        groups = Scope([*keys, *keys, *aggregates], scope.outer_columns)
        values = [self.generate_value(value_type, groups, 1) for value_type in types]
        conditions = [self.generate_condition(groups, 1)] * self.is_chosen(0.25)
        if not keys:
            values[0] = aggregates[0].sql
        if scope.depth and self.is_chosen(0.1):
            conditions.append(self.generate_condition(Scope([it for it in keys if "::" not in it.sql], (), 1), 0))
        having = f" HAVING {' AND '.join(conditions)}" * bool(conditions)
        return values, f"GROUP BY {grouping}" * bool(keys) + having
