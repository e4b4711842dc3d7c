"""Writes whose results exceed 64 MiB, and are streamed after the commit."""

from drivers.wire import WireClient, make_query


def test_termination_adds_no_padding_to_a_large_result(shared_cluster) -> None:
    with shared_cluster.connect() as connection, WireClient(shared_cluster.connect()) as client:
        connection.execute("CREATE TABLE streamed_rows (id int)")
        connection.execute("INSERT INTO streamed_rows VALUES " + ", ".join(["(1)"] * 100))
        update = "UPDATE streamed_rows SET id = 2 RETURNING repeat('x', 1000000)"
        client.socket.sendall(make_query(f"BEGIN; COMMIT; {update}"))
        assert client.input.peek(1)
        connection.execute(f"SELECT pg_terminate_backend({client.connection.info.backend_pid})")
        # The server does not wait for a terminated client, so the stream may end inside a row.
        assert b"\0" * 16 not in client.input.read()
        connection.execute("DROP TABLE streamed_rows")
