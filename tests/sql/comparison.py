"""Runs each statement on RedoGuard and on PostgreSQL and compares everything that a client sees."""

import re
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any, Sequence

import psycopg
from psycopg.pq import DiagnosticField, ExecStatus

UNSUPPORTED = "0A000"
BINARY_FORMAT = 1
FIRST_USER_OID = 16384  # Each server chooses the OIDs from here on.
CONDITIONAL_EXPRESSION = re.compile(rb"CASE |coalesce\(")
ERROR_FIELDS = (DiagnosticField.TABLE_NAME, DiagnosticField.COLUMN_NAME, DiagnosticField.CONSTRAINT_NAME)
UNIQUE_VIOLATION_FIELDS = (*ERROR_FIELDS, DiagnosticField.MESSAGE_PRIMARY, DiagnosticField.MESSAGE_DETAIL)


@dataclass(frozen=True)
class Outcome:
    sqlstate: str | None = None
    message: str = field(default="", compare=False)
    command_tag: bytes | None = None
    parameter_types: tuple[int, ...] = ()
    columns: tuple[tuple[bytes | None, int, int], ...] = ()  # Name, type OID and type modifier.
    rows: tuple[tuple[bytes | None, ...], ...] = ()
    error_fields: tuple[bytes | None, ...] = ()


def read_statements(name: str) -> list[str]:
    """One statement per line."""
    lines = (Path(__file__).parent / name).read_text(encoding="utf-8").splitlines()
    return [line for line in lines if line and not line.startswith("--")]


def read_outcome(result: Any) -> Outcome:
    if result.status == ExecStatus.FATAL_ERROR:
        sqlstate = result.error_field(DiagnosticField.SQLSTATE)
        assert sqlstate, result.error_message
        fields = UNIQUE_VIOLATION_FIELDS if sqlstate == b"23505" else ERROR_FIELDS
        message = result.error_message.decode(errors="replace")
        return Outcome(sqlstate.decode(), message, error_fields=tuple(map(result.error_field, fields)))
    columns = range(result.nfields)
    return Outcome(
        command_tag=result.command_status,
        columns=tuple(
            (result.fname(index), min(result.ftype(index), FIRST_USER_OID), result.fmod(index))
            for index in columns
        ),
        rows=tuple(tuple(result.get_value(row, index) for index in columns) for row in range(result.ntuples)),
    )


def run_simple_query(connection: Any, query: bytes, copy_data: bytes) -> Outcome:
    connection.send_query(query)
    outcome = Outcome()
    copied_rows = []
    while (result := connection.get_result()) is not None:
        if result.status == ExecStatus.COPY_IN:
            connection.put_copy_data(copy_data)
            connection.put_copy_end()
        elif result.status == ExecStatus.COPY_OUT:
            while (chunk := connection.get_copy_data(0))[0] >= 0:
                copied_rows.append((bytes(chunk[1]),))
        else:
            outcome = read_outcome(result)
    if CONDITIONAL_EXPRESSION.search(query):
        # PostgreSQL reports these modifiers after it has removed unreachable branches. Those of a prepared
        # statement are from before that, and are compared.
        outcome = replace(outcome, columns=tuple((name, oid, -1) for name, oid, _ in outcome.columns))
    return replace(outcome, rows=tuple(copied_rows)) if copied_rows and not outcome.sqlstate else outcome


def run_prepared_statement(
    connection: Any, query: bytes, parameters: Sequence[bytes | None], parameter_format: int
) -> Outcome:
    """Leaves all parameter types to the server, and asks for binary results."""
    outcome = read_outcome(connection.prepare(b"", query))
    if outcome.sqlstate:
        return outcome
    description = connection.describe_prepared(b"")
    result = connection.exec_prepared(b"", parameters, [parameter_format] * len(parameters), BINARY_FORMAT)
    types = tuple(description.param_type(index) for index in range(description.nparams))
    outcome = read_outcome(result)
    if outcome.sqlstate:
        return outcome
    return replace(outcome, parameter_types=types, columns=read_outcome(description).columns)


class Comparison:
    """Collects differences, so that one run shows all of them."""

    def __init__(self, actual: psycopg.Connection[Any], expected: psycopg.Connection[Any]) -> None:
        self.connections = (actual.pgconn, expected.pgconn)
        for connection in self.connections:
            connection.nonblocking = 0
        self.differences: list[str] = []
        self.success_count = 0

    def compare_statement(
        self,
        query: str,
        parameters: Sequence[str | bytes | None] | None = None,
        *,
        copy_data: bytes = b"",
        is_ordered: bool = False,
        may_be_unsupported: bool = False,
        compares_error_fields: bool = False,
    ) -> Outcome:
        """Uses the simple protocol if `parameters` is None. Parameters of type bytes are sent as binary."""
        if parameters is None:
            outcomes = [
                run_simple_query(connection, query.encode(), copy_data) for connection in self.connections
            ]
        else:
            is_binary = any(isinstance(parameter, bytes) for parameter in parameters)
            values = [value.encode() if isinstance(value, str) else value for value in parameters]
            outcomes = [
                run_prepared_statement(connection, query.encode(), values, int(is_binary))
                for connection in self.connections
            ]
        if not is_ordered:
            outcomes = [replace(outcome, rows=tuple(sorted(outcome.rows, key=repr))) for outcome in outcomes]
        if not compares_error_fields:
            outcomes = [replace(outcome, error_fields=()) for outcome in outcomes]
        actual, expected = outcomes
        self.success_count += actual.sqlstate is None
        if actual != expected and not (may_be_unsupported and actual.sqlstate == UNSUPPORTED):
            self.differences.append(
                f"{query}\n  {parameters=} {copy_data=}\n  {actual=!s:.600}\n  {expected=!s:.600}"
            )
        return actual

    def compare_protocols(self, query: str, **options: Any) -> None:
        """For a statement without effects: literals become parameters only in the simple protocol."""
        self.compare_statement(query, **options)
        self.compare_statement(query, [], **options)

    def run_setup(self, *queries: str) -> None:
        for query in queries:
            outcome = self.compare_statement(query)
            assert outcome.sqlstate is None, f"{query}: {outcome.message}"

    def assert_no_difference(self, minimum_success_count: int) -> None:
        assert not self.differences, f"{len(self.differences)} differences:\n" + "\n".join(
            self.differences[:25]
        )
        assert self.success_count >= minimum_success_count, f"success_count={self.success_count}"
