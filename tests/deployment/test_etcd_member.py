"""When `redoguard etcd` lets a member vote. faults/test_etcd_members.py has the cases under load."""

import contextlib

import pytest

from faults.disk_images import restore_image, save_image
from harness import run_redoguard, wait_until
from harness.etcd import EtcdMember, start_members
from harness.ports import reserve_ports

WAITS_FOR_COMPARISON = "may be an old copy"


def change_membership(member, action, body, expected_names):
    def is_applied():
        with contextlib.suppress(OSError):
            member.post_request(f"/v3/cluster/member/{action}", body)
        return set(member.get_member_ids()) == expected_names

    wait_until(is_applied, f"the membership after action={action}")


def test_a_client_without_the_certificate_is_refused(shared_cluster):
    member = EtcdMember(shared_cluster, "a")
    assert member.has_majority()
    with pytest.raises(OSError):
        member.post_request("/v3/cluster/member/list", {}, presents_certificate=False)


@pytest.mark.parametrize(
    "version, expected_error",
    [("3.7.0", "supported versions of etcd are 3.4, 3.5"), ("3.5.2", "can lose a committed write")],
)
def test_an_unknown_etcd_version_is_refused(output_directory, tmp_path, version, expected_error):
    program = tmp_path / "etcd"
    program.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    program.chmod(0o700)
    with reserve_ports() as base_port:
        arguments = ["dev", "up", "--directory", output_directory / "cluster", "--base-port", base_port]
        result = run_redoguard(*arguments, environment={"PATH": str(tmp_path)}, check=False)
    assert result.returncode == 1 and expected_error in result.stderr


def test_a_restarted_member_is_replaced_only_if_its_data_is_old_or_lost(start_cluster):
    cluster, members = start_members(start_cluster)

    def list_replaced_members():
        old_ids = members["a"].get_member_ids()
        members["c"].start_process()
        assert members["c"].has_marker()
        return [name for name, id_ in members["c"].get_member_ids().items() if id_ != old_ids[name]]

    members["c"].write_marker()
    cluster.run_dev("kill", "c.etcd")
    image = save_image(cluster, "c.etcd")
    assert list_replaced_members() == []
    members["c"].cut_power()
    assert list_replaced_members() == []
    members["c"].cut_power()
    restore_image(cluster, "c.etcd", image)
    assert list_replaced_members() == ["c"]
    cluster.run_dev("destroy", "c.etcd")
    assert list_replaced_members() == ["c"]
    # A copy from before the first start still has the mark of --bootstrap.
    cluster.run_dev("destroy", "c.etcd")
    cluster.run_command("etcd", "--site", "c", "--bootstrap")
    assert list_replaced_members() == ["c"]


def test_a_replacement_continues_after_a_change_whose_response_was_lost(start_cluster):
    """The test makes the launcher's requests, so etcd has applied them without the launcher's knowledge."""
    cluster, members = start_members(start_cluster)
    peer = members["a"]
    for is_learner_added in (False, True):
        peer.write_marker()
        entries = peer.repeat_request("/v3/cluster/member/list", {})["members"]
        entry = next(entry for entry in entries if entry.get("name") == "c")
        cluster.run_dev("destroy", "c.etcd")
        change_membership(peer, "remove", {"ID": entry["ID"]}, expected_names={"a", "b"})
        if is_learner_added:
            body = {"peerURLs": entry["peerURLs"], "isLearner": True}
            change_membership(peer, "add", body, expected_names={"a", "b", None})
        learner_id = peer.get_member_ids().get(None)
        members["c"].start_process()
        assert members["c"].has_marker()
        member_ids = members["c"].get_member_ids()
        assert set(member_ids) == {"a", "b", "c"}
        assert (member_ids["c"] == learner_id) == is_learner_added


def test_a_removal_outlasts_an_election(start_cluster):
    cluster, members = start_members(start_cluster)
    members["c"].take_leadership(members.values())
    cluster.run_dev("kill", "c.etcd")
    cluster.run_command("etcd", "--site", "c", "--remove")
    wait_until(lambda: set(members["a"].get_member_ids()) == {"a", "b"})


def test_a_dead_learner_does_not_keep_another_member_out(start_cluster):
    cluster, members = start_members(start_cluster, witness_count=2)
    peer = members["a"]
    peer.write_marker()
    entries = peer.repeat_request("/v3/cluster/member/list", {})["members"]
    entry = next(entry for entry in entries if entry.get("name") == "w2")
    cluster.run_dev("destroy", "w2.etcd")
    change_membership(peer, "remove", {"ID": entry["ID"]}, expected_names={"a", "b", "c", "w1"})
    body = {"peerURLs": entry["peerURLs"], "isLearner": True}
    change_membership(peer, "add", body, expected_names={"a", "b", "c", "w1", None})
    cluster.run_dev("destroy", "c.etcd")
    for name in ("c", "w2"):
        members[name].start_process()
        assert members[name].has_marker()


@pytest.mark.parametrize("witness_count, old_names", [(0, ["a", "b"]), (2, ["a", "b", "w1", "w2"])])
def test_a_majority_of_old_copies_waits_for_the_current_member(start_cluster, witness_count, old_names):
    cluster, members = start_members(start_cluster, witness_count)
    images = {}
    for name in old_names:
        cluster.run_dev("pause", f"{name}.etcd")
        images[name] = save_image(cluster, f"{name}.etcd")
        cluster.run_dev("resume", f"{name}.etcd")
    members["c"].write_marker()
    cluster.run_dev("down")
    cluster.run_dev("start", "proxy")
    for name, image in images.items():
        restore_image(cluster, f"{name}.etcd", image)
        members[name].start_process()
        members[name].wait_for_log(WAITS_FOR_COMPARISON)
    members["c"].start_process()
    assert all(member.has_marker() for member in members.values())


def test_the_copy_of_a_replaced_member_does_not_block_a_restart_of_all(start_cluster):
    cluster, members = start_members(start_cluster)
    images = {}
    for name in "ab":
        cluster.run_dev("kill", f"{name}.etcd")
        images[name] = save_image(cluster, f"{name}.etcd")
        if name == "b":
            cluster.run_dev("destroy", "b.etcd")
        members[name].start_process()
        members[name].write_marker()
    cluster.run_dev("down")
    cluster.run_dev("start", "proxy")
    for name, image in images.items():
        restore_image(cluster, f"{name}.etcd", image)
    for member in members.values():
        member.start_process()
    assert all(member.has_marker() for member in members.values())


def test_a_rebooted_member_starts_without_a_lost_one_only_after_the_statement(start_cluster):
    cluster, members = start_members(start_cluster)
    members["c"].write_marker()
    cluster.run_dev("destroy", "a.etcd")
    members["c"].cut_power()
    members["c"].start_process()
    members["c"].wait_for_log("--site c --members-off a`")
    result = cluster.run_command("etcd", "--site", "c", "--members-off", "a,b", check=False)
    assert result.returncode == 1 and "member b is not off" in result.stderr
    assert not members["b"].has_majority()
    cluster.run_command("etcd", "--site", "c", "--members-off", "a")
    assert members["c"].has_marker()
    result = cluster.run_command("etcd", "--site", "c", "--remove", check=False)
    assert result.returncode == 1 and "would lose its majority" in result.stderr


def test_an_empty_member_does_not_vote_without_a_majority_of_the_others(start_cluster):
    cluster, members = start_members(start_cluster)
    cluster.run_dev("kill", "b.etcd")
    cluster.run_dev("destroy", "c.etcd")
    members["c"].start_process()
    members["c"].wait_for_log("waits for a majority")
    assert not members["a"].has_majority()
    members["b"].start_process()
    wait_until(members["c"].has_majority)


def test_a_cut_isolates_only_the_member_of_that_site(start_cluster):
    cluster, members = start_members(start_cluster)
    for site in ("a", "b"):
        cluster.run_dev("link", "c", site, "--cut")
    assert not members["c"].has_majority()
    wait_until(members["a"].has_majority)
    cluster.run_dev("link", "c", "a", "--reset")
    cluster.run_dev("link", "c", "b", "--reset")
    wait_until(members["c"].has_majority)
