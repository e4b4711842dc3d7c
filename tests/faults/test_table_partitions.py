"""Partitioned tables across a failover, a backup and a seed, with the statements of docs/partitions.md."""

import random
import re
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

from faults.scenario import wait_for_writable_primary
from harness import wait_until
from operations.backups import Backup, commit_statement

MANUAL = Path(__file__).parents[2] / "docs" / "partitions.md"
PAYMENTS_SCHEMA, KEYS_SCHEMA, SUBMIT_PAYMENT, FIND_PAYMENT, SUM_SIZES = (
    re.sub(r"\$(\d)", r"%(\1)s", block) for block in re.findall(r"```sql\n(.*?)```", MANUAL.read_text(), re.S)
)
COUNT_DAYS = "SELECT business_date::text, count(*), sum(length(message)) FROM payments GROUP BY 1 ORDER BY 1"
MESSAGE_SIZE = 4000
PAYMENT_COUNT = 20


def make_message(number):
    return random.Random(number).randbytes(MESSAGE_SIZE // 2).hex()


def submit_payments(cluster, instance, date, numbers):
    """Returns how many of them were new."""
    with cluster.connect(instance) as connection:
        return sum(
            connection.execute(
                SUBMIT_PAYMENT, {"1": uuid.UUID(int=number), "2": date, "3": 1, "4": make_message(number)}
            ).rowcount
            for number in numbers
        )


def run_query(cluster, instance, query, parameters=None):
    with cluster.connect(instance) as connection:
        cursor = connection.execute(query, parameters)
        return cursor.fetchall() if cursor.description else None


def wait_for_days(cluster, instance, counts):
    expected_rows = [(date, count, count * MESSAGE_SIZE) for date, count in counts.items()]
    wait_until(
        lambda: run_query(cluster, instance, COUNT_DAYS) == expected_rows,
        f"the days {counts} on {instance}",
        ignored=(psycopg.Error,),
    )
    return expected_rows


def test_identifiers_stay_unique_across_days_and_a_failover(start_cluster):
    cluster = start_cluster(instance_count=1)
    run_query(cluster, "a.1", PAYMENTS_SCHEMA + KEYS_SCHEMA)
    run_query(
        cluster,
        "a.1",
        "CREATE TABLE payments_20260303 PARTITION OF payments FOR VALUES FROM ('2026-03-03') TO (MAXVALUE)",
    )
    numbers = range(PAYMENT_COUNT)
    with ThreadPoolExecutor(2) as executor:
        dates = ["2026-03-02", "2026-03-03"]
        new_counts = list(executor.map(lambda date: submit_payments(cluster, "a.1", date, numbers), dates))
    assert sum(new_counts) == PAYMENT_COUNT

    cluster.run_dev("kill", "a")
    wait_for_writable_primary(cluster, "b")
    assert submit_payments(cluster, "b.1", "2026-03-04", range(PAYMENT_COUNT + 1)) == 1
    (row,) = run_query(cluster, "b.1", FIND_PAYMENT, {"1": uuid.UUID(int=PAYMENT_COUNT)})
    assert (str(row[0]), row[1]) == ("2026-03-04", 1)

    move_rows = "UPDATE payments SET business_date = '2026-03-03' WHERE business_date < '2026-03-04'"
    run_query(cluster, "b.1", move_rows)
    with cluster.connect("b.1") as connection:
        for number in numbers:
            connection.execute(
                "INSERT INTO payments VALUES ('2026-03-02', %s, 1, %s)", [uuid.uuid4(), make_message(number)]
            )
    wait_for_days(cluster, "c.1", {"2026-03-02": PAYMENT_COUNT, "2026-03-03": PAYMENT_COUNT, "2026-03-04": 1})
    assert run_query(cluster, "c.1", SUM_SIZES)[0][0].endswith("kB")
    (value_size,) = run_query(
        cluster, "b.1", "SELECT pg_table_size('payments_20260302') - pg_relation_size('payments_20260302')"
    )[0]
    assert value_size >= PAYMENT_COUNT * MESSAGE_SIZE // 2
    assert '"payments_20260302"' in cluster.run_command("redo", "dump", "--site", "c").stdout

    run_query(cluster, "b.1", "DROP TABLE payments_20260302")
    assert submit_payments(cluster, "b.1", "2026-03-04", numbers) == 0
    cluster.run_dev("start", "a")
    expected_rows = wait_for_days(cluster, "a.1", {"2026-03-03": PAYMENT_COUNT, "2026-03-04": 1})
    cluster.run_command("seed", "c", "--discard-data")
    wait_for_days(cluster, "c.1", {"2026-03-03": PAYMENT_COUNT, "2026-03-04": 1})
    cluster.run_command("verify")
    backup = Backup(cluster)
    with backup.follow_redo():
        scn = commit_statement(cluster, "CREATE TABLE payments_other PARTITION OF payments DEFAULT", "b.1")
        backup.wait_for_scn(scn)
    assert backup.query_copy(COUNT_DAYS, "--to-scn", scn) == expected_rows
