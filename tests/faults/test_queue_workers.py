"""Workers that claim jobs with SKIP LOCKED on all instances, through the faults of the primary."""

import concurrent.futures
import contextlib
import itertools
import threading

import psycopg

from faults.test_interactive_transactions import inject_faults
from harness import wait_until

CLAIM = "SELECT job_id FROM jobs WHERE run_count = 0 ORDER BY job_id LIMIT 3 FOR UPDATE SKIP LOCKED"
UPDATE = "UPDATE jobs SET run_count = run_count + 1 WHERE job_id"


def run_jobs_in_block(connection, claim=CLAIM):
    with connection.transaction():
        job_ids = [row[0] for row in connection.execute(claim)]
        connection.execute(f"{UPDATE} = ANY (%s::bigint[])", [job_ids])
    return job_ids


def run_jobs_on_snapshot(connection):
    return run_jobs_in_block(connection, CLAIM.replace(" FROM", ", current_user FROM"))


def run_jobs_in_one_statement(connection):
    return [row[0] for row in connection.execute(f"{UPDATE} IN ({CLAIM}) RETURNING job_id")]


WORKER_FUNCTIONS = [run_jobs_in_block, run_jobs_on_snapshot, run_jobs_in_one_statement]


class QueueClients:
    def __init__(self, cluster):
        self.cluster = cluster
        self.stop_event = threading.Event()
        self.job_ids = itertools.count()
        self.acknowledged_ids = []

    def run_client(self, client_index):
        run_jobs = WORKER_FUNCTIONS[client_index % len(WORKER_FUNCTIONS)]
        instances = itertools.islice(itertools.cycle(self.cluster.endpoints), client_index, None)
        while not self.stop_event.wait(0.05):
            with contextlib.suppress(psycopg.Error):
                with self.cluster.connect(next(instances), target_session_attrs="read-write") as connection:
                    for _ in range(20):
                        connection.execute("INSERT INTO jobs VALUES (%s, 0)", [next(self.job_ids)])
                        self.acknowledged_ids.extend(run_jobs(connection))

    def wait_for_commits(self):
        expected_count = len(self.acknowledged_ids) + 20
        wait_until(lambda: len(self.acknowledged_ids) >= expected_count, "20 jobs of the queue workers")


def test_each_job_runs_once(scenario):
    with scenario.cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE jobs (job_id bigint PRIMARY KEY, run_count integer)")
        connection.execute("CREATE INDEX ON jobs (job_id) WHERE run_count = 0")
    clients = QueueClients(scenario.cluster)
    client_count = 2 * len(WORKER_FUNCTIONS)
    with concurrent.futures.ThreadPoolExecutor(client_count) as executor:
        results = executor.map(clients.run_client, range(client_count))
        try:
            inject_faults(scenario, clients)
        finally:
            clients.stop_event.set()
        list(results)

    with scenario.cluster.connect("b.2") as connection:
        run_counts = dict(connection.execute("SELECT job_id, run_count FROM jobs"))
    assert len(set(clients.acknowledged_ids)) == len(clients.acknowledged_ids)
    assert {run_counts[job_id] for job_id in clients.acknowledged_ids} == {1}
    assert max(run_counts.values()) == 1
    scenario.check_promises("b", "c")
