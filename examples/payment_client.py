#!/usr/bin/python3
"""Makes each payment exactly once, through conflicts, outages and failovers.

Usage: payment_client.py postgresql://HOST:PORT,HOST:PORT/redoguard, with PGUSER and PGPASSWORD.
Each input line is "PAYMENT_ID DEBTOR_ID CREDITOR_ID AMOUNT". It calls the function of post_payment.sql.
It prints "paid PAYMENT_ID" for each payment. It reports a rejected line, continues, and then exits with 1.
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
        # The function has no further effect if an attempt with an unknown outcome has committed.
        with limit_response_time(self.connection):
            self.connection.execute(
                "SELECT post_payment(%s::bigint, %s::bigint, %s::bigint, %s::bigint)",
                (payment_id, debtor_id, creditor_id, amount),
            )


def main() -> int:
    if len(sys.argv) != 2:
        print(__doc__, file=sys.stderr)
        return 2
    client = PaymentClient(sys.argv[1])
    exit_status = 0
    for line_number, line in enumerate(sys.stdin, 1):
        fields = line.removeprefix("\ufeff").split()
        if not fields:
            continue
        try:
            if len(fields) != 4:
                raise ValueError("expected PAYMENT_ID DEBTOR_ID CREDITOR_ID AMOUNT")
            payment_id, debtor_id, creditor_id, amount = map(int, fields)
            client.make_payment(payment_id, debtor_id, creditor_id, amount)
            print("paid", payment_id, flush=True)
        except (ValueError, psycopg.DataError, psycopg.IntegrityError) as error:
            print(f"rejected line {line_number}: {error}", file=sys.stderr)
            exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
