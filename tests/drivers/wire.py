"""A client that sends raw protocol messages, for sequences that drivers do not produce on demand."""

import os
import socket
import struct
from typing import Any, Sequence

import psycopg

from harness.waiting import TIMEOUT_SCALE


def make_message(kind: bytes, body: bytes = b"") -> bytes:
    return kind + struct.pack("!I", len(body) + 4) + body


def encode_string(text: str) -> bytes:
    return text.encode() + b"\0"


def make_query(query: str) -> bytes:
    return make_message(b"Q", encode_string(query))


def make_parse(query: str, name: str = "") -> bytes:
    return make_message(b"P", encode_string(name) + encode_string(query) + b"\0\0")


def make_bind(parameters: Sequence[str], statement: str, portal: str, result_format: int) -> bytes:
    values = b"".join(struct.pack("!I", len(value.encode())) + value.encode() for value in parameters)
    return make_message(
        b"B",
        encode_string(portal) + encode_string(statement) + struct.pack("!HH", 0, len(parameters)) + values
        + struct.pack("!HH", 1, result_format),
    )


def make_describe(kind: bytes, name: str = "") -> bytes:
    return make_message(b"D", kind + encode_string(name))


def make_execute(portal: str = "", row_limit: int = 0) -> bytes:
    return make_message(b"E", encode_string(portal) + struct.pack("!I", row_limit))


def summarize_response(kind: bytes, body: bytes) -> tuple[bytes, Any]:
    """Drops what differs between correct servers: message texts, and the table OIDs of result columns."""
    if kind in b"EN":
        return kind, next(field[1:] for field in body.split(b"\0") if field.startswith(b"C"))
    if kind != b"T":
        return kind, body
    columns = []
    remaining = body[2:]
    while remaining:
        name, _, remaining = remaining.partition(b"\0")
        columns.append((name, remaining[6:18]))
        remaining = remaining[18:]
    return kind, columns


class WireClient:
    """Takes over the socket of a psycopg connection that has no TLS."""

    def __init__(self, connection: psycopg.Connection[Any]) -> None:
        self.connection = connection
        self.socket = socket.socket(fileno=os.dup(connection.fileno()))
        self.socket.settimeout(60 * TIMEOUT_SCALE)
        self.input = self.socket.makefile("rb")

    def __enter__(self) -> "WireClient":
        return self

    def __exit__(self, *exception: object) -> None:
        self.input.close()
        self.socket.close()
        self.connection.close()

    def exchange_messages(self, messages: bytes) -> list[tuple[bytes, Any]]:
        """Returns the responses up to ReadyForQuery or the end of the connection."""
        self.socket.sendall(messages)
        responses: list[tuple[bytes, Any]] = []
        while not responses or responses[-1][0] != b"Z":
            header = self.input.read(5)
            if not header:
                break
            body = self.input.read(int.from_bytes(header[1:], "big") - 4)
            responses.append(summarize_response(header[:1], body))
        return responses
