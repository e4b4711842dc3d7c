"""Read-then-write transactions, with and without row locks, through the faults of the primary."""

import concurrent.futures
import contextlib
import itertools
import random
import threading

import psycopg

from harness import wait_until

CLIENT_COUNT = 8
NOT_COMMITTED = ("40001", "57P03", "25006")


class CounterClients:
    """Each transaction reads two counters, increments one, and logs the sum that it has read. In a serial
    order the logged sums are 0, 1, 2 and so on; a lost update or a write skew repeats one.
    """

    def __init__(self, cluster):
        self.cluster = cluster
        self.stop_event = threading.Event()
        self.transaction_ids = itertools.count()
        self.acknowledged_sums = {}
        self.refused_ids = set()
        self.read_sums = set()

    def run_transaction(self, connection, generator):
        transaction_id = next(self.transaction_ids)
        counter_id = generator.randrange(2)
        query = "SELECT value FROM counters WHERE counter_id = %s"
        try:
            connection.execute("BEGIN")
            own_row = connection.execute(query + generator.choice(["", " FOR UPDATE"]), [counter_id])
            (value,) = own_row.fetchone()
            other_row = connection.execute(query + generator.choice(["", " FOR SHARE"]), [1 - counter_id])
            read_sum = value + other_row.fetchone()[0]
            self.read_sums.add(read_sum)
            update = "UPDATE counters SET value = %s WHERE counter_id = %s"
            connection.execute(update, [value + 1, counter_id])
            connection.execute("INSERT INTO sums VALUES (%s, %s)", [transaction_id, read_sum])
            connection.execute("COMMIT")
            self.acknowledged_sums[transaction_id] = read_sum
        except psycopg.Error as error:
            if error.sqlstate in NOT_COMMITTED:
                self.refused_ids.add(transaction_id)
            connection.execute("ROLLBACK")

    def run_client(self, seed):
        generator = random.Random(seed)
        while not self.stop_event.wait(0.05):
            instance = generator.choice(list(self.cluster.endpoints))
            with contextlib.suppress(psycopg.Error):
                with self.cluster.connect(instance, target_session_attrs="read-write") as connection:
                    for _ in range(20):
                        self.run_transaction(connection, generator)

    def wait_for_commits(self):
        expected_count = len(self.acknowledged_sums) + 20
        wait_until(lambda: len(self.acknowledged_sums) >= expected_count, "20 commits of the counter clients")


def inject_faults(scenario, clients):
    # Instance 1 keeps the row locks.
    for fault, recovery in (("kill", "start"), ("pause", "resume")):
        clients.wait_for_commits()
        scenario.run_dev(fault, "a.1")
        clients.wait_for_commits()
        scenario.run_dev(recovery, "a.1")
    scenario.wait_for_failover_readiness("b")
    clients.wait_for_commits()
    # Commits of this period stay unprotected, and the failover drops them.
    scenario.run_dev("link", "a", "b", "--cut")
    scenario.keep_fault(0.5)
    scenario.run_dev("destroy", "a.storage")
    scenario.wait_for_commits("b")
    clients.wait_for_commits()


def test_interactive_transactions_stay_serializable(scenario):
    with scenario.cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE counters (counter_id integer PRIMARY KEY, value bigint)")
        connection.execute("CREATE TABLE sums (transaction_id bigint PRIMARY KEY, read_sum bigint)")
        connection.execute("INSERT INTO counters VALUES (0, 0), (1, 0)")
    clients = CounterClients(scenario.cluster)
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
        results = executor.map(clients.run_client, range(CLIENT_COUNT))
        try:
            inject_faults(scenario, clients)
        finally:
            clients.stop_event.set()
        list(results)

    with scenario.cluster.connect("b.2") as connection, connection.transaction():
        stored_sums = dict(connection.execute("SELECT transaction_id, read_sum FROM sums"))
        (total,) = connection.execute("SELECT sum(value) FROM counters").fetchone()
    assert sorted(stored_sums.values()) == list(range(int(total)))
    assert clients.acknowledged_sums.items() <= stored_sums.items()
    assert not clients.refused_ids & stored_sums.keys()
    assert max(clients.read_sums) <= total
    scenario.check_promises("b", "c")
