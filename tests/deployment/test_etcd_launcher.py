"""`redoguard etcd` against a mock gateway that applies membership changes but loses their responses."""

import http.server
import itertools
import json
import socketserver
import ssl
import threading
import tomllib

import pytest

from harness import run_redoguard


class GatewayHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_body({"etcdcluster": "3.4.0"})

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.server.apply_request(self.path.rpartition("/")[2], request):
            self.send_body({"members": self.server.members})

    def send_body(self, body):
        content = json.dumps(body).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)


class MockGateway(socketserver.TCPServer):
    """Replaces member a of a stopped cluster, as the launcher of member c reaches it."""

    allow_reuse_address = True

    def __init__(self, cluster):
        self.config_file = cluster.environment["REDOGUARD_CONFIG"]
        self.directory = cluster.directory
        with open(self.config_file, "rb") as file:
            config = tomllib.load(file)
        host = next(route["host"] for route in config["routes"] if (route["from"], route["to"]) == ("c", "a"))
        members = {name: site["etcd"] for name, site in config["sites"].items()}
        super().__init__((host, members["a"]["client_port"]), GatewayHandler)
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        credentials = cluster.directory / "credentials"
        context.load_cert_chain(credentials / "node.crt", credentials / "node.key")
        self.socket = context.wrap_socket(self.socket, server_side=True)
        self.members = [
            {"ID": name, "name": name, "peerURLs": [f"https://{member['peer_host']}:{member['peer_port']}"]}
            for name, member in sorted(members.items())
        ]
        self.new_ids = map(str, itertools.count(1))
        self.changes = []
        # The next requests with these operations, in this order, get no response.
        self.lost_responses = []

    def apply_request(self, operation, request):
        """Returns whether the request gets a response."""
        if operation == "remove":
            self.members = [member for member in self.members if member["ID"] != request["ID"]]
        elif operation == "add":
            self.members.append({"ID": next(self.new_ids), **request})
        if operation in ("remove", "add"):
            self.changes.append(operation)
        if self.lost_responses[:1] != [operation]:
            return True
        self.lost_responses.pop(0)
        return False

    def run_launcher(self):
        """Returns the names in the --initial-cluster argument with which the launcher runs etcd."""
        program = self.directory / "etcd"
        program.write_text('#!/bin/sh\necho "$@"\n')
        program.chmod(0o700)
        environment = {"PATH": str(self.directory)}
        result = run_redoguard("etcd", "--site", "c", "--config", self.config_file, environment=environment)
        entries = result.stdout.split("--initial-cluster=")[1].split()[0]
        return [entry.partition("=")[0] for entry in entries.split(",")]


@pytest.fixture
def gateway(start_cluster):
    cluster = start_cluster(instance_count=1)
    cluster.run_dev("down")
    with MockGateway(cluster) as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


@pytest.mark.parametrize("lost_responses", [["add"], ["remove", "range"]], ids="-".join)
def test_a_change_whose_response_is_lost_is_neither_repeated_nor_ignored(gateway, lost_responses):
    gateway.lost_responses = list(lost_responses)
    assert gateway.run_launcher() == ["a", "b", "c"]
    assert (gateway.changes, gateway.lost_responses) == (["remove", "add"], [])


def test_a_nameless_member_of_an_earlier_launcher_is_replaced(gateway):
    del gateway.members[-1]["name"]
    assert gateway.run_launcher() == ["a", "b", "c"]
    assert gateway.changes == ["remove", "add"]
