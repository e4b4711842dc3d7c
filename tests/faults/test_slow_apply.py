"""A synchronous standby that applies more slowly than the primary could commit."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

from faults.disk_images import fill_data_pages
from harness import wait_until

# At the offered rate the backlog would grow by this much in less than 3 s.
MAX_BACKLOG_SIZE = 2 * 2**20


@contextlib.contextmanager
def run_page_load(cluster):
    """Offers site a up to 6 MB of new data pages per second, until an error. The result is its future."""
    stop_event = threading.Event()

    def fill_until_stopped():
        with cluster.connect("a.1") as connection:
            connection.execute("CREATE TABLE documents (content bytea)")
            while not stop_event.wait(0.02):
                fill_data_pages(connection, 128)

    with ThreadPoolExecutor(1) as executor:
        load = executor.submit(fill_until_stopped)
        try:
            yield load
        finally:
            stop_event.set()


def test_slow_data_files_slow_the_primary_and_leave_a_small_backlog_for_the_takeover(start_scenario):
    scenario = start_scenario(rate=3000, cache_size="8MiB")
    applier = scenario.wait_for_receiver("b")
    scenario.set_disk_faults("b", "slow-data 1")
    with run_page_load(scenario.cluster) as page_load:
        wait_until(
            lambda: scenario.cluster.read_metric(applier, "applier_backlog_seconds") > 1,
            "apply to fall behind",
        )
        for _ in range(6):
            scenario.keep_fault(1)
            assert scenario.cluster.read_metric(applier, "applier_backlog_bytes") < MAX_BACKLOG_SIZE
        scenario.wait_for_commits("a", count=1)
        assert not page_load.done(), page_load.exception()
        scenario.run_dev("destroy", "a.storage")
        scenario.wait_for_commits("b", count=1)
    scenario.set_disk_faults("b")
    scenario.check_promises("b", "c")
