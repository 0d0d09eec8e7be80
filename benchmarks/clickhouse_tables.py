"""Load generated events into an embedded ClickHouse, in the form that suits it best.

Both tables have the same columns. `time` is in milliseconds, and `position` numbers the events in userseq's event
order. Each property is a code from the table `labels`, with 0 for null. The first four event types have the codes
1 to 4.
"""

import functools
import importlib
import json
from pathlib import Path
from typing import Any

SORT_KEYS = {"by_user": "user_id, position", "by_type": "event_type, user_id, position"}
CODE_TYPES = {"event_type": "UInt8", "campaign": "UInt16", "channel": "UInt8", "page": "UInt32", "device": "UInt8"}
TYPE_ORDER = "coalesce(nullIf(indexOf(['impression', 'click', 'page_view', 'purchase'], label), 0), 5)"
PARTITION_COUNT = 16
SERVER_CONFIG = "<clickhouse><columns_cache_size>4000000000</columns_cache_size></clickhouse>"
SETTINGS = {
    "use_columns_cache": 1,
    "use_query_cache": 0,
    "use_query_condition_cache": 0,
    "force_aggregate_partitions_independently": 1,
    "short_circuit_function_evaluation": "'disable'",
    "output_format_json_quote_64bit_integers": 0,
}


class ClickHouse:
    def __init__(self, directory: Path, thread_count: int) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        config_path = directory / "config.xml"
        config_path.write_text(SERVER_CONFIG)
        # chdb has no type annotations, and the other scripts do not need it.
        self.session = importlib.import_module("chdb.session").Session(f"{directory}?config-file={config_path}")
        self.execute("CREATE DATABASE IF NOT EXISTS shapes")
        self.execute("USE shapes")
        for name, value in (SETTINGS | {"max_threads": thread_count}).items():
            self.execute(f"SET {name} = {value}")

    def close(self) -> None:
        self.session.close()

    def execute(self, statement: str) -> bytes:
        return bytes(self.session.query(statement, "JSONCompactEachRow").bytes())

    def fetch_rows(self, statement: str) -> list[list[Any]]:
        return [json.loads(line) for line in self.execute(statement).splitlines()]

    def has_events(self) -> bool:
        return self.fetch_rows("EXISTS TABLE load_marker") == [[1]]

    def load_events(self, parquet_directory: Path, user_id_type: str) -> None:
        source = f"file('{parquet_directory}/*.parquet')"
        labels = " UNION ALL ".join(
            f"""
            SELECT '{name}' AS property, toUInt32(row_number() OVER (ORDER BY {TYPE_ORDER}, label)) AS code, label
            FROM (SELECT DISTINCT assumeNotNull({name}) AS label FROM {source} WHERE {name} IS NOT NULL)"""
            for name in CODE_TYPES
        )
        self.execute(f"CREATE OR REPLACE TABLE labels ENGINE = MergeTree ORDER BY (property, label) AS {labels}")
        codes = ", ".join(
            f"CAST({name}_labels.code AS {code_type}) AS {name}" for name, code_type in CODE_TYPES.items()
        )
        joins = " ".join(
            f"LEFT JOIN (SELECT code, label FROM labels WHERE property = '{name}') AS {name}_labels"
            f" ON source.{name} = {name}_labels.label"
            for name in CODE_TYPES
        )
        rows = f"""
            SELECT user_id, time,
                row_number() OVER (ORDER BY user_id, time, event_type, length(event_id), event_id),
                {", ".join(CODE_TYPES)}
            FROM (
                SELECT CAST(source.user_id AS {user_id_type}) AS user_id, toUnixTimestamp64Milli(timestamp) AS time,
                    event_id, {codes}
                FROM {source} AS source {joins})"""
        columns = ", ".join(f"{name} {code_type} CODEC(LZ4)" for name, code_type in CODE_TYPES.items())
        for table, sort_key in SORT_KEYS.items():
            self.execute(f"""
                CREATE OR REPLACE TABLE {table} (
                    user_id {user_id_type} CODEC(LZ4), time UInt64 CODEC(Delta, LZ4), position UInt32 CODEC(Delta, LZ4),
                    {columns})
                ENGINE = MergeTree PARTITION BY cityHash64(user_id) % {PARTITION_COUNT} ORDER BY ({sort_key})
                SETTINGS min_bytes_for_wide_part = 0""")
            # One insert block gives each partition a single part, so no merge runs during the measurements.
            self.execute(
                f"INSERT INTO {table} {rows} SETTINGS min_insert_block_size_rows = 4e9, min_insert_block_size_bytes = 0,"
                " max_insert_threads = 1"
            )
            rows = f"SELECT * FROM {table}"
        self.execute("CREATE TABLE load_marker (unused UInt8) ENGINE = Log")

    @functools.cached_property
    def labels(self) -> dict[tuple[str, int], str]:
        return {(name, code): label for name, code, label in self.fetch_rows("SELECT * FROM labels")}
