import contextlib
import resource
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable

import psycopg
import pytest

from drivers.wire import WireClient, make_bind, make_execute, make_message, make_parse, make_query
from harness import Cluster
from harness.bench import BenchRun


@pytest.mark.slow
def test_4000_connections_are_served(shared_cluster: Cluster) -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(4) as pool:
        connections = list(pool.map(lambda _: stack.enter_context(shared_cluster.connect()), range(4000)))
        for index, connection in enumerate(connections):
            # Through libpq, because psycopg waits with select(), which stops at descriptor 1023.
            assert connection.pgconn.exec_(b"SELECT %d" % index).get_value(0, 0) == b"%d" % index


def test_clients_that_do_not_read_or_finish_block_nobody(shared_cluster: Cluster) -> None:
    endpoint = shared_cluster.endpoints["a.1"]
    with shared_cluster.connect() as connection, contextlib.ExitStack() as stack:
        connection.execute("CREATE TABLE limits_rows (id int PRIMARY KEY)")
        rows = ", ".join(f"({index})" for index in range(2000))
        connection.execute(f"INSERT INTO limits_rows VALUES {rows}")
        # More of each kind than the instance has session threads. Each result has 2 GB.
        for _ in range(4):
            stack.enter_context(socket.create_connection((endpoint.host, endpoint.port))).sendall(b"\0\0")
            writer = stack.enter_context(WireClient(shared_cluster.connect()))
            writer.socket.sendall(b"Q" + struct.pack("!I", 10**8))
            reader = stack.enter_context(WireClient(shared_cluster.connect()))
            reader.socket.sendall(make_query(f"SELECT '{'x' * 10**6}' FROM limits_rows"))
            assert reader.input.read(1) == b"T"
        assert connection.execute("DELETE FROM limits_rows").rowcount == 2000


def test_excess_portals_get_53200_and_payments_continue(
    start_cluster: Callable[..., Cluster], output_directory: Path
) -> None:
    if int(Path("/proc/sys/vm/max_map_count").read_text()) > 100000:
        pytest.skip("the portals that vm.max_map_count allows would need too much memory")
    cluster = start_cluster(instance_count=1)
    portals = b"".join(make_bind([], "", name, 0) + make_execute(name, 1) for name in map(str, range(100)))
    messages = make_parse("SELECT * FROM accounts") + portals + make_message(b"S")
    arguments = ["--accounts", 20000, "--rate", 200, "--connections", 8, "--warmup", 0]
    bench = BenchRun([cluster.endpoints["a.1"]], cluster.environment, output_directory, arguments)
    with bench, contextlib.ExitStack() as stack:
        is_exhausted = False
        while not is_exhausted:
            client = stack.enter_context(WireClient(cluster.connect()))
            client.exchange_messages(make_query("BEGIN"))
            last_response = client.exchange_messages(messages)[-2]
            is_exhausted = last_response[0] != b"s"
        assert last_response == (b"E", b"53200")
        with cluster.connect() as connection:
            # The writer runs a statement of this size on a stack of its own.
            assert connection.execute("UPDATE accounts SET balance = balance").rowcount == 20000
        bench.wait_for_progress()
        assert bench.finish_run()["passed"]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT " + "(" * 100000 + "1" + ")" * 100000,
        "SELECT 1" + " + 1" * 200000,
        "SELECT '" + "x" * 70_000_000 + "'",
    ],
    ids=["nested", "chained", "oversized"],
)
def test_excessive_statement_is_an_error_and_keeps_the_session(shared_cluster: Cluster, query: str) -> None:
    with shared_cluster.connect() as connection:
        with pytest.raises(psycopg.Error) as raised:
            connection.execute(query)
        assert raised.value.sqlstate in ("42601", "54000", "54001")
        assert connection.execute("SELECT 1").fetchone() == (1,)
