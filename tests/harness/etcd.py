"""Requests and faults for the etcd members of a `redoguard dev` cluster."""

import base64
import contextlib
import http.client
import json
import os
import signal
import ssl
from typing import Any, Callable, Collection, Mapping

from harness.cluster import Cluster
from harness.waiting import wait_until

MARKER_KEY = base64.b64encode(b"test-marker").decode()


class EtcdMember:
    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster = cluster
        self.process = f"{name}.etcd"
        self.client_port = cluster.list_processes()[self.process]["client_port"]
        self.log_offset = 0

    def open_connection(self, timeout: int, presents_certificate: bool = True) -> http.client.HTTPSConnection:
        credentials = self.cluster.directory / "credentials"
        context = ssl.create_default_context(cafile=credentials / "ca.crt")
        if presents_certificate:
            context.load_cert_chain(credentials / "node.crt", credentials / "node.key")
        return http.client.HTTPSConnection("127.0.0.1", self.client_port, timeout=timeout, context=context)

    def post_request(self, path: str, body: Mapping[str, Any], presents_certificate: bool = True) -> Any:
        """The decoded response of the JSON gateway. Raises OSError if there is none with status 200."""
        connection = self.open_connection(3, presents_certificate)
        connection.request("POST", path, json.dumps(body))
        response = connection.getresponse()
        if response.status != 200:
            raise OSError(f"{path}: status={response.status} body={response.read()!r}")
        return json.load(response)

    def repeat_request(self, path: str, body: Mapping[str, Any]) -> Any:
        return wait_until(
            lambda: self.post_request(path, body), f"{path} on {self.process}", ignored=(OSError,)
        )

    def has_majority(self) -> bool:
        try:
            return bool(self.post_request("/v3/kv/range", {"key": MARKER_KEY}))
        except OSError:
            return False

    def write_marker(self) -> None:
        self.repeat_request("/v3/kv/put", {"key": MARKER_KEY})

    def has_marker(self) -> bool:
        """Waits until the member is a voter with a majority."""
        return "kvs" in self.repeat_request("/v3/kv/range", {"key": MARKER_KEY})

    def get_member_ids(self) -> dict[str, str]:
        members = self.repeat_request("/v3/cluster/member/list", {})["members"]
        return {entry.get("name"): entry["ID"] for entry in members}

    def take_leadership(self, members: Collection["EtcdMember"]) -> None:
        def is_leader() -> bool:
            status = self.post_request("/v3/maintenance/status", {})
            member_id = status["header"]["member_id"]
            for member in members:  # Only the leader accepts the request.
                with contextlib.suppress(OSError):
                    member.post_request("/v3/maintenance/transfer-leadership", {"targetID": member_id})
            return bool(status.get("leader") == member_id)

        wait_until(is_leader, f"the leadership of {self.process}", ignored=(OSError,))

    def cut_power(self) -> None:
        """Kills etcd together with its monitor process, so that the member leaves no exit record."""
        process_group = self.cluster.list_processes()[self.process]["pid"]
        os.killpg(process_group, signal.SIGKILL)
        self.cluster.run_dev("kill", self.process)

    def start_process(self) -> None:
        self.log_offset = len(self.cluster.read_log(self.process))
        self.cluster.run_dev("start", self.process)

    def wait_for_log(self, text: str) -> None:
        """Considers the lines since the last start_process."""
        wait_until(
            lambda: text in self.cluster.read_log(self.process)[self.log_offset:],
            f"{text!r} in {self.process}.log",
        )


def start_members(
    start_cluster: Callable[..., Cluster], witness_count: int = 0
) -> tuple[Cluster, dict[str, EtcdMember]]:
    """Returns a cluster in which only the proxy and etcd run, and its members."""
    cluster = start_cluster(instance_count=1, arguments=["--witnesses", witness_count])
    names = []
    for process in cluster.list_processes():
        if process.endswith(".etcd"):
            names.append(process.removesuffix(".etcd"))
        elif process != "proxy":
            cluster.run_dev("kill", process)
    members = {name: EtcdMember(cluster, name) for name in names}
    assert not any(member.has_marker() for member in members.values())
    return cluster, members
