"""`redo dump` of a site that is committing."""

import json
import random
import select
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import get_binary_path, wait_until
from harness.memory import MEBIBYTE, read_peak_memory
from harness.program import get_clean_environment

INSTANCE_COUNT = 4


def insert_rows(cluster, number, stop_event):
    with cluster.connect(f"a.{number + 1}") as connection:
        while not stop_event.wait(0.001):
            connection.execute(f"INSERT INTO entries{number} VALUES (1)")


def test_dump_of_a_busy_site_has_no_gap_below_its_last_scn(start_cluster):
    cluster = start_cluster(instance_count=INSTANCE_COUNT)
    with cluster.connect() as connection:
        for number in range(INSTANCE_COUNT):
            connection.execute(f"CREATE TABLE entries{number} (amount int)")

    def dump_scns(*arguments):
        result = cluster.run_command("redo", "dump", "--site", "b", *arguments)
        return [json.loads(line)["scn"] for line in result.stdout.splitlines()], result.stderr

    dumps = [dump_scns()[0]]
    stop_event = threading.Event()
    with ThreadPoolExecutor(INSTANCE_COUNT) as executor:
        try:
            for number in range(INSTANCE_COUNT):
                executor.submit(insert_rows, cluster, number, stop_event)
            for _ in range(40):
                scns, late_threads = dump_scns("--from-scn", dumps[-1][-1])
                if not late_threads:
                    dumps.append(scns)
        finally:
            stop_event.set()
    all_scns, _ = dump_scns()
    assert dumps[-1][-1] > dumps[0][-1]
    for scns in dumps[1:]:
        assert scns == [scn for scn in all_scns if scns[0] <= scn <= scns[-1]]


def test_dump_of_one_thread_names_another_thread_that_is_late(start_cluster):
    cluster = start_cluster(instance_count=2, settings={"assisted_shipping": False})
    cluster.run_dev("link", "a.2", "c", "--cut")
    arguments = ["redo", "dump", "--site", "c", "--thread", 1]
    wait_until(lambda: "holds thread 2 only" in cluster.run_command(*arguments).stderr, "a note on thread 2")


def test_dump_prints_no_unprotected_transaction_as_committed(start_cluster):
    cluster = start_cluster(instance_count=1, settings={"automatic_failover": False})

    def dump_flags(site, *options):
        """Maps the note of each dumped row to `void` and `unprotected`."""
        lines = cluster.run_command("redo", "dump", "--site", site, *options).stdout.splitlines()
        return {
            change["key"]["note"]: (line["void"], "unprotected" in line)
            for line in map(json.loads, lines)
            for change in line["changes"]
            if change["operation"] == "insert"
        }

    committed_flags = {"acknowledged": (False, False)}
    with cluster.connect("a.1") as connection:
        connection.execute("CREATE TABLE notes (note text PRIMARY KEY, content text)")
        connection.execute("INSERT INTO notes VALUES ('acknowledged')")
        # The INSERT needs minutes on this link. With a link that is cut, the primary might refuse it.
        cluster.run_dev("link", "a.1", "b", "--bandwidth", "16KB")
        content = random.Random(1).randbytes(2_000_000).hex()
        connection.pgconn.send_query(f"INSERT INTO notes VALUES ('pending', '{content}')".encode())
        while connection.pgconn.flush():
            select.select([], [connection.pgconn.socket], [])
        wait_until(lambda: "pending" in dump_flags("c", "--include-void"), "the INSERT on site c")
        connection.close()
    assert dump_flags("a", "--include-void") == committed_flags | {"pending": (True, True)}
    assert dump_flags("a") == dump_flags("c", "--thread", 1) == committed_flags

    # The failing export keeps the dropped transaction in the redo of the deposed site.
    (cluster.directory / "a.storage" / "exports").write_text("not a directory")
    cluster.run_dev("kill", "a.1")
    cluster.run_command("failover", "--to", "b")
    assert dump_flags("a") == committed_flags
    assert dump_flags("a", "--include-void") == committed_flags | {"pending": (True, False)}


def measure_dump_memory(cluster, column_type, column_value, row_count):
    """Returns the peak memory of the dump of one transaction that inserts `row_count` rows."""
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE entries (id bigint PRIMARY KEY, amount {column_type})")
        connection.execute(
            f"INSERT INTO entries SELECT id, {column_value} FROM generate_series(1, {row_count}) id"
        )
        (scn,) = connection.execute("SELECT last_commit_scn()").fetchone()
    command = [get_binary_path(), "redo", "dump", "--site", "a", "--from-scn", str(scn), "--to-scn", str(scn)]
    environment = get_clean_environment() | cluster.environment
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as process:
        # The process then waits for the pipe.
        output = process.stdout.read(MEBIBYTE)
        peak_size = read_peak_memory(process.pid)
        output += process.stdout.read()
    assert process.returncode == 0
    assert output.count(b'"operation":"insert"') == row_count
    return peak_size


def test_dump_of_a_large_transaction_does_not_hold_its_decoded_rows(start_cluster):
    assert measure_dump_memory(start_cluster(instance_count=1), "int", "id", 400_000) < 120 * MEBIBYTE


class TransactionHeldInMemory(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=TransactionHeldInMemory, reason="see docs/known-issues.md")
def test_decoder_needs_less_memory_than_a_large_transaction(start_cluster):
    """The automatic export runs the same decoder inside the storage process."""
    row_count = 120_000
    cluster = start_cluster(instance_count=1)
    peak_size = measure_dump_memory(cluster, "text", "repeat(md5(id::text), 25)", row_count)
    if peak_size > row_count * 800:
        raise TransactionHeldInMemory(peak_size)
