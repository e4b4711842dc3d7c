"""The history checker while instances forward programs. .ci/run also runs this under the sanitizers."""

import time

from faults.scenario import run_load
from faults.test_values import get_site_metric
from harness import wait_until
from history.workload import encode_payment_id, generate_message

MIN_FORWARDED_COUNT = 500
LOOKUPS_PER_CONNECTION = 50


def check_lookups_during_forwarding(scenario, site):
    """Under load, a key lookup in its own transaction runs as a short read on a writer."""
    query = f"SELECT message FROM {scenario.recorder.workload.payments_table} WHERE payment_id = %s"
    start_time = time.monotonic()
    scenario.wait_for_commits(site, count=1)

    def check_lookups_and_count_forwarded():
        for instance in scenario.get_instances(site):
            with scenario.cluster.connect(instance) as connection:
                for _ in range(LOOKUPS_PER_CONNECTION):
                    payment = scenario.get_acknowledged(site, since=start_time)[-1]
                    payment_id = encode_payment_id(*payment.key)
                    expected_rows = [(generate_message(payment_id, payment.message_size),)]
                    assert connection.execute(query, [payment_id]).fetchall() == expected_rows
        return get_site_metric(scenario.cluster, site, "writer_forwarded_total")

    wait_until(
        lambda: check_lookups_and_count_forwarded() >= MIN_FORWARDED_COUNT,
        f"writer_forwarded_total >= {MIN_FORWARDED_COUNT} on site {site}",
    )


def test_forwarded_programs_keep_every_promise_through_a_failover(cluster, output_directory):
    with run_load(cluster, output_directory, bench_arguments=["--hot-account-share", 0.9]) as scenario:
        scenario.wait_for_failover_readiness("b")
        check_lookups_during_forwarding(scenario, "a")
        scenario.run_dev("destroy", "a.storage")
        cluster.wait_for_primary("b")
        check_lookups_during_forwarding(scenario, "b")
        scenario.check_promises("b", "c")
