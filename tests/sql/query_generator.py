"""Generates statements on several tables. No expression can fail, since a plan decides which rows it sees."""

import random
from dataclasses import dataclass

TABLES = {
    "join_a": "(k int PRIMARY KEY, x int, y bigint, t text)",
    "join_b": "(k int, x int, y bigint, t text, PRIMARY KEY (x, k))",
    "join_c": "(k int, x int, y bigint, t text)",
}
INDEXES = ["CREATE INDEX ON join_a (x, y DESC)", "CREATE INDEX ON join_c (k)", "CREATE INDEX ON join_b (t)"]
FRAMES = ("", "RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING", "GROUPS 1 PRECEDING EXCLUDE GROUP")
NUMBER_COLUMNS = ("k", "x", "y")


@dataclass
class Scope:
    """Every relation has the columns k, x, y and t."""

    aliases: list[str]
    relations: list[str]
    depth: int

    def make_nested(self, *aliases: str) -> "Scope":
        return Scope([*self.aliases, *aliases], self.relations, self.depth - 1)


class QueryGenerator:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.alias_count = 0

    def make_alias(self) -> str:
        self.alias_count += 1
        return f"r{self.alias_count}"

    def make_row(self, key: int) -> str:
        y = self.random.choice(["NULL", *map(str, range(5))])
        large_text = f"repeat('{key}-', 400) || '{self.random.random()}'"
        text = self.random.choice(["NULL", "'a'", "'b'", "''", large_text])
        return f"({key}, {self.random.randrange(5)}, {y}, {text})"

    def make_inserts(self) -> list[str]:
        return [
            f"INSERT INTO {table} VALUES {', '.join(map(self.make_row, range(8)))} ON CONFLICT DO NOTHING"
            for table in TABLES
        ]

    def make_column(self, aliases: list[str]) -> str:
        return f"{self.random.choice(aliases)}.{self.random.choice(NUMBER_COLUMNS)}"

    def make_number(self, scope: Scope) -> str:
        choice = self.random.random()
        if choice < 0.15 or not scope.aliases:
            return str(self.random.randrange(5))
        if choice < 0.23 and scope.depth > 0:
            source, aliases = self.make_source(scope)
            function = self.random.choice(["min", "max", "count"])
            condition = self.make_condition(scope.make_nested(*aliases), aliases)
            return f"(SELECT {function}({self.make_column(aliases)}) FROM {source} WHERE {condition})"
        column = self.make_column(scope.aliases)
        return self.random.choice([column] * 4 + [f"coalesce({column}, 2)", f"({column} + 1) % 4"])

    def make_condition(self, scope: Scope, own_aliases: list[str]) -> str:
        column = self.make_column(own_aliases)
        choice = self.random.random()
        if choice < 0.2:
            left, right = (self.make_condition(scope, own_aliases) for _ in range(2))
            return f"({left} {self.random.choice(['AND', 'AND', 'OR'])} {right})"
        if choice < 0.28:
            return f"{column} IS {self.random.choice(['', 'NOT '])}NULL"
        if choice < 0.35:
            return f"{self.random.choice(own_aliases)}.t = {self.random.choice(scope.aliases)}.t"
        if choice < 0.5 and scope.depth > 0:
            outer_scope = scope if self.random.random() < 0.5 else Scope([], scope.relations, scope.depth)
            query = self.make_query(outer_scope.make_nested())
            test = self.random.choice(["EXISTS", "NOT EXISTS", "IN", "IN", "NOT IN", "< ANY", ">= ALL"])
            if "IN" in test and self.random.random() < 0.3:
                return f"({column}, {self.make_column(own_aliases)}) {test} (SELECT k, y FROM ({query}) s)"
            return f"{'' if 'EXISTS' in test else column} {test} (SELECT y FROM ({query}) s)"
        return f"{column} {self.random.choice(['=', '=', '=', '<', '>=', '<>'])} {self.make_number(scope)}"

    def make_source(self, scope: Scope, join_count: int | None = None) -> tuple[str, list[str]]:
        if join_count is None:
            join_count = self.random.choice([0, 0, 1, 1, 2] if scope.depth > 0 else [0, 0, 1])
        if join_count == 0:
            alias = self.make_alias()
            if scope.depth > 0 and self.random.random() < 0.3:
                return f"LATERAL ({self.make_query(scope.make_nested())}) {alias}", [alias]
            return f"{self.random.choice(scope.relations)} {alias}", [alias]
        kind = self.random.choice(["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"])
        left_count = self.random.randrange(join_count)
        left, left_aliases = self.make_source(scope, left_count)
        visible_aliases = scope.aliases + (left_aliases if kind in ("JOIN", "LEFT JOIN") else [])
        right_scope = Scope(visible_aliases, scope.relations, scope.depth)
        right, right_aliases = self.make_source(right_scope, join_count - 1 - left_count)
        aliases = left_aliases + right_aliases
        condition = self.make_condition(scope.make_nested(*aliases), aliases)
        # PostgreSQL requires an equality for a full join.
        equality = f"{self.make_column(left_aliases)} = {self.make_column(right_aliases)}"
        if kind == "FULL JOIN":
            return f"({left} {kind} {right} ON {equality})", aliases
        condition = self.random.choice([equality, equality, condition, f"{equality} AND {condition}"])
        return f"({left} {kind} {right} ON {condition})", aliases

    def make_window_call(self, aliases: list[str]) -> str:
        """Peers get equal results, so their order does not matter."""
        maximum = f"max({self.make_column(aliases)})"
        function = self.random.choice(["rank()", "dense_rank()", "count(*)", maximum])
        partition = self.random.choice(["", f"PARTITION BY {self.make_column(aliases)}"])
        frame = self.random.choice(FRAMES)
        order = f"{self.make_column(aliases)} {self.random.choice(['', 'DESC', 'NULLS FIRST'])}"
        return f"{function} OVER ({partition} ORDER BY {order} {frame})"

    def make_select(self, scope: Scope) -> str:
        source, aliases = self.make_source(scope)
        inner = Scope([*scope.aliases, *aliases], scope.relations, scope.depth)
        where = f"WHERE {self.make_condition(inner, aliases)}" if self.random.random() < 0.7 else ""
        key, text = self.make_column(aliases), f"{self.random.choice(aliases)}.t"
        choice = self.random.random()
        if choice < 0.2:
            column = self.make_column(aliases)
            count = f"count(DISTINCT {self.make_column(aliases)}) FILTER (WHERE {column} > 0)"
            targets = f"{key} k, {count} x, min({self.make_column(aliases)}) y, max({text}) t"
            grouping = self.random.choice([key, key, f"ROLLUP ({key})"])
            return f"SELECT {targets} FROM {source} {where} GROUP BY {grouping}"
        y = self.make_window_call(aliases) if choice < 0.35 else self.make_number(inner)
        distinct = self.random.choice(["", "", "", "DISTINCT"])
        x = self.make_number(inner)
        return f"SELECT {distinct} {key} k, {x} x, {y} y, {text} t FROM {source} {where}"

    def make_order(self) -> str:
        keys = self.random.sample(range(1, 5), 4)
        return "ORDER BY " + ", ".join(f"{key} {self.random.choice(['', 'DESC'])}" for key in keys)

    def make_query(self, scope: Scope) -> str:
        choice = self.random.random()
        if choice < 0.1 and scope.depth > 0:
            name = self.make_alias()
            body = self.make_query(Scope(scope.aliases, [*scope.relations, name, name], scope.depth - 1))
            return f"WITH {name} AS ({self.make_query(scope.make_nested())}) SELECT * FROM ({body}) s"
        query = self.make_select(scope)
        if choice > 0.8:
            operator = self.random.choice(["UNION", "INTERSECT", "EXCEPT"]) + self.random.choice(["", " ALL"])
            query = f"({query}) {operator} ({self.make_select(scope.make_nested())})"
        if self.random.random() < 0.25:
            limit, offset = self.random.randrange(1, 6), self.random.randrange(2)
            query += f" {self.make_order()} LIMIT {limit} OFFSET {offset}"
        return query

    def make_statement_query(self) -> str:
        return self.make_query(Scope([], list(TABLES), self.random.randrange(3)))

    def make_write(self, table: str, relations: list[str]) -> str:
        """Each returns the columns k, x, y and t. No result depends on the order of the rows."""
        alias = self.make_alias()
        scope = Scope([alias], relations, 1)
        condition = self.make_condition(scope, [alias])
        query = self.make_query(Scope([], relations, 1))
        keyed_rows = f"(SELECT k, min(y) % 5 y, max(t) t FROM ({query}) s WHERE k < 12 GROUP BY k) source"
        returning = f"RETURNING {alias}.k, {alias}.x, {self.make_number(scope)} y, {alias}.t"
        write = self.random.choice([
            f"UPDATE {table} {alias} SET y = {self.make_number(scope)} % 5 WHERE {condition}",
            f"UPDATE {table} {alias} SET y = source.y, t = source.t FROM {keyed_rows} "
            f"WHERE source.k = {alias}.x",
            f"DELETE FROM {table} {alias} USING {keyed_rows} WHERE source.k = {alias}.k AND {condition}",
            f"INSERT INTO {table} AS {alias} SELECT k + 1, coalesce(y, 0), y, t FROM {keyed_rows} "
            "ON CONFLICT DO NOTHING",
        ])
        return f"{write} {returning}"

    def make_statement_write(self) -> str:
        first_table, second_table = self.random.sample(list(TABLES), 2)
        write = self.make_write(first_table, list(TABLES))
        if self.random.random() < 0.5:
            return write
        relations = [*TABLES, "changed"]
        query = self.make_query(Scope([], relations, 0))
        main = self.random.choice([query, self.make_write(second_table, relations)])
        return f"WITH changed AS ({write}) {main}"
