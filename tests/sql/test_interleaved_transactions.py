"""Every result of interleaved transactions must fit a serial model, also if the transaction never commits.

A seed has its own tables and sends one request at a time, so its commit order is known. The seeds run
concurrently only because a write may have to wait until an idle session loses its row locks.
"""

import contextlib
import os
import random
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Callable

from drivers.wire import WireClient
from harness import Cluster
from sql.interleaved_session import KEYS, InterleavedSession
from sql.serial_model import History, State, Table, copy_state, insert_row

SEED_COUNT = int(os.environ.get("REDOGUARD_INTERLEAVING_SEED_COUNT", "128"))
THREAD_COUNT = 64
ROUND_TRIP_COUNT = 60


def create_table(name: str, state: State, generator: random.Random) -> str:
    """Changes `state`, and returns the SQL for that change."""
    table = state[name] = Table(generator.sample(["id", "balance", "category"], 3))
    for key in KEYS:
        insert_row(table, key, generator.randrange(1000))
    columns = ", ".join(f"{column} int DEFAULT 0" for column in table.columns)
    rows = ", ".join(f"({key}, {row['balance']})" for key, row in table.rows.items())
    return (
        f"DROP TABLE IF EXISTS {name}; CREATE TABLE {name} ({columns}, PRIMARY KEY (id));"
        f"INSERT INTO {name} (id, balance) VALUES {rows}"
    )


def change_schema(state: State, generator: random.Random) -> str:
    """Changes `state`, and returns the SQL for that change."""
    name, other_name = sorted(state, reverse=generator.random() < 0.2)
    table = state[name]
    match generator.choice(["recreate", "recreate", "truncate", "add column", "swap", "index", "drop index"]):
        case "recreate":
            return create_table(name, state, generator)
        case "truncate":
            table.rows.clear()
            return f"TRUNCATE {name}"
        case "add column":
            table.columns.append(f"column_{len(table.columns)}")
            for row in table.rows.values():
                row[table.columns[-1]] = 0
            return f"ALTER TABLE {name} ADD {table.columns[-1]} int DEFAULT 0"
        case "swap":
            state[name], state[other_name] = state[other_name], table
            renames = [(name, f"{name}_old"), (other_name, name), (f"{name}_old", other_name)]
            return "; ".join(f"ALTER TABLE {source} RENAME TO {target}" for source, target in renames)
        case "index":
            return f"CREATE INDEX IF NOT EXISTS {name}_category ON {name} (category)"
        case _:
            return f"DROP INDEX IF EXISTS {name}_category"


def run_seed(cluster: Cluster, seed: int) -> Counter[str]:
    generator = random.Random(seed)
    outcomes: Counter[str] = Counter()
    with contextlib.ExitStack() as stack:
        migrator = stack.enter_context(cluster.connect("a.2"))
        state: State = {}
        for suffix in "ab":
            migrator.execute(create_table(f"interleaved_{seed}_{suffix}", state, generator), prepare=False)
        stack.callback(migrator.execute, f"DROP TABLE {', '.join(state)}")
        history = History(state)
        sessions = []
        for instance in ("a.1", "a.1", generator.choice(["a.1", "a.2"])):
            client = stack.enter_context(WireClient(cluster.connect(instance, sslmode="disable")))
            sessions.append(InterleavedSession(client, history, seed, generator, outcomes).run_transactions())
        for round_trip_index in range(ROUND_TRIP_COUNT):
            next(generator.choice(sessions))
            # An early change leaves the most time to use the outdated prepared statements.
            if round_trip_index == 8 or generator.random() < 0.04:
                history.current_state = copy_state(history.current_state)
                migrator.execute(change_schema(history.current_state, generator), prepare=False)
                if history.current_state != history.versions[-1][1]:
                    history.publish_state(migrator.execute("SELECT last_commit_scn()").fetchall()[0][0])
    return outcomes


def test_every_result_fits_one_serial_state(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(settings={"row_lock_idle_timeout": "100ms"})
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        futures = [pool.submit(run_seed, cluster, seed) for seed in range(SEED_COUNT)]
    print(f"failed_seeds={[seed for seed, future in enumerate(futures) if future.exception()]}")
    outcomes = sum((future.result() for future in futures), Counter[str]())
    print(f"outcomes={dict(outcomes)}")
    assert set(outcomes) == {"success", "commit", "40001", "23505", "0A000"}
