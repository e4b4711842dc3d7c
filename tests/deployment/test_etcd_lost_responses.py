"""A change of the etcd membership whose response is lost is neither repeated nor ignored."""

import contextlib
import http.server
import socketserver
import ssl
import threading
import tomllib

from harness.etcd import start_members

CHANGES = ["remove", "add", "promote"]


@contextlib.contextmanager
def run_gateway_proxy(member, host, applied_changes):
    """Forwards requests to `member`, and drops the response to each successful change. Yields its port."""

    class RequestHandler(http.server.BaseHTTPRequestHandler):
        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with contextlib.closing(member.open_connection(timeout=60)) as connection:
                connection.request(self.command, self.path, body)
                response = connection.getresponse()
                content = response.read()
            change = self.path.removeprefix("/v3/cluster/member/")
            if response.status == 200 and change in CHANGES:
                applied_changes.append(change)
                return
            self.send_response_only(response.status)
            self.send_header("Content-Length", len(content))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = forward_request

    credentials = member.cluster.directory / "credentials"
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(credentials / "node.crt", credentials / "node.key")
    with socketserver.ThreadingTCPServer((host, 0), RequestHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


def test_a_replacement_survives_the_loss_of_each_response(start_cluster):
    cluster, members = start_members(start_cluster)
    members["a"].write_marker()
    cluster.run_dev("destroy", "c.etcd")
    config_file = cluster.directory / "redoguard.toml"
    applied_changes = []
    with contextlib.ExitStack() as stack:
        text = config_file.read_text()
        stack.callback(config_file.write_text, text)
        for route in tomllib.loads(text)["routes"]:
            if route["from"] == "c" and route["to"] != "c":
                member = members[route["to"]]
                port = stack.enter_context(run_gateway_proxy(member, route["host"], applied_changes))
                text = text.replace(f"client_port = {member.client_port}\n", f"client_port = {port}\n")
        config_file.write_text(text)
        members["c"].start_process()
        assert members["c"].has_marker()
    assert sorted(applied_changes) == sorted(CHANGES)
    assert set(members["c"].get_member_ids()) == {"a", "b", "c"}
