"""Restarted etcd members neither roll the configuration back nor prevent a takeover."""

import os
import shutil

import pytest

from faults.disk_images import restore_image, save_image
from harness.etcd import EtcdMember


@pytest.mark.parametrize("old_processes", [["a.etcd"], ["a.etcd", "a.storage"]], ids="-".join)
def test_old_member_forms_no_majority_with_an_outdated_one(start_scenario, old_processes):
    scenario = start_scenario(instance_count=1)
    member = EtcdMember(scenario.cluster, "a")
    for site in "ac":
        scenario.run_dev("link", "b", site, "--cut")
    images = {}
    scenario.run_dev("pause", "a")
    for process in old_processes:
        images[process] = save_image(scenario.cluster, process)
    scenario.run_dev("resume", "a")
    member.write_marker()
    scenario.run_command("set-protection", "maximum-protection", "--sync-standby", "c")
    scenario.wait_for_commits("a")

    # The restart of the proxy discards the bytes that the cut links hold.
    for action, target in (("kill", "a"), ("kill", "proxy"), ("start", "proxy")):
        scenario.run_dev(action, target)
    scenario.run_dev("link", "a", "c", "--cut")
    scenario.run_dev("link", "a", "b", "--reset")
    for process, image in images.items():
        restore_image(scenario.cluster, process, image)
    member.start_process()
    scenario.run_dev("start", "a")
    member.wait_for_log("may be an old copy")
    assert not EtcdMember(scenario.cluster, "b").has_majority()
    for site in "ab":
        scenario.run_dev("link", site, "c", "--reset")
    assert member.has_marker()
    scenario.check_recovery()


def start_failing_etcd(scenario, member, program_directory):
    """The program passes the launcher's checks and exits when it should serve."""
    program = program_directory / "etcd"
    real_etcd = shutil.which("etcd")
    program.write_text(
        f'#!/bin/sh\ncase "$*" in *--version) exec {real_etcd} "$@";; esac\necho injected failure\nexit 1\n'
    )
    program.chmod(0o700)
    scenario.cluster.environment["PATH"] = f"{program.parent}:{os.environ['PATH']}"
    member.start_process()
    del scenario.cluster.environment["PATH"]
    member.wait_for_log("injected failure")
    scenario.run_dev("kill", member.process)


@pytest.mark.parametrize("fault", ["crash", "reboot-and-failed-start"])
def test_standby_takes_over_when_the_primary_is_lost_during_a_member_restart(start_scenario, tmp_path, fault):
    scenario = start_scenario(instance_count=1)
    member = EtcdMember(scenario.cluster, "c")
    if fault == "crash":
        scenario.run_dev("kill", "c.etcd")
    else:
        member.cut_power()
        start_failing_etcd(scenario, member, tmp_path)
    scenario.run_dev("destroy", "a")
    member.start_process()
    scenario.check_promises("b", "c")


def test_a_failed_first_start_can_be_repeated(start_scenario, tmp_path):
    scenario = start_scenario(instance_count=1)
    for site in "abc":
        scenario.run_dev("destroy", f"{site}.etcd")
    for site in "ab":
        scenario.run_command("etcd", "--site", site, "--bootstrap")
    scenario.run_dev("start", "a.etcd")
    member = EtcdMember(scenario.cluster, "b")
    start_failing_etcd(scenario, member, tmp_path)
    member.start_process()
    member.write_marker()
    assert EtcdMember(scenario.cluster, "a").has_marker()


def test_new_etcd_cluster_receives_the_record_from_the_sites(start_scenario):
    scenario = start_scenario(instance_count=1)
    for site in "abc":
        scenario.run_dev("destroy", f"{site}.etcd")
    for site in "abc":
        scenario.run_command("etcd", "--site", site, "--bootstrap")
        scenario.run_dev("start", f"{site}.etcd")
    scenario.check_recovery()
