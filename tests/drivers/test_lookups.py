"""Lookups that an instance answers from its cached pages."""

import contextlib

from harness import Cluster


def test_lookup_on_any_instance_shows_the_last_commit(shared_cluster: Cluster) -> None:
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(shared_cluster.connect(f"a.{number}")) for number in range(1, 5)]
        connections[0].execute("CREATE TABLE counters (id int PRIMARY KEY, code int UNIQUE, count int)")
        connections[0].execute("INSERT INTO counters VALUES (1, 1, -1)")
        for count in range(24):
            connections[count % 4].execute("UPDATE counters SET count = %s WHERE id = 1", [count])
            query = f"SELECT count FROM counters WHERE {'code' if count % 3 == 0 else 'id'} = %s"
            # The later repetitions find the changed page in the cache.
            for connection in connections * 5:
                assert connection.execute(query, [1]).fetchall() == [(count,)]
        connections[0].execute("DROP TABLE counters")
