"""Sequence values beside the changes of another session."""

import pytest
from psycopg.errors import InsufficientPrivilege, SerializationFailure

SETVAL = "SELECT setval('ids', 100)"
# The statement of the old transaction, and those of the other session.
REMOVALS = {
    "reserved block": ("SELECT nextval('ids')", [SETVAL]),
    "rename": ("SELECT count(*) FROM pg_class", [SETVAL, "ALTER SEQUENCE ids RENAME TO renamed_ids"]),
    "own schema change": ("CREATE TABLE unrelated (id int)", [SETVAL, SETVAL]),
    "drop": ("SELECT count(*) FROM pg_class", ["DROP SEQUENCE ids"]),
}

INSERT = "INSERT INTO items (amount) VALUES (1)"
WRITES_WITHOUT_RETURNING = {
    "duplicate key": INSERT,
    "row count": f"{INSERT} ON CONFLICT DO NOTHING",
    "other row": f"{INSERT} ON CONFLICT (id) DO UPDATE SET amount = 1",
    "update": "UPDATE items SET amount = nextval('items_id_seq')",
    "notice": "INSERT INTO events VALUES (1)",
}


@pytest.fixture(params=["a.1", "a.2"])
def sessions(shared_cluster, request):
    with shared_cluster.connect("a.1") as client, shared_cluster.connect(request.param) as administrator:
        administrator.execute("CREATE SCHEMA numbered")
        for connection in (client, administrator):
            connection.execute("SET search_path = numbered")
        yield client, administrator
        client.execute("ROLLBACK")
        administrator.execute("DROP SCHEMA numbered CASCADE")


@pytest.mark.parametrize("name", REMOVALS)
def test_old_snapshot_takes_no_value_of_a_removed_numbering(sessions, name):
    client, administrator = sessions
    first_statement, changes = REMOVALS[name]
    administrator.execute("CREATE SEQUENCE ids CACHE 1000")
    client.execute(f"BEGIN; {first_statement}")
    for change in changes:
        administrator.execute(change)
    with pytest.raises(SerializationFailure):
        client.execute("SELECT nextval('ids') FROM generate_series(1, 200)")


@pytest.mark.parametrize("name", WRITES_WITHOUT_RETURNING)
def test_no_result_of_a_write_depends_on_a_removed_numbering(sessions, name):
    client, administrator = sessions
    administrator.execute(
        """CREATE TABLE items (id serial PRIMARY KEY, amount int); CREATE TABLE events (amount int);
        INSERT INTO items SELECT generate_series(1, 5), 0;
        CREATE FUNCTION report_id() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN RAISE NOTICE '%', nextval('items_id_seq'); RETURN NEW; END $$;
        CREATE TRIGGER report_id BEFORE INSERT ON events FOR EACH ROW EXECUTE FUNCTION report_id()"""
    )
    notices = []
    client.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    client.execute("BEGIN; SELECT count(*) FROM items")
    administrator.execute("SELECT setval('items_id_seq', 5)")
    with pytest.raises(SerializationFailure):
        client.execute(WRITES_WITHOUT_RETURNING[name])
    assert notices == []


@pytest.mark.parametrize("rollback", ["ROLLBACK TO attempt", "ROLLBACK"])
def test_refused_value_changes_neither_currval_nor_lastval(sessions, rollback):
    client, administrator = sessions
    administrator.execute("CREATE SEQUENCE ids; CREATE SEQUENCE other_ids START 50")
    client.execute("BEGIN; SELECT nextval('ids'); SELECT nextval('other_ids'); SAVEPOINT attempt")
    administrator.execute("SELECT setval('ids', 1)")
    with pytest.raises(SerializationFailure):
        client.execute("SELECT nextval('ids')")
    client.execute(rollback)
    assert client.execute("SELECT currval('ids'), lastval()").fetchone() == (1, 50)


@pytest.mark.xfail(strict=True, raises=SerializationFailure, reason="docs/known-issues.md")
def test_inserts_without_returning_commit_beside_a_setval(sessions):
    client, administrator = sessions
    administrator.execute("CREATE TABLE items (id bigserial PRIMARY KEY, amount int)")
    client.execute("BEGIN")
    client.execute("INSERT INTO items (amount) VALUES (1)")
    administrator.execute("SELECT setval('items_id_seq', 100)")
    client.execute("INSERT INTO items (amount) SELECT generate_series(1, 300)")
    client.execute("COMMIT")
    assert client.execute("SELECT count(*), min(id) FROM items").fetchone() == (301, 101)


@pytest.mark.parametrize(
    "refused_query", ["{0}", "{0}, (0), (0)", "{0} RETURNING id", "BEGIN; {0}; {0}; COMMIT", "BEGIN; {0}"]
)
def test_refused_insert_takes_no_sequence_value(sessions, refused_query):
    client, administrator = sessions
    insert = "INSERT INTO payments (amount) VALUES (0)"
    administrator.execute(
        """CREATE TABLE payments (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, amount int);
        CREATE ROLE revoked_clerk; GRANT USAGE ON SCHEMA numbered TO revoked_clerk;
        GRANT SELECT, INSERT ON payments TO revoked_clerk"""
    )
    try:
        for statement in ("SET ROLE revoked_clerk", insert, insert):
            client.execute(statement)
        administrator.execute("REVOKE INSERT ON payments FROM revoked_clerk")
        with pytest.raises(InsufficientPrivilege):
            client.execute(refused_query.format(insert))
        client.execute("ROLLBACK")
        client.execute("RESET ROLE")
        assert client.execute("SELECT lastval()").fetchone() == (2,)
        assert client.execute(insert + " RETURNING id").fetchone() == (3,)
    finally:
        administrator.execute(
            "DROP TABLE payments; REVOKE ALL ON SCHEMA numbered FROM revoked_clerk; DROP ROLE revoked_clerk"
        )
