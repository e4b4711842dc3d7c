"""`redo dump` of a site that is committing."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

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
