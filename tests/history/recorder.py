"""Clients on every instance, primary or not, that record what they send and receive."""

import contextlib
import functools
import itertools
import random
import threading
import time
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Callable, Iterable, Mapping, TypeVar

from harness import Endpoint, wait_until
from history.model import ACKNOWLEDGED, DUPLICATE, REFUSED, ClientError, History, Payment, Read
from history.session import QueryError, Session
from history.workload import SHARED_ACCOUNT_COUNT, Workload, decode_payment_id, parse_column

Value = TypeVar("Value")

MESSAGE_SIZES = [40] * 20 + [4000] * 19 + [40000]
INTERACTIVE_SHARE = 0.25
ERROR_DELAY = 0.05
MAX_LAG = 0.5


def is_outcome_unknown(sqlstate: str) -> bool:
    return sqlstate == "" or sqlstate.startswith("08") or sqlstate in ("57P01", "57P02")


class Recorder:
    """Runs a reader and two writers on each endpoint: one on accounts that all share, one on its own
    accounts.

    Writers stay on their instance through every role change, so a deposed primary keeps receiving writes.
    `interval` is the mean pause of each client. Without `has_scn_functions` the SQL also runs on PostgreSQL.
    """

    def __init__(
        self,
        endpoints: Iterable[Endpoint],
        environment: Mapping[str, str],
        seed: int = 1,
        interval: float = 0.03,
        has_scn_functions: bool = True,
    ) -> None:
        self.endpoints = list(endpoints)
        self.environment = environment
        self.seed = seed
        self.interval = interval
        self.has_scn_functions = has_scn_functions
        self.workload = Workload(writer_count=2 * len(self.endpoints))
        self.history = History(self.workload.writer_count, self.workload.account_count)
        self.history.wall_clock_offset = time.time() - time.monotonic()
        self.stop_event = threading.Event()
        # The writers of these instances start no payment.
        self.idle_instances: set[str] = set()
        self.executor = ThreadPoolExecutor(max_workers=3 * len(self.endpoints))
        self.clients: list[Future[None]] = []

    def __enter__(self) -> "Recorder":
        self.run_on_primary(self.workload.create_tables)
        for index, endpoint in enumerate(self.endpoints):
            self.clients += [
                self.executor.submit(self.run_reader, endpoint),
                self.executor.submit(self.run_writer, endpoint, 2 * index),
                self.executor.submit(self.run_writer, endpoint, 2 * index + 1),
            ]
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop_clients()

    def stop_clients(self) -> None:
        self.stop_event.set()
        self.executor.shutdown()
        for client in self.clients:
            client.result()

    def get_writer(self, instance: str, is_shared: bool) -> int:
        return 2 * [endpoint.name for endpoint in self.endpoints].index(instance) + (0 if is_shared else 1)

    def run_on_primary(self, action: Callable[[Session], Value]) -> Value:
        """Repeats `action` on each endpoint that claims to be a primary until it succeeds."""
        endpoints = itertools.cycle(self.endpoints)

        def try_next_endpoint() -> tuple[Value] | None:
            with Session(next(endpoints), self.environment) as session:
                session.open_connection(timeout=1)
                return (
                    (action(session),) if session.query_value("SELECT pg_is_in_recovery()") == "f" else None
                )

        return wait_until(try_next_endpoint, "a working primary", ignored=(QueryError,))[0]

    def finish_history(self) -> History:
        """Stops the clients and reads the final state from the primary."""
        self.stop_clients()
        message_sizes = {payment.key: payment.message_size for payment in self.history.payments}
        read_final_state = functools.partial(self.workload.read_final_state, message_sizes=message_sizes)
        self.history.final_payments, self.history.final_balances = self.run_on_primary(read_final_state)
        return self.history

    def record_error(self, session: Session, is_write: bool, error: QueryError) -> None:
        if error.sqlstate:
            client_error = ClientError(
                session.endpoint.name, time.monotonic(), is_write, error.sqlstate, error.message
            )
            self.history.errors.append(client_error)
        self.stop_event.wait(ERROR_DELAY)

    def wait_for_connection(self, session: Session) -> bool:
        """False once the recorder stops."""
        while not self.stop_event.is_set():
            try:
                session.open_connection()
                return True
            except QueryError:
                self.stop_event.wait(ERROR_DELAY)
        return False

    def run_writer(self, endpoint: Endpoint, writer: int) -> None:
        generator = random.Random(f"{self.seed} {writer}")
        first_private_account = SHARED_ACCOUNT_COUNT + 2 * writer
        is_shared = writer % 2 == 0
        accounts = (
            range(SHARED_ACCOUNT_COUNT) if is_shared else [first_private_account, first_private_account + 1]
        )
        sequences = itertools.count(1)
        with Session(endpoint, self.environment, self.stop_event) as session:
            while self.wait_for_connection(session):
                if endpoint.name not in self.idle_instances:
                    debtor, creditor = generator.sample(accounts, 2)
                    now = time.monotonic()
                    payment = Payment(
                        writer,
                        next(sequences),
                        endpoint.name,
                        debtor,
                        creditor,
                        generator.randrange(1, 10**6),
                        generator.choice(MESSAGE_SIZES),
                        start_time=now,
                        send_time=now,
                        finish_time=now,
                    )
                    self.history.payments.append(payment)
                    self.resolve_payment(
                        session, payment, is_shared and generator.random() < INTERACTIVE_SHARE
                    )
                self.stop_event.wait(generator.uniform(0, 2 * self.interval))

    def resolve_payment(self, session: Session, payment: Payment, is_interactive: bool) -> None:
        """Sends `payment` until its outcome is definite or the recorder stops."""
        may_have_committed = False
        while self.wait_for_connection(session):
            payment.send_time = time.monotonic()
            try:
                self.workload.execute_payment(session, payment, is_interactive)
            except QueryError as error:
                payment.finish_time = time.monotonic()
                if error.sqlstate == "23505" and may_have_committed:
                    payment.outcome = DUPLICATE
                    return
                may_have_committed |= is_outcome_unknown(error.sqlstate)
                if not may_have_committed:
                    payment.outcome = REFUSED
                self.record_error(session, True, error)
                if may_have_committed:
                    continue
                return
            payment.finish_time = time.monotonic()
            payment.outcome = ACKNOWLEDGED
            if self.has_scn_functions:
                with contextlib.suppress(QueryError):
                    payment.scn = int(str(session.query_value("SELECT last_commit_scn()")))
            return

    def run_reader(self, endpoint: Endpoint) -> None:
        generator = random.Random(f"{self.seed} {endpoint.name}")
        with Session(endpoint, self.environment, self.stop_event) as session:
            while self.wait_for_connection(session):
                max_lag = MAX_LAG if self.has_scn_functions and generator.random() < 0.3 else None
                try:
                    self.history.reads.append(self.read_snapshot(session, max_lag))
                except QueryError as error:
                    self.record_error(session, False, error)
                self.stop_event.wait(generator.uniform(0, 4 * self.interval))

    def read_snapshot(self, session: Session, max_lag: float | None) -> Read:
        start_time = time.monotonic()
        # The role is read before the snapshot is taken; a session does not survive a demotion.
        query = f"SET max_standby_lag = {int((max_lag or 0) * 1000)};" if self.has_scn_functions else ""
        is_primary = session.query_value(query + "SELECT pg_is_in_recovery()") == "f"
        scn_expression = "current_scn()" if self.has_scn_functions else "0"
        balance_rows, *payment_rows, scn_rows = session.execute_query(
            f"BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {self.workload.balances_query}"
            f"{self.workload.newest_payments_query} SELECT {scn_expression}; COMMIT"
        )
        sequences = [[decode_payment_id(value)[1] for value in parse_column(rows)] for rows in payment_rows]
        scn = parse_column(scn_rows)[0] if self.has_scn_functions else None
        return Read(
            session.endpoint.name,
            start_time,
            time.monotonic(),
            is_primary,
            sequences,
            parse_column(balance_rows),
            scn,
            max_lag,
        )
