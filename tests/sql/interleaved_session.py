"""A session that runs random transactions one round trip at a time, and checks each response."""

import dataclasses
import random
import re
import struct
from collections import Counter
from typing import Any, Iterator, Sequence

from drivers import wire
from sql.serial_model import RANGE_TEMPLATE, TEMPLATES, History, Observation, Result, Template

KEYS = range(3)
SYNC = wire.make_message(b"S")
FLUSH = wire.make_message(b"H")
BIND_PORTAL = "bind portal"
FETCH_PORTAL = "fetch portal"
READ_ONLY = "SET TRANSACTION READ ONLY"
SAVEPOINT = "SAVEPOINT s"
ROLLBACK_TO = "ROLLBACK TO s"
CURRENT_SCN = "SELECT current_scn()"


def decode_row(body: bytes) -> list[int]:
    values, offset = [], 2
    while offset < len(body):
        (size,) = struct.unpack_from("!I", body, offset)
        values.append(int(body[offset + 4:offset + 4 + size]))
        offset += 4 + size
    return values


def decode_results(steps: Sequence[Observation], responses: list[tuple[bytes, Any]]) -> list[Result]:
    """Returns one result for each of the first `steps`. CloseComplete ends the step BIND_PORTAL."""
    results: list[Result] = []
    columns, rows = [], []
    for kind, body in responses:
        if kind == b"T":
            columns = [name.decode() for name, _ in body]
        elif kind == b"D":
            names, values = steps[len(results)].described_columns or columns, decode_row(body)
            assert len(names) == len(values), f"values={values} do not fit the described columns={names}"
            rows.append(dict(zip(names, values)))
        elif kind == b"E":
            results.append(body.decode())
        elif kind in b"Cs3":
            count = body.rstrip(b"\0").rpartition(b" ")[2]
            results.append((int(count) if count.isdigit() else len(rows), rows))
            rows = []
    return results


class InterleavedSession:
    def __init__(
        self,
        client: wire.WireClient,
        history: History,
        seed: int,
        generator: random.Random,
        outcomes: Counter[str],
    ) -> None:
        self.client = client
        self.history = history
        self.generator = generator
        self.outcomes = outcomes
        self.prepared_statements: dict[str, tuple[str, list[str]]] = {}  # Name and columns, by text.
        self.portal_count = 0
        # With few templates, a particular sequence of statements is much more likely.
        key_templates = [t for t in TEMPLATES if t.text.endswith(("id = $1", "*", "$1 FOR UPDATE"))]
        row_count_templates = [t for t in TEMPLATES if re.search("DELETE|CONFLICT|FOR UPDATE", t.text)]
        self.templates = [TEMPLATES, key_templates, row_count_templates][seed % 3]
        self.key_bias = 4 if self.templates is key_templates else 0

    def prepare_statements(self) -> None:
        self.client.exchange_messages(wire.make_query("DEALLOCATE ALL"))
        for table in self.history.current_state:
            for index, template in enumerate(TEMPLATES):
                text, name = template.text.format(table=table), f"{table}_{index}"
                messages = wire.make_parse(text, name) + wire.make_describe(b"S", name) + SYNC
                columns = dict(self.client.exchange_messages(messages)).get(b"T", [])
                self.prepared_statements[text] = name, [column.decode() for column, _ in columns]

    def generate_statement(self, templates: Sequence[Template], key: int) -> Observation:
        template = self.generator.choice(templates)
        (table,) = self.generator.choices(sorted(self.history.current_state), [6, 1])
        arguments = self.generator.choice([key] * self.key_bias + [*KEYS]), self.generator.randrange(1, 1000)
        return Observation(template.text.format(table=table), template, table, arguments)

    def generate_block(self) -> list[Observation]:
        steps, templates, key = [Observation("BEGIN")], self.templates, self.generator.choice(KEYS)
        has_portal = has_savepoint = False
        if self.generator.random() < 0.15:
            steps.append(Observation(CURRENT_SCN))
        if self.generator.random() < 0.5:
            steps.append(self.generate_statement([t for t in TEMPLATES if "FOR UPDATE" in t.text], key))
        for _ in range(self.generator.randint(1, 6)):
            portal_command = FETCH_PORTAL if has_portal else BIND_PORTAL
            savepoint_command = ROLLBACK_TO if has_savepoint else SAVEPOINT
            commands = ["", portal_command, savepoint_command, READ_ONLY, CURRENT_SCN]
            (command,) = self.generator.choices(commands, [20, 10 if has_portal else 2, 3, 2, 1])
            if command == BIND_PORTAL:
                steps.append(dataclasses.replace(self.generate_statement([RANGE_TEMPLATE], 0), text=command))
            elif command:
                steps.append(Observation(command))
            has_portal = command == BIND_PORTAL or (has_portal and command != ROLLBACK_TO)
            has_savepoint |= command == SAVEPOINT
            if command == READ_ONLY:
                templates = [template for template in TEMPLATES if template.is_plain_read]
            steps.append(self.generate_statement(templates, key))
        return steps + [Observation("COMMIT" if self.generator.random() < 0.9 else "ROLLBACK")]

    def encode_extended_step(self, step: Observation) -> bytes:
        if step.text == BIND_PORTAL:
            self.portal_count += 1
            return (
                wire.make_parse(RANGE_TEMPLATE.text.format(table=step.table))
                + wire.make_bind([str(step.arguments[0])], "", f"portal_{self.portal_count}", 0)
                + wire.make_message(b"C", b"S\0")
            )
        if step.text == FETCH_PORTAL:
            portal = f"portal_{self.portal_count}"
            return wire.make_describe(b"P", portal) + wire.make_execute(portal, 1)
        parameters = [str(value) for index, value in enumerate(step.arguments, 1) if f"${index}" in step.text]
        if step.template and self.generator.random() < 0.8:
            name, step.described_columns = self.prepared_statements[step.text]
            return wire.make_bind(parameters, name, "", 0) + wire.make_execute()
        messages = wire.make_parse(step.text) + wire.make_bind(parameters, "", "", 0)
        return messages + wire.make_describe(b"P") + wire.make_execute()

    def encode_round_trip(self, steps: Sequence[Observation], separator: bytes = b"") -> bytes:
        if self.generator.random() < 0.75 or any(step.text in (BIND_PORTAL, FETCH_PORTAL) for step in steps):
            return separator.join(map(self.encode_extended_step, steps)) + SYNC
        texts = [s.text.replace("$1", str(s.arguments[0])).replace("$2", str(s.arguments[1])) for s in steps]
        return wire.make_query("; ".join(texts))

    def exchange_steps(
        self, messages: bytes, steps: Sequence[Observation], observations: list[Observation]
    ) -> str | None:
        """Appends the steps that have a result to `observations`, and returns the SQLSTATE of an error."""
        results = decode_results(steps, self.client.exchange_messages(messages))
        sqlstate = results[-1] if isinstance(results[-1], str) else None
        assert sqlstate in (None, "40001", "23505", "0A000"), f"steps={steps} observations={observations}"
        assert len(results) == len(steps) or sqlstate, f"steps={steps} results={results}"
        self.outcomes[sqlstate or "success"] += 1
        for step, result in zip(steps, results[:-1] if sqlstate == "40001" else results):
            step.result = result
            if step.text == FETCH_PORTAL:
                portal = [entry for entry in observations if entry.text == BIND_PORTAL][-1]
                rows = portal.result[1] + step.result[1]
                portal.result, portal.is_partial = (len(rows), rows), bool(step.result[1])
            else:
                assert step.template or not isinstance(step.result, str), f"steps={steps}"
                step.is_partial = step.text == BIND_PORTAL
                observations.append(step)
        return sqlstate

    def publish_commits(self) -> None:
        if self.history.current_state != self.history.versions[-1][1]:
            responses = dict(self.client.exchange_messages(wire.make_query("SELECT last_commit_scn()")))
            self.history.publish_state(decode_row(responses[b"D"])[0])

    def run_pipeline(self) -> None:
        """Sends several implicit transactions before it reads a response."""
        transactions = [
            [self.generate_statement(self.templates, key) for _ in range(self.generator.randint(1, 4))]
            for key in self.generator.choices(KEYS, k=self.generator.randint(1, 3))
        ]
        self.client.socket.sendall(b"".join(map(self.encode_round_trip, transactions)))
        for steps in transactions:
            observations: list[Observation] = []
            sqlstate = self.exchange_steps(b"", steps, observations)
            assert sqlstate != "40001", f"40001 in one round trip: steps={steps}"
            self.history.check_transaction(observations, len(self.history.versions))
            if sqlstate is None:
                self.history.commit_transaction(observations)
        self.publish_commits()

    def run_block(self, block: Sequence[Observation], retry_count: int = 2) -> Iterator[None]:
        """Yields after each round trip."""
        remaining_steps = [dataclasses.replace(step) for step in block]
        observations: list[Observation] = []
        first_version_index = len(self.history.versions) - 1
        may_conflict = False
        while remaining_steps:
            (step_count,) = self.generator.choices([1, 2, 3, len(block)], [12, 4, 2, 1])
            steps, remaining_steps = remaining_steps[:step_count], remaining_steps[step_count:]
            is_interactive = len(steps) < len(block) or bool(observations)
            may_conflict |= any(step.template and not step.template.is_plain_read for step in steps)
            separator = FLUSH if is_interactive and self.generator.random() < 0.2 else b""
            sqlstate = self.exchange_steps(self.encode_round_trip(steps, separator), steps, observations)
            has_write = self.history.check_transaction(observations, first_version_index)
            if sqlstate == "40001":
                assert may_conflict and is_interactive, f"40001 for steps={steps} observations={observations}"
                self.client.exchange_messages(wire.make_query("ROLLBACK"))
                if retry_count > 0 and self.generator.random() < 0.7:
                    yield from self.run_block(block, retry_count - 1)
                return
            if sqlstate and any(entry.text == SAVEPOINT for entry in observations):
                later_steps = [step for step in remaining_steps if step.text != FETCH_PORTAL]
                remaining_steps = [Observation(ROLLBACK_TO), *(later_steps or [Observation("COMMIT")])]
            elif sqlstate:
                remaining_steps = [Observation("ROLLBACK")]
            elif steps[-1].text == "COMMIT" and has_write:
                self.history.commit_transaction(observations)
                self.publish_commits()
                self.outcomes["commit"] += 1
            yield

    def run_transactions(self) -> Iterator[None]:
        """Yields after each round trip, without end."""
        self.prepare_statements()
        while True:
            if self.generator.random() < 0.03:
                self.prepare_statements()
            if self.generator.random() < 0.4:
                self.run_pipeline()
                yield
            else:
                yield from self.run_block(self.generate_block())
