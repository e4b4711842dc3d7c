import http.client
import json
import ssl

import pytest

from harness import wait_until

MEMBER_LIST = "/v3/cluster/member/list"
LINEARIZABLE_READ = "/v3/kv/range"


def post_request(cluster, member, path, presents_certificate=True):
    """The decoded response of the gateway of `member`, or None if its status is not 200."""
    processes = json.loads(cluster.run_dev("list", "--json").stdout)
    port = next(entry["client_port"] for entry in processes if entry["name"] == f"{member}.etcd")
    credentials = cluster.directory / "credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.crt")
    if presents_certificate:
        context.load_cert_chain(credentials / "node.crt", credentials / "node.key")
    connection = http.client.HTTPSConnection("127.0.0.1", port, timeout=3, context=context)
    connection.request("POST", path, json.dumps({"key": "Lw=="} if path == LINEARIZABLE_READ else {}))
    response = connection.getresponse()
    return json.load(response) if response.status == 200 else None


def has_majority(cluster, member):
    try:
        return post_request(cluster, member, LINEARIZABLE_READ) is not None
    except OSError:
        return False


def get_member_ids(cluster):
    return {entry.get("name"): entry["ID"] for entry in post_request(cluster, "a", MEMBER_LIST)["members"]}


def test_a_client_without_the_certificate_is_refused(shared_cluster):
    assert has_majority(shared_cluster, "a")
    with pytest.raises(OSError):
        post_request(shared_cluster, "a", LINEARIZABLE_READ, presents_certificate=False)


@pytest.mark.parametrize("fault", ["kill", "destroy"])
def test_a_restarted_member_rejoins_as_a_new_one(start_cluster, fault):
    cluster = start_cluster(instance_count=1)
    wait_until(lambda: has_majority(cluster, "c"))
    old_ids = get_member_ids(cluster)
    cluster.run_dev(fault, "c.etcd")
    wait_until(lambda: has_majority(cluster, "a"))
    cluster.run_dev("start", "c.etcd")
    wait_until(lambda: has_majority(cluster, "c"))
    new_ids = wait_until(lambda: "c" in (ids := get_member_ids(cluster)) and ids)
    assert {name for name in new_ids if new_ids[name] != old_ids[name]} == {"c"}


def test_an_empty_member_does_not_vote_without_a_majority_of_the_others(start_cluster):
    cluster = start_cluster(instance_count=1)
    cluster.run_dev("kill", "b.etcd")
    cluster.run_dev("destroy", "c.etcd")
    cluster.run_dev("start", "c.etcd")
    wait_until(lambda: "waits for a majority" in cluster.read_log("c.etcd"))
    assert not has_majority(cluster, "a")
    cluster.run_dev("start", "b.etcd")
    wait_until(lambda: has_majority(cluster, "c"))


def test_a_cut_isolates_only_the_member_of_that_site(start_cluster):
    cluster = start_cluster(instance_count=1)
    for site in ("a", "b"):
        cluster.run_dev("link", "c", site, "--cut")
    assert not has_majority(cluster, "c")
    wait_until(lambda: has_majority(cluster, "a"))
    cluster.run_dev("link", "c", "a", "--reset")
    cluster.run_dev("link", "c", "b", "--reset")
    wait_until(lambda: has_majority(cluster, "c"))
