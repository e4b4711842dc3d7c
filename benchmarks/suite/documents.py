"""The table of the work other than payments, and the statements on it."""

import base64
import random
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Iterable, Sequence

import numpy

from suite.model import Run, System
from suite.payments import PaymentLoad, format_milliseconds

KEY_COUNT = 2**32
KEY_MULTIPLIER = 2654435761  # Odd, so that it permutes the keys.
MAX_RANDOM_KEY = 2**62
LOAD_SESSION_COUNT = 4
LOAD_CHUNK_SIZE = 4_000_000
BATCH_SESSION_COUNT = 16
BATCH_ROW_COUNT, BATCH_RATE = 250, 32
PURGE_ROW_COUNT, PURGE_RATE = 1500, 10


def generate_body(size: int) -> str:
    return base64.urlsafe_b64encode(random.randbytes(size))[:size].decode()


def scatter_key(index: int) -> int:
    return index * KEY_MULTIPLIER % KEY_COUNT


def format_key_selection(row_count: int) -> str:
    """A pgbench command that sets :key to the scatter_key of a random row."""
    return f"\\set key random(0, {row_count - 1}) * {KEY_MULTIPLIER} % {KEY_COUNT}\n"


def format_status_update(row_count: int) -> str:
    return format_key_selection(row_count) + "UPDATE documents SET status = status + 1 WHERE id = :key;"


def create_table(system: System, table: str = "documents") -> None:
    with system.connect() as connection:
        columns = "id bigint PRIMARY KEY, status integer, amount bigint, body text"
        connection.execute(f"CREATE TABLE {table} ({columns})")


def format_rows(keys: Iterable[int], body: str) -> bytes:
    return "".join(f"{key}\t0\t1\t{body}\n" for key in keys).encode()


def copy_chunks(system: System, table: str, chunks_by_session: Sequence[Iterable[bytes]]) -> None:
    """Each chunk is one transaction. The sessions are spread over the primary's instances."""

    def run_session(index: int) -> None:
        with system.connect("a", index) as connection:
            for chunk in chunks_by_session[index]:
                with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
                    copy.write(chunk)

    with ThreadPoolExecutor(len(chunks_by_session)) as executor:
        list(executor.map(run_session, range(len(chunks_by_session))))


def load_table(
    system: System,
    row_count: int,
    body_size: int,
    compute_key: Callable[[int], int] = scatter_key,
    table: str = "documents",
) -> None:
    """Creates `table` with rows that have the status 0 and the amount 1."""
    create_table(system, table)
    starts = range(0, row_count, LOAD_CHUNK_SIZE // body_size)

    def format_chunk(start: int) -> bytes:
        indexes = range(start, min(start + starts.step, row_count))
        return format_rows(map(compute_key, indexes), generate_body(body_size))

    parts = numpy.array_split(starts, LOAD_SESSION_COUNT)
    copy_chunks(system, table, [map(format_chunk, part.tolist()) for part in parts])
    system.wait_until_idle()


class PeriodicStatements:
    """Statements that start at a fixed rate in the measured time, on all instances of the primary in turn."""

    def __init__(self, run: Run, name: str, statements: list[str], expected_row_count: int) -> None:
        self.run = run
        self.name = name
        self.statements = statements
        self.expected_row_count = expected_row_count

    def run_session(self, load: PaymentLoad, first_index: int) -> list[float]:
        latencies = []
        with self.run.system.connect("a", first_index) as connection:
            for index in range(first_index, len(self.statements), BATCH_SESSION_COUNT):
                offset = index * self.run.duration / len(self.statements)
                load.sleep_until(offset)
                connection.execute(self.statements[index])
                latencies.append((time.monotonic() - load.measured_start_time - offset) * 1000)
        return latencies

    def run_statements(self, load: PaymentLoad) -> tuple[dict[str, str], bool]:
        """Returns the figures, and whether the table then has the expected number of rows."""
        with ThreadPoolExecutor(BATCH_SESSION_COUNT) as executor:
            results = executor.map(lambda index: self.run_session(load, index), range(BATCH_SESSION_COUNT))
            latencies = numpy.concatenate(list(results))
        load.sleep_until(self.run.duration)
        (row_count,) = self.run.system.fetch_row(f"SELECT count(*) FROM {self.name}_documents")
        figures = {f"{self.name}_ms": format_milliseconds(*numpy.percentile(latencies, [50, 100]))}
        return figures, row_count == self.expected_row_count


def prepare_batches(run: Run) -> PeriodicStatements:
    """A batch inserts rows of 2,000 characters, and updates as many accounts without changing a balance."""
    create_table(run.system, "batch_documents")
    statements = []
    for _ in range(round(run.duration * BATCH_RATE)):
        first_key = random.randrange(MAX_RANDOM_KEY)
        rows = ",".join(f"({first_key + index},0,1,repeat('x',2000))" for index in range(BATCH_ROW_COUNT))
        accounts = sorted(random.sample(range(1, run.account_count + 1), BATCH_ROW_COUNT))
        statements.append(
            f"INSERT INTO batch_documents VALUES {rows};"
            f"UPDATE accounts SET balance = balance + 0 WHERE account_id IN ({','.join(map(str, accounts))})"
        )
    return PeriodicStatements(run, "batch", statements, len(statements) * BATCH_ROW_COUNT)


def prepare_purges(run: Run) -> PeriodicStatements:
    """A purge deletes a key range of rows of 3,000 characters."""
    row_count = round(run.duration * PURGE_RATE) * PURGE_ROW_COUNT
    load_table(run.system, row_count + 1, 3000, int, "purge_documents")
    statements = [
        f"DELETE FROM purge_documents WHERE id >= {start} AND id < {start + PURGE_ROW_COUNT}"
        for start in range(0, row_count, PURGE_ROW_COUNT)
    ]
    return PeriodicStatements(run, "purge", statements, 1)
