"""A simple-protocol session with timeouts, which psycopg's blocking interface lacks."""

import contextlib
import select
import threading
import time
from typing import Mapping

import psycopg
from psycopg import pq

from harness import Endpoint

Rows = list[list[str | None]]


class QueryError(Exception):
    """`sqlstate` is empty if the connection failed or timed out."""

    def __init__(self, sqlstate: str, message: str) -> None:
        super().__init__(f"{sqlstate} {message}")
        self.sqlstate = sqlstate
        self.message = message


class Session:
    def __init__(
        self, endpoint: Endpoint, environment: Mapping[str, str], stop_event: threading.Event | None = None
    ) -> None:
        self.endpoint = endpoint
        self.stop_event = stop_event or threading.Event()
        self.connection: pq.abc.PGconn | None = None
        self.connection_string = psycopg.conninfo.make_conninfo(
            host=endpoint.host,
            port=endpoint.port,
            gssencmode="disable",
            user=environment.get("PGUSER"),
            password=environment.get("PGPASSWORD"),
            dbname=environment.get("PGDATABASE"),
        )

    def __enter__(self) -> "Session":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close_connection()

    def close_connection(self) -> None:
        if self.connection is not None:
            self.connection.finish()
        self.connection = None

    def wait_for_socket(self, connection: pq.abc.PGconn, events: int, deadline: float) -> None:
        poller = select.poll()
        poller.register(connection.socket, events)
        while not poller.poll(100):
            if time.monotonic() >= deadline or self.stop_event.is_set():
                raise psycopg.OperationalError("timeout")

    def open_connection(self, timeout: float = 5.0) -> pq.abc.PGconn:
        """Does nothing if the session is connected."""
        if self.connection is not None:
            return self.connection
        deadline = time.monotonic() + timeout
        connection = self.connection = pq.PGconn.connect_start(self.connection_string.encode())
        try:
            status: int = pq.PollingStatus.WRITING
            while status != pq.PollingStatus.OK:
                if status == pq.PollingStatus.FAILED:
                    raise psycopg.OperationalError(pq.error_message(connection))
                is_reading = status == pq.PollingStatus.READING
                self.wait_for_socket(connection, select.POLLIN if is_reading else select.POLLOUT, deadline)
                status = connection.connect_poll()
            connection.nonblocking = 1
        except psycopg.OperationalError as error:
            self.close_connection()
            raise QueryError("", f"{self.endpoint.name}: {error}") from None
        return connection

    def receive_results(self, connection: pq.abc.PGconn, deadline: float) -> list[pq.abc.PGresult]:
        results: list[pq.abc.PGresult] = []
        while True:
            while (has_output := connection.flush()) or connection.is_busy():
                self.wait_for_socket(
                    connection, select.POLLIN | (select.POLLOUT if has_output else 0), deadline
                )
                connection.consume_input()
            result = connection.get_result()
            if result is None:
                return results
            results.append(result)

    def execute_query(self, query: str, timeout: float = 10.0) -> list[Rows]:
        """Returns the rows of each statement that has a result set. After an error no transaction is open."""
        connection = self.open_connection()
        try:
            connection.send_query(query.encode())
            results = self.receive_results(connection, time.monotonic() + timeout)
        except psycopg.OperationalError as error:
            self.close_connection()
            raise QueryError("", f"{self.endpoint.name}: {error}") from None
        for result in results:
            if result.status == pq.ExecStatus.FATAL_ERROR:
                sqlstate = (result.error_field(pq.DiagnosticField.SQLSTATE) or b"").decode()
                message = pq.error_message(result)
                if connection.status != pq.ConnStatus.OK:
                    self.close_connection()
                elif connection.transaction_status != pq.TransactionStatus.IDLE:
                    with contextlib.suppress(QueryError):
                        self.execute_query("ROLLBACK", timeout)
                raise QueryError(sqlstate, message)
        return [decode_rows(result) for result in results if result.status == pq.ExecStatus.TUPLES_OK]

    def query_value(self, query: str, timeout: float = 10.0) -> str | None:
        return self.execute_query(query, timeout)[-1][0][0]


def decode_rows(result: pq.abc.PGresult) -> Rows:
    columns = range(result.nfields)
    values = ([result.get_value(row, column) for column in columns] for row in range(result.ntuples))
    return [[None if value is None else value.decode() for value in row] for row in values]
