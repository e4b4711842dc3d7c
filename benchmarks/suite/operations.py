"""Bulk loads, scans, updates and transactions that run without the payment load."""

import subprocess
import time

from harness.program import get_clean_environment
from psycopg import pq

from suite import documents
from suite.model import Report, Run
from suite.pgbench import ScriptLoad, run_script

INSERT_ROW_COUNT = 150
COPY_SESSION_COUNT, COPY_CHUNK_ROW_COUNT = 12, 2500
PIPELINE_DEPTH = 64
COUNT_QUERY = "SELECT count(*) FROM documents"
RANDOM_KEY = f"random(0, {documents.MAX_RANDOM_KEY})"


def measure_random_inserts(run: Run, initial_row_count: int, body_size: int, row_count: int) -> Report:
    """Each statement inserts `row_count` rows with random keys between the initial ones."""
    key_stride = documents.MAX_RANDOM_KEY // initial_row_count
    documents.load_table(run.system, initial_row_count, body_size, lambda index: index * key_stride)
    script = "".join(f"\\set key{index} {RANDOM_KEY}\n" for index in range(row_count))
    rows = (f"(:key{index},0,1,'{documents.generate_body(body_size)}')" for index in range(row_count))
    script += f"INSERT INTO documents VALUES {','.join(rows)};"
    result = run_script(run, ScriptLoad("inserts", script, run.connection_count, run.rate))
    expected_count = initial_row_count + result.transaction_count * row_count
    return {
        "passed": run.system.fetch_row(COUNT_QUERY) == (expected_count,),
        "figures": result.format_figures() | {"rows_s": f"{result.rate * row_count:.0f}"},
    }


def measure_multi_row_inserts(run: Run) -> Report:
    return measure_random_inserts(run, run.scale_count(200_000), 100, INSERT_ROW_COUNT)


def measure_cold_inserts(run: Run) -> Report:
    """The initial rows take 1 GiB, and are small enough to stay in the leaves."""
    return measure_random_inserts(run, run.scale_count(4_700_000), 200, 1)


def measure_parallel_copy(run: Run) -> Report:
    row_count = run.scale_count(2_400_000)
    documents.create_table(run.system)
    chunks = [
        documents.format_rows(range(start, min(start + COPY_CHUNK_ROW_COUNT, row_count)), "x" * 30)
        for start in range(0, row_count, COPY_CHUNK_ROW_COUNT)
    ]
    start_time = time.monotonic()
    documents.copy_chunks(
        run.system, "documents", [chunks[index::COPY_SESSION_COUNT] for index in range(COPY_SESSION_COUNT)]
    )
    rate = row_count / (time.monotonic() - start_time)
    return {"passed": run.system.fetch_row(COUNT_QUERY) == (row_count,), "figures": {"rows_s": f"{rate:.0f}"}}


def measure_wide_scans(run: Run) -> Report:
    system, row_count = run.system, run.scale_count(200_000)
    documents.load_table(system, row_count, 4000)
    with system.connect("b") as connection:
        start_time = time.monotonic()
        sums = connection.execute("SELECT sum(amount) FROM documents").fetchall()
        sum_time = time.monotonic() - start_time
    endpoint = system.get_endpoints("b")[0]
    command = [*system.make_client_launcher(), "psql", "--no-psqlrc", f"postgresql://{endpoint.address}"]
    start_time = time.monotonic()
    tag = subprocess.check_output(
        [*command, "--command=\\copy documents TO /dev/null"],
        env=get_clean_environment() | system.environment,
    )
    copy_time = time.monotonic() - start_time
    return {
        "passed": sums == [(row_count,)] and tag.decode().strip() == f"COPY {row_count}",
        "figures": {
            "sum_rows_s": f"{row_count / sum_time:.0f}",
            "copy_rows_s": f"{row_count / copy_time:.0f}",
        },
    }


def measure_status_updates(run: Run) -> Report:
    system, row_count = run.system, run.scale_count(3000)
    documents.load_table(system, row_count, 64_000)
    initial_redo_size = sum(system.list_redo_sizes())
    script = documents.format_status_update(row_count)
    result = run_script(run, ScriptLoad("updates", script, run.connection_count, run.rate))
    redo_size = sum(system.list_redo_sizes()) - initial_redo_size
    return {
        "passed": system.fetch_row("SELECT sum(status) FROM documents") == (result.transaction_count,),
        "figures": result.format_figures() | {"redo_bytes": str(redo_size // result.transaction_count)},
    }


def measure_read_then_write(run: Run) -> Report:
    documents.create_table(run.system)
    script = f"""\\set key {RANDOM_KEY}
        \\set account random(1, {run.account_count})
        BEGIN;
        SELECT balance FROM accounts WHERE account_id = :account FOR UPDATE \\gset
        INSERT INTO documents VALUES (:key, 0, 1, :body);
        UPDATE accounts SET balance = :balance::bigint - 1 WHERE account_id = :account;
        UPDATE documents SET status = 1 WHERE id = :key;
        SELECT balance FROM accounts WHERE account_id = :account;
        COMMIT;"""
    (initial_sum,) = run.system.fetch_row("SELECT sum(balance) FROM accounts")
    options = f"--define=body={documents.generate_body(3000)}"
    result = run_script(run, ScriptLoad("transfers", script, run.connection_count, run.rate, options=options))
    (final_sum,) = run.system.fetch_row("SELECT sum(balance) FROM accounts")
    (status_sum,) = run.system.fetch_row("SELECT sum(status) FROM documents")
    return {
        "passed": initial_sum - final_sum == status_sum == result.transaction_count,
        "figures": result.format_figures(),
    }


def measure_pipeline(run: Run) -> Report:
    """Each transaction increments one counter and returns it, which shows the order of execution."""
    documents.load_table(run.system, 1, 10)
    values = []
    with run.system.connect() as connection:
        handle = connection.pgconn
        handle.nonblocking = 0
        handle.enter_pipeline_mode()
        start_time = time.monotonic()
        while (elapsed_time := time.monotonic() - start_time) < run.duration:
            for _ in range(PIPELINE_DEPTH):
                statement = b"UPDATE documents SET status = status + 1 WHERE id = $1 RETURNING status"
                handle.send_query_params(statement, [b"0"])
                handle.pipeline_sync()
            # Each transaction has a result, the end of its results, and the result of Sync.
            results = [handle.get_result() for _ in range(3 * PIPELINE_DEPTH)]
            values += [
                int(result.get_value(0, 0) or 0) if result and result.status == pq.ExecStatus.TUPLES_OK else 0
                for result in results[::3]
            ]
        handle.exit_pipeline_mode()
    return {
        "passed": values == list(range(1, len(values) + 1)),
        "figures": {"tps": f"{len(values) / elapsed_time:.0f}"},
    }
