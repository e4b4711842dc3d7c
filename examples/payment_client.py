#!/usr/bin/python3
"""Makes each payment exactly once, through conflicts, outages and failovers.

Usage: payment_client.py postgresql://HOST:PORT,HOST:PORT/redoguard, with PGUSER and PGPASSWORD.
Each input line is "PAYMENT_ID DEBTOR_ID CREDITOR_ID AMOUNT". The tables are those of workloads/schema.sql.
"""

import contextlib
import os
import socket
import sys
import threading
import time
from typing import Any, Iterator

import psycopg
from psycopg.conninfo import conninfo_to_dict

RETRY_TIMEOUT_SECONDS = 120
RETRY_DELAY_SECONDS = 0.1
RESPONSE_TIMEOUT_SECONDS = 30
SERIALIZATION_FAILURE = "40001"
# Outcome unknown (08P01 through PgBouncer), no standby, session closed by a role change, not the primary,
# a lost snapshot, a shared memory limit, and a lost or refused connection.
RECONNECT_STATES = ("08007", "08P01", "57P03", "57P01", "25006", "72000", "53200", None)


@contextlib.contextmanager
def limit_response_time(connection: psycopg.Connection[Any]) -> Iterator[None]:
    """Breaks the connection after RESPONSE_TIMEOUT_SECONDS. libpq waits forever for a paused server."""
    with socket.socket(fileno=os.dup(connection.fileno())) as server_socket:
        timer = threading.Timer(RESPONSE_TIMEOUT_SECONDS, server_socket.shutdown, [socket.SHUT_RDWR])
        timer.start()
        try:
            yield
        finally:
            timer.cancel()
            timer.join()


class PaymentClient:
    def __init__(self, address: str) -> None:
        self.parameters = conninfo_to_dict(address, target_session_attrs="read-write", connect_timeout=2)
        self.connection: psycopg.Connection[Any] | None = None

    def make_payment(self, payment_id: int, debtor_id: int, creditor_id: int, amount: int) -> None:
        """Returns once the payment is committed and protected, by this call or an earlier attempt."""
        deadline = time.monotonic() + RETRY_TIMEOUT_SECONDS
        while True:
            try:
                return self.run_transaction(payment_id, debtor_id, creditor_id, amount)
            except psycopg.DatabaseError as error:
                is_conflict = error.sqlstate == SERIALIZATION_FAILURE
                if time.monotonic() > deadline or not (is_conflict or error.sqlstate in RECONNECT_STATES):
                    raise
                print(f"retrying payment_id={payment_id} sqlstate={error.sqlstate}", file=sys.stderr)
                if not is_conflict:
                    if self.connection:
                        self.connection.close()
                    time.sleep(RETRY_DELAY_SECONDS)

    def open_connection(self) -> psycopg.Connection[Any]:
        try:
            return psycopg.connect(autocommit=True, **self.parameters)
        finally:
            # psycopg does not move past a silent host, so the next attempt starts with another one.
            for name in self.parameters.keys() & {"host", "hostaddr", "port"}:
                first_value, *other_values = self.parameters[name].split(",")
                self.parameters[name] = ",".join([*other_values, first_value])

    def run_transaction(self, payment_id: int, debtor_id: int, creditor_id: int, amount: int) -> None:
        if self.connection is None or self.connection.closed:
            self.connection = self.open_connection()
        with limit_response_time(self.connection), self.connection.transaction():
            # The primary key resolves an unknown outcome: no row is inserted if an earlier attempt committed.
            inserted = self.connection.execute(
                "INSERT INTO payments (payment_id, debtor_id, creditor_id, amount, message)"
                " VALUES (%s, %s, %s, %s, '') ON CONFLICT DO NOTHING",
                (payment_id, debtor_id, creditor_id, amount),
            )
            if inserted.rowcount == 1:
                update = "UPDATE accounts SET balance = balance + %s WHERE account_id = %s"
                self.connection.execute(update, (-amount, debtor_id))
                self.connection.execute(update, (amount, creditor_id))


def main() -> None:
    client = PaymentClient(sys.argv[1])
    for line in sys.stdin:
        payment_id, debtor_id, creditor_id, amount = map(int, line.split())
        client.make_payment(payment_id, debtor_id, creditor_id, amount)
        print("paid", payment_id, flush=True)


if __name__ == "__main__":
    main()
