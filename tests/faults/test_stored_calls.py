"""Concurrent calls of a function with sequences, foreign keys and large arguments, across a failover."""

import random
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor

import psycopg

from faults.scenario import wait_for_writable_primary
from harness import REPOSITORY_DIRECTORY, wait_until

CLIENT_COUNT = 6
WALLET_COUNT = 20
CALL = "SELECT ledger.make_transfer(%s, %s, %s, %s, %s)"
# An unknown outcome, a refusal, a closed session, not the primary, and a lost connection.
FAILOVER_STATES = ("08007", "57P03", "57P01", "25006", None)


def make_transfers(cluster, instance, should_stop, acknowledged_ids):
    """Returns the arguments of the call that the failure has interrupted, if any."""
    with cluster.connect(instance) as connection:
        while not should_stop.is_set():
            reference = uuid.uuid4()
            payer_id, payee_id = random.randrange(WALLET_COUNT), random.choice([0, 0, 1, 2])
            arguments = (reference, payer_id, payee_id, random.randint(1, 500), make_document(reference))
            try:
                acknowledged_ids[reference] = connection.execute(CALL, arguments).fetchone()[0]
                assert connection.execute(CALL, arguments).fetchone()[0] == acknowledged_ids[reference]
            except psycopg.DatabaseError as error:
                assert error.sqlstate in FAILOVER_STATES, error
                return arguments
    return None


def make_document(reference):
    return random.Random(reference.int).randbytes(1000).hex()


def test_acknowledged_calls_survive_a_failover(start_cluster):
    cluster = start_cluster(instance_count=2)
    with cluster.connect("a.1") as connection:
        connection.execute((REPOSITORY_DIRECTORY / "workloads" / "ledger.sql").read_bytes())
        connection.execute(
            "INSERT INTO ledger.members VALUES (0, false), (1, false), (2, true);"
            "INSERT INTO ledger.wallets SELECT id, id % 3, id * 1000"
            f" FROM generate_series(0, {WALLET_COUNT}) id"
        )
    acknowledged_ids = {}
    should_stop = threading.Event()

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:

        def start_clients(site):
            expected_count = len(acknowledged_ids) + 200
            futures = [
                executor.submit(make_transfers, cluster, instance, should_stop, acknowledged_ids)
                for instance in [f"{site}.1", f"{site}.2"] * (CLIENT_COUNT // 2)
            ]
            wait_until(lambda: len(acknowledged_ids) >= expected_count, f"transfers on site {site}")
            return futures

        try:
            futures = start_clients("a")
            cluster.run_dev("kill", "a")
            interrupted_calls = [future.result() for future in futures]
            cluster.run_command("failover", "--to", "b")
            wait_for_writable_primary(cluster, "b")
            with cluster.connect("b.2") as connection:
                for arguments in interrupted_calls:
                    transfer_id = connection.execute(CALL, arguments).fetchone()[0]
                    assert acknowledged_ids.setdefault(arguments[0], transfer_id) == transfer_id
            futures = start_clients("b")
        finally:
            should_stop.set()
        assert [future.result() for future in futures] == [None] * CLIENT_COUNT

    with cluster.connect("b.1") as connection:
        rows = connection.execute("SELECT reference, transfer_id, document FROM ledger.transfers").fetchall()
        assert connection.execute("SELECT * FROM ledger.violations").fetchone() == (0, 0, 0, 0)
        outcomes = set(connection.execute("SELECT is_settled FROM ledger.transfers"))
    assert {reference: transfer_id for reference, transfer_id, _ in rows} == acknowledged_ids
    assert all(document == make_document(reference) for reference, _, document in rows)
    assert outcomes == {(False,), (True,)}
