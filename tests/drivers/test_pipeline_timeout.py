"""The statement_timeout that a pipelined transaction block shares."""

import psycopg


def test_pipelined_block_ends_at_its_statement_timeout(start_cluster) -> None:
    cluster = start_cluster(instance_count=2)
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE accounts (id int PRIMARY KEY, balance int)")
        raw_connection = connection.pgconn
        # Prepared without a timeout, so that no stall ends a step before the first write.
        raw_connection.prepare(b"begin", b"BEGIN")
        raw_connection.prepare(b"delete", b"DELETE FROM accounts")
        connection.execute("SET statement_timeout = '100ms'")
        raw_connection.nonblocking = 0
        terms = " + 1" * 50
        updates = [f"UPDATE accounts SET balance = {index}{terms} WHERE id = 1" for index in range(15_000)]
        raw_connection.enter_pipeline_mode()
        for name in (b"begin", b"delete"):
            raw_connection.send_query_prepared(name, None)
        # A server that plans all statements finds the missing table before it checks the timeout.
        for statement in (*updates, "DELETE FROM absent", "COMMIT"):
            raw_connection.send_query_params(statement.encode(), None)
        raw_connection.pipeline_sync()
        result = raw_connection.get_result()
        connection.close()
    assert result is not None and result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"57014"
