"""The primary loses frames that it has shipped and not flushed."""

import pytest

from harness import wait_until

COPY_MESSAGE = "copying redo that only the synchronous standby holds"


def is_standby_ahead(scenario):
    """Whether site b holds frames that a later status does not show on site a."""
    threads = zip(scenario.get_site_status("b")["threads"], scenario.get_site_status("a")["threads"])
    return any(standby["durable_scn"] > primary["durable_scn"] for standby, primary in threads)


@pytest.mark.parametrize(("failed_sites", "expected_primary"), [("ba", "a"), ("a", "b")])
def test_15_power_loss_with_shipped_and_unflushed_frames(scenario, failed_sites, expected_primary):
    instances = scenario.get_instances("a")
    scenario.set_disk_faults("a", *(f"slow-redo {index + 1} 600000" for index in range(len(instances))))
    scenario.wait_for_log("a.storage", "disk faults: slow-redo")
    wait_until(lambda: is_standby_ahead(scenario), "frames that only site b has flushed")
    for site in failed_sites:
        scenario.cut_power(site)
    if expected_primary == "b":
        scenario.wait_for_commits("b")
    for site in failed_sites:
        scenario.run_dev("start", site)
    assert scenario.wait_for_primary() == expected_primary
    has_copied = any(COPY_MESSAGE in scenario.cluster.read_log(instance) for instance in instances)
    assert has_copied == (expected_primary == "a")
    assert scenario.get_epochs()[-1]["loss"] is None
    scenario.check_recovery()
