import re
import socket
import struct
from typing import Callable

import psycopg
import pytest

from drivers.wire import encode_string, make_message
from harness import Cluster, wait_until


def test_users_work_on_every_site_and_after_failover(cluster: Cluster) -> None:
    password = "auditor password"
    cluster.run_command("user", "add", "auditor", "--read-only", "--password-stdin", input_text=password)
    cluster.connect().execute("CREATE TABLE notes (note text PRIMARY KEY)").connection.close()
    cluster.run_dev("kill", "a")
    cluster.run_command("failover", "--to", "b")
    cluster.wait_for_primary("b")
    with cluster.connect("b.2") as writer:
        wait_until(
            lambda: writer.execute("INSERT INTO notes VALUES ('confidential note') ON CONFLICT DO NOTHING"),
            "a protected commit", ignored=(psycopg.OperationalError,),
        )
        with pytest.raises(psycopg.errors.UniqueViolation):
            writer.execute("INSERT INTO notes VALUES ('confidential note')")
    with cluster.connect("b.1", user="auditor", password=password) as auditor:
        assert auditor.execute("SELECT count(*) FROM notes").fetchone() == (1,)
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            auditor.execute("DELETE FROM notes")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect("b.2", user="auditor", password="wrong password")
    cluster.run_command("user", "remove", "auditor")
    with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
        cluster.connect("b.2", user="auditor", password=password)
    for secret in (password, "wrong password", "confidential note", cluster.environment["PGPASSWORD"]):
        assert secret not in cluster.read_log("b.2")


def test_removing_a_user_ends_its_sessions_on_every_instance(shared_cluster: Cluster) -> None:
    shared_cluster.run_command("user", "add", "clerk", "--password-stdin", input_text="secret")
    sessions = {
        name: shared_cluster.connect(name, user="clerk", password="secret")
        for name in shared_cluster.endpoints
    }
    sessions["a.1"].execute("CREATE TABLE clerk_notes (id int)")
    sessions["a.1"].execute("BEGIN; DROP TABLE clerk_notes")
    shared_cluster.run_command("user", "remove", "clerk")
    for session in sessions.values():
        with pytest.raises(psycopg.OperationalError):
            session.execute("COMMIT")
        assert session.closed
    with shared_cluster.connect() as connection:
        assert connection.execute("SELECT count(*) FROM clerk_notes").fetchone() == (0,)


def read_salt(cluster: Cluster, instance: str, user_name: str) -> bytes:
    endpoint = cluster.endpoints[instance]
    parameters = ["user", user_name, "database", cluster.environment["PGDATABASE"], ""]
    first_message = b"n,,n=,r=nonce"
    requests = [
        make_message(b"", struct.pack("!HH", 3, 0) + b"".join(map(encode_string, parameters))),
        make_message(b"p", b"SCRAM-SHA-256\0" + struct.pack("!I", len(first_message)) + first_message),
    ]
    with socket.create_connection((endpoint.host, endpoint.port), 30) as peer, peer.makefile("rb") as file:
        for request in requests:
            peer.sendall(request)
            _, size = struct.unpack("!cI", file.read(5))
            response = file.read(size - 4)
    match = re.search(rb",s=([^,]+)", response)
    assert match, response
    return match[1]


def test_the_salt_of_an_unknown_user_is_the_same_on_every_instance(shared_cluster: Cluster) -> None:
    user_names = [shared_cluster.environment["PGUSER"], "unknown", "also_unknown"]
    salts = {read_salt(shared_cluster, instance, name) for instance in ("a.1", "b.1") for name in user_names}
    assert len(salts) == len(user_names)


def test_tls_with_verified_certificate(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(instance_count=1, settings={"client_tls": True})
    authority_certificate = next(cluster.directory.rglob("ca.crt"))
    with cluster.connect(sslmode="verify-full", sslrootcert=str(authority_certificate)) as connection:
        assert connection.pgconn.ssl_in_use
        text = "清算" * 1000000
        assert connection.execute("SELECT %s::text", [text]).fetchone() == (text,)
