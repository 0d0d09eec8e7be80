"""The client of a cluster."""

import contextlib
import json
import logging
import os
import re
import secrets
import uuid
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import fields
from datetime import datetime, timedelta
from http import HTTPStatus
from typing import Any, Literal, Self, Unpack
from urllib.parse import quote, urlencode

import pyarrow as pa

from userseq import _frames
from userseq._fingerprints import fingerprint_load, fingerprint_values
from userseq._frames import DataFrame
from userseq._json import convert_to_fields, encode_json, encode_sql_parameters, list_items, split_items
from userseq._transport import Transport
from userseq.datasets import Commit, Dashboard, Dataset, ParseOptions, PropertyType, Report, Schedule, Table, Timetable
from userseq.errors import RequestError, UnavailableError, UserseqError
from userseq.matchers import Event, Instant
from userseq.producer import Producer
from userseq.queries import Count, Query
from userseq.result import Result

# Marks a key that only covers the retries of one call, and so is no part of the identity of events.
RETRY_KEY_PREFIX = "retry-"
# A commit returns only when the replicas have sorted the whole load.
LOAD_COMMIT_TIMEOUT_SECONDS = 3600.0
# The replicas get this long to find the events of a deletion before it commits.
DELETION_TIMEOUT_SECONDS = 120.0
MAX_ERASED_USER_COUNT = 10_000
MAX_ERASED_USER_ID_BYTES = 1_000_000
# Common proxies accept URLs of 8 KiB.
MAX_QUERY_STRING_LENGTH = 6144
DEFAULT_QUERY_TIMEOUT_SECONDS = 60.0
UNIT_SECONDS = {"us": 1e-6, "ms": 1e-3, "s": 1, "m": 60, "h": 3600, "d": 86400}


class Client:
    """Talks to any of `urls`, and moves to the next when a node fails. Thread-safe.

    `urls` and `token` default to the variables USERSEQ_URL (comma-separated) and USERSEQ_TOKEN. A node gets
    `request_timeout` seconds to answer, on top of a query's own timeout. After every node has failed once, a request is
    retried for `retry_timeout` seconds.
    """

    def __init__(
        self,
        urls: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        request_timeout: float = 30.0,
        retry_timeout: float = 30.0,
    ) -> None:
        urls = urls or os.environ.get("USERSEQ_URL")
        if not urls:
            raise ValueError("pass urls, or set USERSEQ_URL")
        self._transport = Transport(
            urls.split(",") if isinstance(urls, str) else urls,
            token or os.environ.get("USERSEQ_TOKEN") or None,
            retry_timeout,
        )
        self._request_timeout = request_timeout
        # Per dataset, a set whose maximum is this client's last commit. Threads update it without a lock, which a
        # forked child could inherit while it is held.
        self._written_sequences: dict[str, set[int]] = {}
        self._warned_datasets: set[str] = set()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.close()

    def close(self) -> None:
        self._transport.close()

    def get_cluster(self) -> dict[str, Any]:
        return self._request("GET", "/v1/cluster")

    def list_datasets(self) -> list[Dataset]:
        return [_parse_dataset(body) for body in self._request("GET", "/v1/datasets")["datasets"]]

    def get_dataset(self, dataset: str) -> Dataset:
        return _parse_dataset(self._request("GET", _get_path(dataset)))

    def put_dataset(
        self,
        dataset: str,
        properties: Mapping[str, PropertyType],
        *,
        event_order: Sequence[str] | None = None,
        key: str | Sequence[str] | None = None,
        append: bool | None = None,
    ) -> Dataset:
        """Create the dataset, or add properties to it. `key` and `append` are as for `declare_identity`."""
        body = encode_json({"properties": properties, **_build_definition(event_order, key, append)}).encode()
        return _parse_dataset(self._request("PUT", _get_path(dataset), body, headers=_build_key_header(None)))

    def declare_identity(
        self, dataset: str, *, key: str | Sequence[str] | None = None, append: bool | None = None
    ) -> Dataset:
        """Declare how rows without `event_id` are identified, so that a feed and its files may overlap.

        The properties in `key` take the place of `event_id`. With `append`, every row without an id or a key counts.
        """
        body = encode_json(_build_identity(key, append)).encode()
        self._request("PUT", _get_path(dataset, "identity"), body, headers=_build_key_header(None))
        return self.get_dataset(dataset)

    def rename_property(self, dataset: str, name: str, new_name: str, *, ignore_views: bool = False) -> Dataset:
        """Rename a property. Writes, native queries and tokens may still use its earlier names, and SQL may not."""
        body = encode_json({"from": name, "to": new_name, "ignore_views": ignore_views}).encode()
        self._request("POST", _get_path(dataset, "renames"), body, headers=_build_key_header(None))
        return self.get_dataset(dataset)

    def update_parse_settings(self, dataset: str, changes: Mapping[str, Any], *, allow_reread: bool = False) -> Dataset:
        """Merge `changes` into `Dataset.parse_settings`; `None` removes a setting. Stored events do not change."""
        path = _get_path(dataset, "parsing") + _format_query_string({"allow_reread": allow_reread})
        self._request("PATCH", path, json.dumps(changes).encode(), headers=_build_key_header(None))
        return self.get_dataset(dataset)

    def query(self, dataset: str, query: Query | Mapping[str, Any]) -> Result:
        """Run `query`. Unless it names a snapshot, it sees every commit that this client has waited for."""
        fields = self._convert_query(dataset, query)
        body, extra_seconds = encode_json(fields).encode(), _get_timeout_seconds(fields.get("timeout"))
        response = self._request("POST", f"{_get_path(dataset)}/query", body, extra_seconds=extra_seconds)
        for message in response.get("warnings", []):
            warnings.warn(message, stacklevel=2)
        return Result(fields, response)

    def sql(self, text: str, parameters: Sequence[Any] = (), *, timeout_seconds: float = 60) -> pa.Table:
        """Run SQL with `parameters` as `$1`, `$2` and so on. It sees every commit that this client has waited for."""
        min_snapshot = max(map(self._get_written_sequence, self._written_sequences.copy()), default=0)
        variables = {"min_snapshot": str(min_snapshot), "statement_timeout": f"{timeout_seconds * 1000:.0f}"}
        values = encode_json(text), encode_sql_parameters(parameters), encode_json(variables)
        body = '{{"sql":{},"parameters":{},"variables":{}}}'.format(*values).encode()
        timeout = self._request_timeout + timeout_seconds
        headers = _build_key_header(None)
        response = self._transport.fetch_response(
            "POST", "/v1/sql?format=arrow", body, headers=headers, timeout=timeout
        )
        table = pa.ipc.open_stream(response.data).read_all()
        for message in json.loads((table.schema.metadata or {}).get(b"userseq.read", "{}")).get("warnings", []):
            warnings.warn(message, stacklevel=2)
        return table

    def ingest(
        self,
        dataset: str,
        frame: DataFrame,
        *,
        idempotency_key: str | None = None,
        add_columns: bool = False,
        **parse_options: Unpack[ParseOptions],
    ) -> Commit:
        """Commit `frame` as one live batch, which never replaces an event that the dataset has.

        With `add_columns`, the columns that the dataset lacks become properties.
        """
        body = _frames.encode_table(self._convert_index(dataset, _frames.convert_to_table(frame)))
        parameters = {"add_columns": add_columns, **_check_options(parse_options)}
        return self._send_batch(dataset, body, _frames.ARROW_CONTENT_TYPE, parameters, idempotency_key)

    def load(
        self,
        dataset: str,
        frame: DataFrame,
        *,
        idempotency_key: str | None = None,
        on_conflict: Literal["fail", "keep-first"] = "fail",
        replace_range: tuple[Instant, Instant] | None = None,
        add_columns: bool = False,
        event_order: Sequence[str] | None = None,
        key: str | Sequence[str] | None = None,
        append: bool | None = None,
        **parse_options: Unpack[ParseOptions],
    ) -> Commit:
        """Commit `frame` as one atomic bulk load, which replaces earlier copies of its events.

        A missing dataset is created with the frame's column types, and a failed load removes it again. The load fails
        if over 1% of an event type's rows have the identity of an earlier row but other values, unless `on_conflict`
        is `"keep-first"`.

        With `add_columns`, the columns that an existing dataset lacks become properties. `event_order`, `key` and
        `append` are as for `put_dataset`.

        With `replace_range`, a start and an excluded end, the commit also deletes the events that the dataset has in
        that range, and every row must lie in it. Dates and times without a zone are in UTC.
        """
        with self._retain_replaced_events(dataset, replace_range) as replacement:
            table = self._convert_index(dataset, _frames.convert_to_table(frame))
            if replace_range is not None and not _frames.flatten_table(table).num_columns:
                raise ValueError(
                    "the frame has no columns; with replace_range it needs user_id, timestamp and event_type"
                )
            definition, options = _build_definition(event_order, key, append), _check_options(parse_options)
            fingerprint = fingerprint_load(table, options) if idempotency_key else None
            if add_columns or self._find_dataset(dataset) is None:
                definition = self._infer_schema(dataset, table, options)["definition"] | definition
            request = {"dataset": definition or None, "fingerprint": fingerprint, **replacement}
            return self._run_load(dataset, request, table, idempotency_key, on_conflict, options)

    def put_table(
        self,
        dataset: str,
        name: str,
        frame: DataFrame,
        *,
        key: str | None = None,
        on_conflict: Literal["fail", "keep-first"] = "fail",
        owner: str | None = None,
    ) -> int:
        """Create or replace a table whose key column, `key`, is a property or `user_id`. Return its number of rows.

        It fails if two rows have one key and other values, unless `on_conflict` is `"keep-first"`.
        Without `key`, the table is standalone: only SQL reads it, and its rows must fit one request.
        Another owner's table is a conflict, unless a token with the role `write` names the new `owner`.
        """
        if key is None:
            body = _frames.encode_table(_frames.convert_index(_frames.convert_to_table(frame), []))
            headers = {"Content-Type": _frames.ARROW_CONTENT_TYPE, **_build_key_header(None)}
            return self._put_rows(dataset, _get_path(dataset, "tables", name), owner, body, headers)
        table = _frames.convert_index(_frames.convert_to_table(frame), [key])
        if not _frames.flatten_table(table).num_columns:
            raise ValueError(f"the frame has no columns; a table needs at least its key {key!r}")
        columns = self._infer_schema(dataset, table, {"table_key": key})["definition"]["properties"]
        request = {"table": {"name": name, "key": key, "columns": columns, "owner": owner}}
        return self._run_load(dataset, request, table, None, on_conflict, {}).inserted_count or 0

    def save_audience(
        self, dataset: str, name: str, query: Query | Mapping[str, Any], *, owner: str | None = None
    ) -> int:
        """Create or replace an audience with all users of `Users` or of a query's `sample`. Return their number.

        `owner` is as for `put_table`.
        """
        path, body = _get_path(dataset, "audiences", name), encode_json(self._convert_query(dataset, query)).encode()
        return self._put_rows(dataset, path, owner, body, _build_key_header(None))

    def _put_rows(self, dataset: str, path: str, owner: str | None, body: bytes, headers: Mapping[str, str]) -> int:
        path += _format_query_string({"owner": owner})
        commit = self._request("PUT", path, body, headers=headers, extra_seconds=LOAD_COMMIT_TIMEOUT_SECONDS)
        if "warning" in commit:
            warnings.warn(commit["warning"], stacklevel=2)
        return self._record_commit(dataset, {**commit, "event_count": commit["row_count"]}).event_count

    def list_tables(self, dataset: str, *, owner: str | None = None) -> list[Table]:
        """Return the tables and audiences of `owner`, or all."""
        path = _get_path(dataset, "tables") + _format_query_string({"owner": owner})
        tables = self._request("GET", path, extra_seconds=DEFAULT_QUERY_TIMEOUT_SECONDS)["tables"]
        return [
            Table(table["name"], table["key"], table["columns"], table["row_count"], table.get("owner"))
            for table in tables
        ]

    def read_table(self, dataset: str, name: str) -> pa.Table:
        """Return all rows of a table or an audience. The keys are strings."""
        return self._download_table(f"{_get_path(dataset, 'tables', name, 'export')}?format=arrow")

    def drop_table(self, dataset: str, name: str) -> int:
        """Remove a table or an audience, and return the sequence of that commit."""
        commit = self._request("DELETE", _get_path(dataset, "tables", name), headers=_build_key_header(None))
        return self._record_commit(dataset, {**commit, "event_count": 0}).sequence

    def save_report(
        self,
        dataset: str,
        name: str,
        query: Query | Mapping[str, Any],
        *,
        parameters: Mapping[str, str | Sequence[str]] = {},
    ) -> None:
        """Create a report, which everybody who can read the dataset sees, or change its query.

        `parameters` names the values that a run or a link may replace, by JSON pointers such as `"/from"`.
        """
        fields = query.to_dict() if isinstance(query, Query) else convert_to_fields(query)
        pointers = {key: [value] if isinstance(value, str) else list(value) for key, value in parameters.items()}
        body = encode_json({"query": fields, "parameters": pointers}).encode()
        self._request("PUT", _get_path(dataset, "reports", name), body, headers=_build_key_header(None))

    def list_reports(self, dataset: str) -> list[Report]:
        return [
            Report(report["name"], report["owner"], report["query"], report["has_link"], report.get("parameters", {}))
            for report in self._request("GET", _get_path(dataset, "reports"))["reports"]
        ]

    def run_report(self, dataset: str, name: str, arguments: Mapping[str, Any] = {}) -> Result:
        """Run a report, with `arguments` as the values of its parameters."""
        report = self._request("GET", _get_path(dataset, "reports", name) + _format_arguments(arguments))
        return self.query(dataset, report["query"])

    def create_report_link(self, dataset: str, name: str) -> str:
        """Return a new secret path at which any node serves the report's result as CSV. It revokes the previous one."""
        path = _get_path(dataset, "reports", name, "link")
        try:
            link = self._request("POST", path, headers=_build_key_header(None))
        except RequestError as error:
            if error.code != "conflict":
                raise
            # The reply with the first token was lost.
            link = self._request("POST", path, headers=_build_key_header(None))
        return str(link["path"])

    def revoke_report_link(self, dataset: str, name: str) -> None:
        self._request("DELETE", _get_path(dataset, "reports", name, "link"), headers=_build_key_header(None))

    def delete_report(self, dataset: str, name: str) -> None:
        self._request("DELETE", _get_path(dataset, "reports", name), headers=_build_key_header(None))

    def save_dashboard(self, dataset: str, name: str, reports: Sequence[str]) -> None:
        """Create a dashboard of the reports with these names, or change it."""
        body = encode_json({"reports": reports}).encode()
        self._request("PUT", _get_path(dataset, "dashboards", name), body, headers=_build_key_header(None))

    def list_dashboards(self, dataset: str) -> list[Dashboard]:
        dashboards = self._request("GET", _get_path(dataset, "dashboards"))["dashboards"]
        return [Dashboard(dashboard["name"], dashboard["owner"], dashboard["reports"]) for dashboard in dashboards]

    def run_dashboard(self, dataset: str, name: str, arguments: Mapping[str, Any] = {}) -> dict[str, Result]:
        """Return the result of each report by its name. An argument applies to the reports that have its parameter."""
        content = self._request("GET", _get_path(dataset, "dashboards", name) + _format_arguments(arguments))
        if missing_names := content["missing_reports"]:
            raise RequestError(HTTPStatus.NOT_FOUND, "not_found", f"report {missing_names[0]!r} does not exist")
        return {report["name"]: self.query(dataset, report["query"]) for report in content["reports"]}

    def delete_dashboard(self, dataset: str, name: str) -> None:
        self._request("DELETE", _get_path(dataset, "dashboards", name), headers=_build_key_header(None))

    def schedule_audience(
        self, dataset: str, name: str, query: Query | Mapping[str, Any], **timetable: Unpack[Timetable]
    ) -> Schedule:
        """Create or replace the schedule `name`, which saves the audience `name` with this client's token."""
        fields = query.to_dict() if isinstance(query, Query) else convert_to_fields(query)
        return self._put_schedule(dataset, name, {**timetable, "audience": {"name": name, "query": fields}})

    def schedule_report(
        self,
        dataset: str,
        name: str,
        report: str,
        location: str,
        *,
        arguments: Mapping[str, Any] = {},
        file_format: Literal["csv", "parquet", "arrow", "ndjson"] = "csv",
        **timetable: Unpack[Timetable],
    ) -> Schedule:
        """Create or replace the schedule `name`, which writes the result of `report` below the S3 prefix `location`."""
        output = {
            "report": report,
            "arguments": _list_arguments(arguments),
            "location": location,
            "format": file_format,
        }
        return self._put_schedule(dataset, name, {**timetable, "output": output})

    def _put_schedule(self, dataset: str, name: str, definition: Mapping[str, Any]) -> Schedule:
        path, body = _get_path(dataset, "schedules", name), encode_json(definition).encode()
        return _parse_schedule(self._request("PUT", path, body, headers=_build_key_header(None)))

    def list_schedules(self, dataset: str) -> list[Schedule]:
        return list(map(_parse_schedule, self._request("GET", _get_path(dataset, "schedules"))["schedules"]))

    def delete_schedule(self, dataset: str, name: str) -> None:
        self._request("DELETE", _get_path(dataset, "schedules", name), headers=_build_key_header(None))

    def read_events(
        self,
        dataset: str,
        events: Event | None = None,
        *,
        start: Instant | None = None,
        end: Instant | None = None,
        columns: Sequence[str] | None = None,
        generated_ids: bool = False,
    ) -> pa.Table:
        """Return the matches of `events` from `start` to just before `end`, with the properties `columns` or all.

        `generated_ids` adds the column `_generated_id`, by which `load` replaces events that have no `event_id`.
        """
        parameters = {
            "format": "arrow",
            # This waits for the client's own commits.
            "snapshot": self.query(dataset, Count(to="1970-01-01")).snapshot,
            "events": events and encode_json(convert_to_fields(events)),
            "from": start and str(start),
            "to": end and str(end),
            "columns": None if columns is None else ",".join(columns),
            "generated_ids": generated_ids,
        }
        body = None
        if len(_format_query_string(parameters)) > MAX_QUERY_STRING_LENGTH:
            body = encode_json({name: parameters.pop(name) for name in ["events", "columns"]}).encode()
        return self._download_table(_get_path(dataset, "export") + _format_query_string(parameters), body)

    def create_producer(
        self,
        dataset: str,
        *,
        batch_size: int = 1000,
        linger_seconds: float = 0.2,
        add_columns: bool = False,
        **parse_options: Unpack[ParseOptions],
    ) -> Producer:
        """Return a producer that commits a batch at `batch_size` events, or `linger_seconds` after its first."""
        self.get_dataset(dataset)
        parameters = {"add_columns": add_columns, **_check_options(parse_options)}
        return Producer(
            lambda body: self._send_batch(dataset, body, "application/x-ndjson", parameters).sequence,
            batch_size,
            linger_seconds,
        )

    def erase_users(self, dataset: str, user_ids: Iterable[str | int]) -> int:
        """Delete the events of the users, and return the sequence of the last commit. Later events are kept.

        One commit has up to 10,000 ids, with 1 MB of JSON.
        """
        if isinstance(user_ids, str | bytes):
            raise TypeError(f"user_ids must be a collection of ids, not {type(user_ids).__name__}")
        batches = split_items(list_items(user_ids), MAX_ERASED_USER_COUNT, MAX_ERASED_USER_ID_BYTES)
        return max(self._delete_events(dataset, {"user_ids": batch}) for batch in batches)

    def erase_events(
        self, dataset: str, events: Event | None = None, *, start: Instant | None = None, end: Instant | None = None
    ) -> int:
        """Delete the matches of `events` from `start` to just before `end` in one commit, and return its sequence."""
        matcher = None if events is None else convert_to_fields(events)
        return self._delete_events(dataset, {"events": matcher, "from": start, "to": end})

    def set_time_to_live(self, dataset: str, time_to_live: timedelta | str | None) -> Dataset:
        """Delete events once they reach an age such as `"90d"`, starting now. `None` keeps them forever."""
        body = encode_json({"time_to_live": time_to_live}).encode()
        path = _get_path(dataset, "time-to-live")
        return _parse_dataset(self._request("PUT", path, body, headers=_build_key_header(None)))

    def drop_dataset(self, dataset: str) -> int:
        """Delete the dataset with all its events, and return the sequence of that commit."""
        return int(self._request("DELETE", _get_path(dataset), headers=_build_key_header(None))["sequence"])

    def is_purged(self, sequence: int) -> bool:
        """Return whether the bytes of the events that were deleted up to `sequence` have left every node's disk."""
        return bool(self._request("GET", f"/v1/cluster/purges/{sequence}")["is_complete"])

    def _convert_query(self, dataset: str, query: Query | Mapping[str, Any]) -> dict[str, Any]:
        fields: dict[str, Any] = query.to_dict() if isinstance(query, Query) else convert_to_fields(query)
        if dataset in self._written_sequences and not fields.keys() & {"snapshot", "min_snapshot"}:
            fields["min_snapshot"] = self._get_written_sequence(dataset)
        return fields

    def _download_table(self, path: str, body: bytes | None = None) -> pa.Table:
        response = self._transport.fetch_response("POST" if body else "GET", path, body, timeout=self._request_timeout)
        for message in response.headers.getlist("Userseq-Warning"):
            warnings.warn(message, stacklevel=3)
        return pa.ipc.open_stream(response.data).read_all()

    @contextlib.contextmanager
    def _retain_replaced_events(
        self, dataset: str, replace_range: tuple[Instant, Instant] | None
    ) -> Iterator[dict[str, Any]]:
        """Yield the fields of a load that replaces what the range has now, however long its frame takes to convert."""
        fields = {} if replace_range is None else {"replace": {"from": replace_range[0], "to": replace_range[1]}}
        if not fields or self._find_dataset(dataset) is None:
            yield fields
            return
        path, body = _get_path(dataset, "loads"), encode_json(fields).encode()
        load_id = self._request("POST", path, body, headers=_build_key_header(None))["load_id"]
        try:
            yield {**fields, "base_load_id": load_id}
        except BaseException:
            with contextlib.suppress(UserseqError):
                self._request("DELETE", f"{path}/{load_id}")
            raise

    def _run_load(
        self,
        dataset: str,
        request: Mapping[str, Any],
        table: pa.Table,
        idempotency_key: str | None,
        on_conflict: str,
        options: Mapping[str, Any],
    ) -> Commit:
        path, body, headers = (
            _get_path(dataset, "loads"),
            encode_json(request).encode(),
            _build_key_header(idempotency_key),
        )
        try:
            load = self._request("POST", path, body, headers=headers)
        except KeyboardInterrupt:
            # The load may have begun. Repeating the request returns its id.
            with contextlib.suppress(UserseqError):
                load = self._request("POST", path, body, headers=headers)
                self._request("DELETE", f"{path}/{load['load_id']}")
            raise
        if load["committed"]:
            return self._record_commit(dataset, load["committed"])
        load_path = f"{path}/{load['load_id']}"
        try:
            if not load["finished_parts"]:
                self._stage_table(dataset, load_path, table, options)
            commit_path = f"{load_path}/commit?on_conflict={quote(on_conflict)}"
            commit = self._request("POST", commit_path, extra_seconds=LOAD_COMMIT_TIMEOUT_SECONDS)
        except BaseException as error:
            # After an outage, the caller's key resumes the load. The cluster also discards a load that stays idle.
            if not (idempotency_key and isinstance(error, UnavailableError)):
                with contextlib.suppress(UserseqError):
                    self._request("DELETE", load_path)
            raise
        return self._record_commit(dataset, commit)

    def _delete_events(self, dataset: str, request: Mapping[str, Any]) -> int:
        path, body = f"{_get_path(dataset)}/deletions", encode_json(request).encode()
        commit = self._request(
            "POST", path, body, headers=_build_key_header(None), extra_seconds=DELETION_TIMEOUT_SECONDS
        )
        return self._record_commit(dataset, {**commit, "event_count": 0}).sequence

    def _read_current_dataset(self, dataset: str) -> Dataset:
        """Like `get_dataset`, but never from a node that may have missed an acknowledged change."""
        return _parse_dataset(self._request("GET", f"{_get_path(dataset)}?require_quorum=true"))

    def _find_dataset(self, dataset: str) -> Dataset | None:
        try:
            return self._read_current_dataset(dataset)
        except RequestError as error:
            if error.code != "not_found":
                raise
            return None

    def _convert_index(self, dataset: str, table: pa.Table) -> pa.Table:
        # An index level that is a property of the dataset is data, even without a name.
        existing = self._find_dataset(dataset) if _frames.list_unnamed_index_columns(table) else None
        return _frames.convert_index(table, ["user_id", "timestamp"], existing.properties if existing else ())

    def _infer_schema(self, dataset: str, table: pa.Table, parameters: Mapping[str, Any]) -> dict[str, Any]:
        """Return the `definition` and the `parse_options` that a node infers from all slices of `table`."""
        path, query_string = _get_path(dataset, "inference"), _format_query_string(parameters)
        statistics = _frames.send_slices(
            list(_frames.split_table(table)),
            lambda _, first_row, rows: self._send_slice("POST", f"{path}/statistics{query_string}", rows, first_row),
            _exceeds_body_limit,
        )
        return self._request("POST", f"{path}/schema{query_string}", json.dumps(statistics).encode())

    def _send_slice(
        self, method: str, path: str, rows: pa.Table, first_row: int, fingerprint: int | None = None
    ) -> dict[str, Any]:
        try:
            headers = {"Content-Type": _frames.ARROW_CONTENT_TYPE}
            if fingerprint is not None:
                headers["Userseq-Frame"] = f"{fingerprint}-{first_row}"
            return self._request(method, path, _frames.encode_table(rows), headers=headers)
        except RequestError as error:
            raise _renumber_row(error, first_row) from None

    def _stage_table(self, dataset: str, load_path: str, table: pa.Table, options: Mapping[str, Any]) -> None:
        slices = list(_frames.split_table(table))
        try:
            self._stage_attempt(dataset, load_path, table, slices, options)
        except RequestError as error:
            if error.code not in ("invalid_request", "conflict") or len(slices) == 1:
                raise
            # A later slice may decide a parse setting that an earlier one needed.
            try:
                inferred_options = self._infer_schema(dataset, table, options)["parse_options"]
            except RequestError:
                raise error from None
            if all(value == options.get(name) for name, value in inferred_options.items()):
                raise
            self._stage_attempt(dataset, load_path, table, slices, inferred_options)

    def _stage_attempt(
        self, dataset: str, load_path: str, table: pa.Table, slices: list[_frames.Slice], options: Mapping[str, Any]
    ) -> None:
        part_path, attempt = f"{load_path}/parts/0", secrets.randbits(63)
        fingerprint = fingerprint_values(table) if table.num_rows and _frames.may_lack_event_ids(table) else None

        def stage_slice(index: int, first_row: int, rows: pa.Table) -> dict[str, Any]:
            path = f"{part_path}/attempts/{attempt}/slices/{index}{_format_query_string(options)}"
            return self._send_slice("PUT", path, rows, first_row, fingerprint)

        def should_split(error: RequestError) -> bool:
            if not _exceeds_body_limit(error):
                return False
            # The ids of release 0.5.0 depend on the slices, which must therefore not depend on a node's memory.
            return fingerprint is None or "--memory-limit" not in error.message or not self._has_legacy_ids(dataset)

        initial_slice_count = len(slices)
        try:
            replies = _frames.send_slices(slices, stage_slice, should_split)
        except RequestError as error:
            if error.code != "conflict" or len(slices) == initial_slice_count:
                raise
            # Another node may have staged a slice before it was halved, which binds its index in this attempt.
            return self._stage_attempt(dataset, load_path, table, slices, options)
        has_separator = any("decimal_separator" in reply for reply in replies)
        if has_separator and len(slices) > 1 and not options.get("decimal_separator"):
            self._check_decimal_separator(dataset, table, options)
        part = {"attempt": attempt, "slice_count": len(slices), "event_count": table.num_rows}
        self._request("PUT", part_path, encode_json(part).encode())

    def _has_legacy_ids(self, dataset: str) -> bool:
        return bool((self._request("GET", _get_path(dataset, "write-history")).get("id_scheme") or {}).get("legacy"))

    def _check_decimal_separator(self, dataset: str, table: pa.Table, options: Mapping[str, Any]) -> None:
        """Raise unless the dataset or all rows of `table` decide the separator, which one slice chose for the rest."""
        if self.get_dataset(dataset).parse_settings.get("decimal_separator"):
            return
        if not self._infer_schema(dataset, table, options)["parse_options"].get("decimal_separator"):
            message = "data frame: its numbers are ambiguous; pass decimal_separator='point' or 'comma'"
            raise RequestError(400, "invalid_request", message)

    def _send_batch(
        self, dataset: str, body: bytes, content_type: str, parameters: Mapping[str, Any], key: str | None = None
    ) -> Commit:
        headers = {"Content-Type": content_type, **_build_key_header(key)}
        commit = self._request(
            "POST", _get_path(dataset, "events") + _format_query_string(parameters), body, headers=headers
        )
        if "identity_warning" in commit and dataset not in self._warned_datasets:
            self._warned_datasets.add(dataset)
            logging.getLogger("userseq").warning("%s", commit["identity_warning"])
        return self._record_commit(dataset, commit)

    def _get_written_sequence(self, dataset: str) -> int:
        return max(self._written_sequences[dataset].copy())

    def _record_commit(self, dataset: str, body: Mapping[str, Any]) -> Commit:
        sequences = self._written_sequences.setdefault(dataset, {body["sequence"]})
        sequences.add(body["sequence"])
        sequences.difference_update(sorted(sequences.copy())[:-1])
        return Commit(**{field.name: body[field.name] for field in fields(Commit) if field.name in body})

    def _request(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        *,
        headers: Mapping[str, str] = {},
        extra_seconds: float = 0.0,
    ) -> dict[str, Any]:
        timeout = self._request_timeout + extra_seconds
        return self._transport.request_json(method, path, body, headers=headers, timeout=timeout)


def _get_path(dataset: str, *segments: str) -> str:
    return "/v1/datasets/" + "/".join(quote(segment, safe="") for segment in (dataset, *segments))


def _format_query_string(parameters: Mapping[str, Any]) -> str:
    """Return the parameters that are neither `None` nor `False`, after a `?` if there are any."""
    items = [(name, value) for name, value in parameters.items() if value is not None and value is not False]
    return "?" + urlencode([(name, "true" if value is True else value) for name, value in items]) if items else ""


def _list_arguments(arguments: Mapping[str, Any]) -> list[tuple[str, str]]:
    """Return a pair of the name and the text for each value, or each item of a list, in `arguments`."""
    pairs = []
    for name, value in arguments.items():
        items = json.loads(encode_json(value), parse_float=str, parse_int=str)
        if items is None or items == []:
            raise ValueError(f"argument {name!r} has no value")
        for item in items if isinstance(items, list) else [items]:
            pairs.append((name, item if isinstance(item, str) else json.dumps(item)))
    return pairs


def _format_arguments(arguments: Mapping[str, Any]) -> str:
    return "?" + urlencode([(f"param.{name}", text) for name, text in _list_arguments(arguments)]) if arguments else ""


def _check_options(options: ParseOptions) -> ParseOptions:
    if unknown_names := options.keys() - ParseOptions.__annotations__.keys():
        raise TypeError(f"unexpected keyword argument {min(unknown_names)!r}")
    return options


def _build_identity(key: str | Sequence[str] | None, append: bool | None) -> dict[str, Any]:
    identity: dict[str, Any] = {} if append is None else {"append": append}
    return identity if key is None else identity | {"key": [key] if isinstance(key, str) else list(key)}


def _build_definition(
    event_order: Sequence[str] | None, key: str | Sequence[str] | None, append: bool | None
) -> dict[str, Any]:
    definition = {"event_order": event_order, "identity": _build_identity(key, append) or None}
    return {name: value for name, value in definition.items() if value is not None}


def _build_key_header(idempotency_key: str | None) -> dict[str, str]:
    return {"Idempotency-Key": idempotency_key or RETRY_KEY_PREFIX + uuid.uuid4().hex}


def _parse_dataset(body: Mapping[str, Any]) -> Dataset:
    seconds = body.get("time_to_live_seconds")
    time_to_live = None if seconds is None else timedelta(seconds=seconds)
    identity = body.get("identity", {})
    key, append = identity.get("key", []), identity.get("append", False)
    return Dataset(
        body["name"], body["properties"], body["event_order"], time_to_live, key, append, body.get("parsing", {})
    )


def _parse_schedule(body: Mapping[str, Any]) -> Schedule:
    next_due_at = datetime.fromisoformat(body["next_due_at"])
    last_due_at = body["last_due_at"] and datetime.fromisoformat(body["last_due_at"])
    return Schedule(body["name"], body["owner"], body["definition"], next_due_at, last_due_at, body["last_error"])


def _exceeds_body_limit(error: RequestError) -> bool:
    """Return whether `error` concerns the size of one request, and not a limit of the dataset."""
    return error.code == "too_large" and error.message.startswith(("request body: ", "the body has "))


def _renumber_row(error: RequestError, first_row: int) -> RequestError:
    """Replace the row number within a slice by that within the frame."""
    message = re.sub(
        r"^request body: row (\d+)", lambda match: f"data frame: row {first_row + int(match[1])}", error.message
    )
    return RequestError(error.status, error.code, message)


def _get_timeout_seconds(timeout: object) -> float:
    if isinstance(timeout, timedelta):
        return timeout.total_seconds()
    # The server reports a malformed duration.
    match = re.fullmatch(rf"(\d+)({'|'.join(UNIT_SECONDS)})", str(timeout))
    return int(match[1]) * UNIT_SECONDS[match[2]] if match else DEFAULT_QUERY_TIMEOUT_SECONDS
