"""A serial model of two small tables, and the statements that it can execute."""

from dataclasses import dataclass, field
from typing import Any, Callable, Sequence

Row = dict[str, int]
# The row count and rows of a statement, or its SQLSTATE.
Result = tuple[int, list[Row]] | str


@dataclass
class Table:
    columns: list[str]
    rows: dict[int, Row] = field(default_factory=dict)


State = dict[str, Table]


def copy_state(state: State) -> State:
    return {
        name: Table(list(table.columns), {key: dict(row) for key, row in table.rows.items()})
        for name, table in state.items()
    }


@dataclass(frozen=True)
class Template:
    """`text` contains {table}. `execute` takes a Table and the values of $1 (a key) and $2 (an amount)."""

    text: str
    execute: Callable[[Table, int, int], Result]

    @property
    def is_write(self) -> bool:
        return not self.text.startswith("SELECT")

    @property
    def is_plain_read(self) -> bool:
        return not self.is_write and "FOR UPDATE" not in self.text


def select_rows(table: Table, condition: Callable[[Row], bool], columns: Sequence[str] = ()) -> Result:
    rows = [row for _, row in sorted(table.rows.items()) if condition(row)]
    return len(rows), [{column: row[column] for column in columns or table.columns} for row in rows]


def select_row(table: Table, key: int, _amount: int) -> Result:
    return select_rows(table, lambda row: row["id"] == key)


def select_balance(table: Table, key: int, _amount: int) -> Result:
    return select_rows(table, lambda row: row["id"] == key, ["balance"])


def select_range(table: Table, key: int, _amount: int) -> Result:
    return select_rows(table, lambda row: row["id"] >= key, ["id", "balance"])


def select_category(table: Table, key: int, _amount: int) -> Result:
    return select_rows(table, lambda row: row["category"] == key, ["id", "balance"])


def insert_row(table: Table, key: int, amount: int) -> Result:
    if key in table.rows:
        return "23505"
    table.rows[key] = dict.fromkeys(table.columns, 0) | {"id": key, "balance": amount}
    return 1, []


def add_to_balance(table: Table, key: int, amount: int) -> Result:
    if key in table.rows:
        table.rows[key]["balance"] += amount
    return int(key in table.rows), []


def upsert_row(table: Table, key: int, amount: int) -> Result:
    return (add_to_balance if key in table.rows else insert_row)(table, key, amount)


def update_and_select_row(table: Table, key: int, amount: int) -> Result:
    add_to_balance(table, key, amount)
    return select_row(table, key, amount)


def update_all_rows(table: Table, key: int, amount: int) -> Result:
    for row in table.rows.values():
        row.update(category=key, balance=row["balance"] + amount)
    return len(table.rows), []


def delete_row(table: Table, key: int, _amount: int) -> Result:
    return int(table.rows.pop(key, None) is not None), []


RANGE_TEMPLATE = Template("SELECT id, balance FROM {table} WHERE id >= $1 ORDER BY id", select_range)
INSERT_TEXT = "INSERT INTO {table} (id, balance) VALUES ($1, $2)"
TEMPLATES = [
    RANGE_TEMPLATE,
    Template("SELECT * FROM {table} WHERE id = $1", select_row),
    Template("SELECT balance FROM {table} WHERE id = $1", select_balance),
    Template("SELECT balance FROM {table} WHERE id = $1 FOR UPDATE", select_balance),
    Template("SELECT balance FROM {table} WHERE $1 = id FOR UPDATE", select_balance),
    Template("SELECT balance FROM {table} WHERE id = $1 AND current_user <> ''", select_balance),
    Template("SELECT id, balance FROM {table} WHERE category = $1 ORDER BY id", select_category),
    Template(INSERT_TEXT, insert_row),
    Template(INSERT_TEXT + " ON CONFLICT (id) DO UPDATE SET balance = {table}.balance + $2", upsert_row),
    Template("UPDATE {table} SET balance = balance + $2 WHERE id = $1", add_to_balance),
    Template("UPDATE {table} SET balance = balance + $2 WHERE id = $1 RETURNING *", update_and_select_row),
    Template("UPDATE {table} SET category = $1, balance = balance + $2", update_all_rows),
    Template("DELETE FROM {table} WHERE id = $1", delete_row),
]


@dataclass
class Observation:
    """One statement and what its client saw. Without `template`, `text` does not access a table."""

    text: str
    template: Template | None = field(default=None, repr=False)
    table: str = ""
    arguments: tuple[int, int] = (0, 0)
    described_columns: list[str] | None = None  # Of a named statement.
    result: Any = None
    is_partial: bool = False  # A portal that has not reached its end.

    def execute_and_compare(self, state: State) -> bool:
        assert self.template is not None
        table = state[self.table]
        if "*" in self.text and self.described_columns not in (None, table.columns):
            return bool(self.result == "0A000")
        expected = self.template.execute(table, *self.arguments)
        if self.is_partial:
            return bool(expected[1][: self.result[0]] == self.result[1])
        return bool(expected == self.result)


def replay_transaction(observations: Sequence[Observation], state: State) -> tuple[State, bool] | None:
    """Returns the final state and whether a write remains, or None if a result differs on `state`."""
    state, has_write = copy_state(state), False
    savepoint = (state, has_write)
    for observation in observations:
        if observation.text.startswith("SAVEPOINT"):
            savepoint = (copy_state(state), has_write)
        elif observation.text.startswith("ROLLBACK TO"):
            state, has_write = copy_state(savepoint[0]), savepoint[1]
        elif observation.template is not None:
            if not observation.execute_and_compare(state):
                return None
            has_write |= observation.template.is_write
    return state, has_write


class History:
    """The committed states in their order, each with the SCN from which it is visible."""

    def __init__(self, state: State) -> None:
        self.current_state = state
        self.versions = [(0, state)]

    def publish_state(self, scn: int) -> None:
        self.versions.append((scn, self.current_state))

    def check_transaction(self, observations: Sequence[Observation], first_version_index: int) -> bool:
        """Requires that one state since its start explains it. Returns whether a write remains."""
        states = [state for _, state in self.versions[first_version_index:]] + [self.current_state]
        scns = {entry.result[1][0]["current_scn"] for entry in observations if "current_scn" in entry.text}
        assert len(scns) <= 1, f"current_scn() changed: observations={observations}"
        for revealed_scn in scns:
            visible_state = [state for scn, state in self.versions if scn <= revealed_scn][-1]
            states = [state for state in states if state == visible_state]
        for state in states:
            if outcome := replay_transaction(observations, state):
                return outcome[1]
        raise AssertionError(f"no single state explains observations={observations}: states={states}")

    def commit_transaction(self, observations: Sequence[Observation]) -> None:
        outcome = replay_transaction(observations, self.current_state)
        assert outcome, f"observations={observations} were committed on state={self.current_state}"
        self.current_state = outcome[0]
