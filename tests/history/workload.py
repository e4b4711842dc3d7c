"""The SQL of the checker's own payments and reads."""

import hashlib
import secrets

from history.model import READ_DEPTH, Payment, StoredPayment
from history.session import Rows, Session

SHARED_ACCOUNT_COUNT = 6
# Unused accounts separate the used ones, so that each has its own page and payments can be independent.
ACCOUNT_SPACING = 600
SEQUENCE_LIMIT = 10**9


def encode_payment_id(writer: int, sequence: int) -> int:
    """Descends with `sequence`, so that an ascending scan of a writer's range starts at its newest
    payment.
    """
    return (writer + 1) * SEQUENCE_LIMIT - sequence


def decode_payment_id(payment_id: int) -> tuple[int, int]:
    return payment_id // SEQUENCE_LIMIT, SEQUENCE_LIMIT - payment_id % SEQUENCE_LIMIT


def generate_message(payment_id: int, size: int) -> str:
    return hashlib.shake_128(str(payment_id).encode()).hexdigest(size // 2)


def parse_column(rows: Rows) -> list[int]:
    return [int(str(row[0])) for row in rows]


class Workload:
    """Each writer has two private accounts after the shared ones."""

    def __init__(self, writer_count: int) -> None:
        suffix = secrets.token_hex(4)
        self.accounts_table = f"history_accounts_{suffix}"
        self.payments_table = f"history_payments_{suffix}"
        self.writer_count = writer_count
        self.account_count = SHARED_ACCOUNT_COUNT + 2 * writer_count
        self.balances_query = self.format_balances_query(list(range(self.account_count)))
        self.newest_payments_query = "".join(
            f"SELECT payment_id FROM {self.payments_table} WHERE {self.format_writer_condition(writer)} "
            f"ORDER BY payment_id LIMIT {READ_DEPTH};"
            for writer in range(writer_count)
        )

    def format_writer_condition(self, writer: int) -> str:
        return f"payment_id BETWEEN {writer * SEQUENCE_LIMIT} AND {(writer + 1) * SEQUENCE_LIMIT - 1}"

    def format_balances_query(self, accounts: list[int]) -> str:
        account_ids = ", ".join(str(account * ACCOUNT_SPACING) for account in accounts)
        condition = f"account_id IN ({account_ids})"
        return f"SELECT balance FROM {self.accounts_table} WHERE {condition} ORDER BY account_id;"

    def create_tables(self, session: Session) -> None:
        """Can be repeated after an unknown outcome."""
        session.execute_query(
            f"CREATE TABLE IF NOT EXISTS {self.accounts_table} (account_id bigint PRIMARY KEY, "
            "balance bigint NOT NULL)"
        )
        for account in range(self.account_count):
            account_ids = range(account * ACCOUNT_SPACING, (account + 1) * ACCOUNT_SPACING)
            values = ",".join(f"({account_id},0)" for account_id in account_ids)
            session.execute_query(f"INSERT INTO {self.accounts_table} VALUES {values} ON CONFLICT DO NOTHING")
        # Created last, so that a snapshot with this table has every account.
        session.execute_query(
            f"CREATE TABLE IF NOT EXISTS {self.payments_table} (payment_id bigint PRIMARY KEY, "
            "debtor bigint NOT NULL, creditor bigint NOT NULL, amount bigint NOT NULL, message text NOT NULL)"
        )

    def execute_payment(self, session: Session, payment: Payment, is_interactive: bool) -> None:
        """An interactive payment reads both balances and, in a second round trip, writes absolute values."""
        payment_id = encode_payment_id(*payment.key)
        deltas = dict(sorted({payment.debtor: -payment.amount, payment.creditor: payment.amount}.items()))
        query = "BEGIN ISOLATION LEVEL REPEATABLE READ;" if is_interactive else "BEGIN;"
        old_balances = ["balance"] * 2
        if is_interactive:
            rows = session.execute_query(query + self.format_balances_query(list(deltas)))[0]
            old_balances = [str(balance) for balance in parse_column(rows)]
            query = ""
        query += (
            f"INSERT INTO {self.payments_table} VALUES ({payment_id}, {payment.debtor}, {payment.creditor}, "
            f"{payment.amount}, '{generate_message(payment_id, payment.message_size)}');"
        )
        for (account, delta), old_balance in zip(deltas.items(), old_balances, strict=True):
            query += (
                f"UPDATE {self.accounts_table} SET balance = {old_balance} + {delta} "
                f"WHERE account_id = {account * ACCOUNT_SPACING};"
            )
        session.execute_query(query + "COMMIT")

    def read_final_state(
        self, session: Session, message_sizes: dict[tuple[int, int], int]
    ) -> tuple[list[StoredPayment], list[int]]:
        balance_rows, payment_rows = session.execute_query(
            f"BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; {self.balances_query}"
            f"SELECT payment_id, debtor, creditor, amount, message FROM {self.payments_table}; COMMIT",
            timeout=120,
        )
        payments = []
        for *numbers, message in payment_rows:
            payment_id, debtor, creditor, amount = (int(str(number)) for number in numbers)
            key = decode_payment_id(payment_id)
            is_message_correct = message == generate_message(payment_id, message_sizes.get(key, 0))
            payments.append(StoredPayment(*key, debtor, creditor, amount, is_message_correct))
        return payments, parse_column(balance_rows)
