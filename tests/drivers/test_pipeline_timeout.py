"""The statement_timeout that a pipelined transaction block shares."""

import time

import psycopg
import pytest


@pytest.mark.xfail(strict=False, reason="a pipelined block checks its shared timeout only at COMMIT")
def test_pipelined_block_ends_at_its_statement_timeout(start_cluster) -> None:
    cluster = start_cluster(instance_count=2)
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        connection.execute("SET statement_timeout = '100ms'")
        raw_connection = connection.pgconn
        raw_connection.nonblocking = 0
        terms = " + 1" * 50
        updates = [f"UPDATE accounts SET balance = {index}{terms} WHERE id = 1" for index in range(15_000)]
        start_time = time.monotonic()
        raw_connection.enter_pipeline_mode()
        for statement in ("BEGIN", *updates, "COMMIT"):
            raw_connection.send_query_params(statement.encode(), None)
        raw_connection.pipeline_sync()
        result = raw_connection.get_result()
        duration = time.monotonic() - start_time
        connection.close()
    assert result is not None and result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"57014"
    assert duration < 1
