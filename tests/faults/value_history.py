"""Records and checks a history of pipelined transactions that write, replace and delete values of many sizes.

A generation is the sequence of operations of one connection, with documents of its own. Each operation
follows from its generation and index and inserts both, so a snapshot's indexes determine its documents.
"""

import collections
import contextlib
import functools
import itertools
import multiprocessing
import os
import pickle
import random
import socket
import struct
import time
import traceback
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Callable, Iterable, NamedTuple, Sequence

import psycopg

from harness import Cluster

ACCOUNT_COUNT = 2000
DOCUMENTS_PER_GENERATION = 24
OPERATIONS_PER_GENERATION = 300
REFUSALS = {"40001", "57P03", "25006"}
ALL_BINARY = struct.pack("!2h", 1, 1)  # A list of format codes.
RANDOM_BYTES = random.Random(0).randbytes(2**21)
COMPRESSIBLE_BYTES = RANDOM_BYTES[: 2**20].hex().encode()
SCHEMA = """
    CREATE TABLE balances (account bigint PRIMARY KEY, balance bigint);
    CREATE TABLE operations (generation bigint, number bigint, PRIMARY KEY (generation, number));
    CREATE TABLE keyless_operations (generation bigint, number bigint);
    CREATE TABLE documents (generation bigint, id bigint, number bigint, content bytea,
                            PRIMARY KEY (generation, id))"""
UPSERT = """INSERT INTO documents VALUES ($1, $2, $3, $4) ON CONFLICT (generation, id)
    DO UPDATE SET number = excluded.number, content = excluded.content"""

Statement = tuple[str, Sequence[int | bytes]]
Row = list[bytes]


def encode_value(value: int | bytes) -> bytes:
    return struct.pack("!q", value) if isinstance(value, int) else value


def decode_integers(row: Row) -> tuple[int, ...]:
    return tuple(int.from_bytes(value, "big", signed=True) for value in row)


class Operation(NamedTuple):
    kind: str
    document_id: int
    content: memoryview
    source: int
    target: int


@functools.lru_cache(maxsize=20000)
def make_operation(generation: int, index: int) -> Operation:
    generator = random.Random(generation * OPERATIONS_PER_GENERATION + index)
    [max_size] = generator.choices([8, 300, 2500, 9000, 70000, 2**20], weights=[40, 80, 150, 200, 15, 1])
    start = generator.randrange(2**20)
    end = start + generator.randrange(max_size)
    return Operation(
        generator.choice(["write", "write", "write", "renumber", "delete"]),
        generator.randrange(DOCUMENTS_PER_GENERATION),
        memoryview(generator.choice([RANDOM_BYTES, COMPRESSIBLE_BYTES]))[start:end],
        generator.randrange(ACCOUNT_COUNT),
        generator.randrange(ACCOUNT_COUNT),
    )


def make_transaction(generation: int, index: int) -> list[Statement]:
    operation = make_operation(generation, index)
    key = [generation, operation.document_id]
    changes: dict[str, Statement] = {
        "write": (UPSERT, [*key, index, bytes(operation.content)]),
        "renumber": ("UPDATE documents SET number = $3 WHERE generation = $1 AND id = $2", [*key, index]),
        "delete": ("DELETE FROM documents WHERE generation = $1 AND id = $2", key),
    }
    transaction: list[Statement] = [
        ("UPDATE balances SET balance = balance - $2 WHERE account = $1", [operation.source, index + 1]),
        ("INSERT INTO operations VALUES ($1, $2)", [generation, index]),
        changes[operation.kind],
        ("UPDATE balances SET balance = balance + $2 WHERE account = $1", [operation.target, index + 1]),
    ]
    if generation % 4 == 0:
        transaction.append(("INSERT INTO keyless_operations VALUES ($1, $2)", [generation, index]))
    return transaction


def compute_documents(generation: int, indexes: Iterable[int]) -> list[Row]:
    """The rows (id, number, content) after the operations `indexes`, ordered by id."""
    documents: dict[int, tuple[int, memoryview]] = {}
    for index in sorted(indexes):
        kind, document_id, content, _, _ = make_operation(generation, index)
        if kind == "write":
            documents[document_id] = (index, content)
        elif kind == "delete":
            documents.pop(document_id, None)
        elif document_id in documents:
            documents[document_id] = (index, documents[document_id][1])
    return [
        [encode_value(document_id), encode_value(index), bytes(content)]
        for document_id, (index, content) in sorted(documents.items())
    ]


class WireSession:
    """Uses the extended protocol on a socket that libpq has authenticated. Sync ends each transaction."""

    def __init__(self, stack: contextlib.ExitStack, cluster: Cluster, instance: str, attributes: str) -> None:
        options = {"sslmode": "disable", "connect_timeout": 2, "target_session_attrs": attributes}
        connection = stack.enter_context(contextlib.closing(cluster.connect(instance, **options)))
        self.socket = stack.enter_context(socket.socket(fileno=socket.dup(connection.fileno())))
        self.socket.settimeout(15)
        self.input = stack.enter_context(self.socket.makefile("rb"))

    def send_transactions(self, transactions: Iterable[list[Statement]]) -> None:
        messages = []
        for transaction in transactions:
            for text, parameters in transaction:
                values = [struct.pack("!i", len(value)) + value for value in map(encode_value, parameters)]
                body = b"".join([bytes(2), ALL_BINARY, struct.pack("!h", len(values)), *values, ALL_BINARY])
                messages += [(b"P", f"\0{text}\0\0\0".encode()), (b"B", body), (b"E", bytes(5))]
            messages.append((b"S", b""))
        encodings = (struct.pack("!ci", kind, len(body) + 4) + body for kind, body in messages)
        self.socket.sendall(b"".join(encodings))

    def read_bytes(self, size: int) -> bytes:
        data = self.input.read(size)
        if len(data) < size:
            raise ConnectionResetError(f"the connection closed after {len(data)} of {size} bytes")
        return data

    def read_row(self) -> Row:
        column_count = int.from_bytes(self.read_bytes(2), "big")
        return [self.read_bytes(int.from_bytes(self.read_bytes(4), "big")) for _ in range(column_count)]

    def read_response(self) -> tuple[str | None, list[list[Row]]]:
        """The SQLSTATE of one transaction's error, and the rows of each of its statements."""
        sqlstate = None
        results: list[list[Row]] = [[]]
        while True:
            kind, size = struct.unpack("!ci", self.read_bytes(5))
            if kind == b"D":
                results[-1].append(self.read_row())
                continue
            body = self.read_bytes(size - 4)
            if kind == b"Z":
                return sqlstate, results[:-1]
            if kind == b"C":
                results.append([])
            elif kind == b"E":
                sqlstate = next(part[1:].decode() for part in body.split(b"\0") if part.startswith(b"C"))


class Snapshot(NamedTuple):
    instance: str
    is_on_primary: bool
    start_time: float
    end_time: float
    generation: int
    indexes: frozenset[int]


@dataclass
class ClientRecord:
    acknowledgement_times: dict[tuple[int, int], float] = field(default_factory=dict)
    refusals: set[tuple[int, int]] = field(default_factory=set)
    snapshots: list[Snapshot] = field(default_factory=list)
    violations: list[str] = field(default_factory=list)
    counts: collections.Counter[str] = field(default_factory=collections.Counter)

    def check_lookup(self, session: WireSession, generation: int, last_index: int) -> None:
        """Requires that exactly the operations up to `last_index` have committed."""
        document_id = make_operation(generation, last_index).document_id
        lookup = "SELECT id, number, content FROM documents WHERE generation = $1 AND id = $2"
        session.send_transactions([[(lookup, [generation, document_id])]])
        sqlstate, results = session.read_response()
        self.counts[f"lookups {sqlstate or 'read'}"] += 1
        indexes = (
            index
            for index in range(last_index + 1)
            if make_operation(generation, index).document_id == document_id
        )
        if sqlstate is None and results[0] != compute_documents(generation, indexes):
            self.violations.append(f"outdated lookup: {generation=} {last_index=}")

    def read_snapshot(self, session: WireSession, instance: str, generation: int) -> Snapshot | None:
        start_time = time.monotonic()
        transaction: list[Statement] = [
            ("SELECT pg_is_in_recovery()", []),
            ("SELECT number FROM operations WHERE generation = $1", [generation]),
            ("SELECT id, number, content FROM documents WHERE generation = $1 ORDER BY id", [generation]),
            ("SELECT sum(balance)::bigint FROM balances", []),
            ("SELECT pg_is_in_recovery()", []),
        ]
        session.send_transactions([transaction])
        sqlstate, results = session.read_response()
        self.counts[f"snapshots {sqlstate or 'read'}"] += 1
        if sqlstate:
            return None
        first_role, index_rows, documents, sum_rows, last_role = results
        indexes = frozenset(decode_integers(row)[0] for row in index_rows)
        is_on_primary = first_role == last_role == [[b"\0"]]
        snapshot = Snapshot(instance, is_on_primary, start_time, time.monotonic(), generation, indexes)
        if documents != compute_documents(generation, indexes) or sum_rows != [[encode_value(0)]]:
            self.violations.append(f"inconsistent snapshot: {snapshot}")
        self.snapshots.append(snapshot)
        return snapshot


class ValueRecorder:
    """Runs each client in a process of its own: `writer_count` writers, and one reader per instance."""

    def __init__(self, cluster: Cluster, output_directory: Path, writer_count: int, rate: int) -> None:
        self.cluster = cluster
        self.output_directory = output_directory
        self.operation_interval = writer_count / rate
        self.generation_count: Any = multiprocessing.Value("q", 0)
        self.stop_event = multiprocessing.Event()
        # Pairs of a site and a monotonic time. Reads on that site may go backwards across that time.
        self.disk_rollbacks: list[tuple[str, float]] = []
        with cluster.connect() as connection:
            connection.execute(SCHEMA)
            rows = ",".join(f"({account}, 0)" for account in range(ACCOUNT_COUNT))
            connection.execute(f"INSERT INTO balances VALUES {rows}")
            scn = connection.execute("SELECT last_commit_scn()").fetchall()[0][0]
        for instance in cluster.endpoints:
            with cluster.connect(instance) as connection:
                connection.execute(f"SELECT wait_for_scn({scn})")
        instances = list(cluster.endpoints)
        rotations = (instances[index:] + instances[:index] for index in range(writer_count))
        clients = [(self.write_generation, rotation) for rotation in rotations]
        clients += [(self.read_generations, [instance]) for instance in instances]
        self.processes = [
            multiprocessing.Process(target=self.run_client, args=(index, *client), daemon=True)
            for index, client in enumerate(clients)
        ]
        for process in self.processes:
            process.start()

    def run_client(
        self,
        client_index: int,
        run_session: Callable[[contextlib.ExitStack, str, ClientRecord], None],
        instances: list[str],
    ) -> None:
        record = ClientRecord()
        instance_cycle = itertools.cycle(instances)
        while not self.stop_event.is_set():
            try:
                with contextlib.ExitStack() as stack:
                    run_session(stack, next(instance_cycle), record)
            except (OSError, psycopg.OperationalError):
                time.sleep(0.2 / len(instances))
            except Exception:
                record.violations.append(traceback.format_exc())
                break
        (self.output_directory / f"client-{client_index}.pickle").write_bytes(pickle.dumps(record))
        # xdist may run tests on a thread that `threading` did not start. Python 3.11 ends its forks with 1.
        os._exit(0)

    def write_generation(self, stack: contextlib.ExitStack, instance: str, record: ClientRecord) -> None:
        session = WireSession(stack, self.cluster, instance, "read-write")
        peer = random.choice(self.cluster.get_endpoints(self.cluster.endpoints[instance].site)).name
        peer_session = WireSession(stack, self.cluster, peer, "read-write")
        with self.generation_count.get_lock():
            generation = self.generation_count.value
            self.generation_count.value += 1
        commit_count = 0
        remaining_indexes = iter(range(OPERATIONS_PER_GENERATION))
        while batch := list(itertools.islice(remaining_indexes, random.choice([1, 1, 4, 16]))):
            end_time = time.monotonic() + len(batch) * self.operation_interval
            record.counts["operations sent"] += len(batch)
            session.send_transactions(make_transaction(generation, index) for index in batch)
            for index in batch:
                sqlstate, _ = session.read_response()
                record.counts[f"operations {sqlstate or 'acknowledged'}"] += 1
                if sqlstate is None:
                    record.acknowledgement_times[generation, index] = time.monotonic()
                    commit_count += 1
                elif sqlstate in REFUSALS:
                    record.refusals.add((generation, index))
            if commit_count <= batch[-1] or self.stop_event.is_set():
                return
            record.check_lookup(peer_session, generation, batch[-1])
            time.sleep(max(0, end_time - time.monotonic()))

    def read_generations(self, stack: contextlib.ExitStack, instance: str, record: ClientRecord) -> None:
        session = WireSession(stack, self.cluster, instance, "any")
        while not self.stop_event.is_set():
            generations = range(max(1, self.generation_count.value))
            all_or_newest = random.choice([generations, generations[-6:]])
            record.read_snapshot(session, instance, random.choice(all_or_newest))
            time.sleep(0.1)

    def stop_clients(self) -> None:
        self.stop_event.set()
        for process in self.processes:
            process.join()

    def check_history(self, primary: str) -> collections.Counter[str]:
        """Stops the clients, checks their records against the final rows, and returns their counts."""
        self.stop_clients()
        assert not any(process.exitcode for process in self.processes)
        with self.cluster.connect(f"{primary}.1") as connection:
            connection.execute(f"INSERT INTO balances VALUES ({ACCOUNT_COUNT}, 0)")
            scn = connection.execute("SELECT last_commit_scn()").fetchall()[0][0]
            operations = sorted(connection.execute("SELECT * FROM operations").fetchall())
            keyless_operations = sorted(connection.execute("SELECT * FROM keyless_operations").fetchall())
            balances = dict(connection.execute("SELECT * FROM balances").fetchall())
        assert keyless_operations == [operation for operation in operations if operation[0] % 4 == 0]
        final_indexes: dict[int, set[int]] = collections.defaultdict(set)
        for generation, index in operations:
            final_indexes[generation].add(index)
            balances[make_operation(generation, index).source] += index + 1
            balances[make_operation(generation, index).target] -= index + 1
        assert not any(balances.values()), "the balances differ from the sums of the operations"
        records = [pickle.loads(path.read_bytes()) for path in self.output_directory.glob("client-*.pickle")]
        records.append(self.read_final_documents(scn, final_indexes))
        acknowledgement_times: dict[int, dict[int, float]] = collections.defaultdict(dict)
        for record in records:
            assert not record.violations, record.violations[:3]
            assert not record.refusals.intersection(operations), "a refused operation exists"
            for (generation, index), acknowledgement_time in record.acknowledgement_times.items():
                assert index in final_indexes[generation], f"lost commit: {generation=} {index=}"
                acknowledgement_times[generation][index] = acknowledgement_time
        previous_snapshots: dict[tuple[str, int], Snapshot] = {}
        for snapshot in (snapshot for record in records for snapshot in record.snapshots):
            assert snapshot.indexes <= final_indexes[snapshot.generation], f"read of lost data: {snapshot}"
            if snapshot.is_on_primary:
                times = acknowledgement_times[snapshot.generation]
                for index in times.keys() - snapshot.indexes:
                    assert times[index] > snapshot.start_time, f"stale read: {index=} {snapshot}"
            previous = previous_snapshots.get((snapshot.instance, snapshot.generation), snapshot)
            assert previous.indexes <= snapshot.indexes or any(
                site == self.cluster.endpoints[snapshot.instance].site
                and previous.start_time < rollback_time < snapshot.end_time
                for site, rollback_time in self.disk_rollbacks
            ), f"a read went backwards: {previous} {snapshot}"
            previous_snapshots[snapshot.instance, snapshot.generation] = snapshot
        counts = sum((record.counts for record in records), collections.Counter[str]())
        assert not [name for name in counts if name.endswith(("XX000", "XX001", "23505"))], counts
        return counts

    def read_final_documents(self, scn: int, final_indexes: dict[int, set[int]]) -> ClientRecord:
        record = ClientRecord()
        for instance in (name for name in self.cluster.endpoints if name.endswith(".1")):
            with contextlib.ExitStack() as stack:
                stack.enter_context(self.cluster.connect(instance)).execute(f"SELECT wait_for_scn({scn})")
                session = WireSession(stack, self.cluster, instance, "any")
                for generation, indexes in final_indexes.items():
                    snapshot = record.read_snapshot(session, instance, generation)
                    assert snapshot, f"a read failed: {instance=} {record.counts}"
                    assert snapshot.indexes == indexes, f"the sites differ: {snapshot}"
        return record
