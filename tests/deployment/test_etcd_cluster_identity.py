"""The log of an earlier etcd cluster never enters a later one."""

import pytest

from harness import wait_until
from harness.etcd import start_members


def start_second_cluster(start_cluster):
    """Members a and b form a new cluster. The stopped member c has the old log, with the marker."""
    cluster, members = start_members(start_cluster)
    # Each transfer raises the term, so that the old log looks newer than that of the new cluster.
    for name in "bcbcbc":
        members[name].take_leadership(members.values())
    members["c"].write_marker()
    cluster.run_dev("kill", "c.etcd")
    for name in "ab":
        cluster.run_dev("destroy", f"{name}.etcd")
    for name in "ab":
        cluster.run_command("etcd", "--site", name, "--bootstrap")
        members[name].start_process()
    assert not members["a"].has_marker() and not members["b"].has_marker()
    return cluster, members


@pytest.mark.parametrize("fault", ["cut", "power-loss"])
def test_old_member_discards_its_log_and_joins_the_new_cluster(start_cluster, fault):
    cluster, members = start_second_cluster(start_cluster)
    if fault == "cut":
        for site in "ab":
            cluster.run_dev("link", "c", site, "--cut")
        members["c"].start_process()
        members["c"].wait_for_log("starts from its own data")
        for site in "ab":
            cluster.run_dev("link", "c", site, "--reset")
        wait_until(lambda: cluster.list_processes()["c.etcd"]["state"] == "stopped", "the exit of c.etcd")
        members["c"].start_process()
    else:
        cluster.run_dev("down")
        cluster.run_dev("start", "proxy")
        for member in members.values():
            member.start_process()
    members["c"].wait_for_log("starts as a learner")
    assert not any(member.has_marker() for member in members.values())
