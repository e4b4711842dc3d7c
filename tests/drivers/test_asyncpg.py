import asyncio

import asyncpg
import pytest

from drivers.test_psycopg import VALUES

pytestmark = pytest.mark.usefixtures("default_server")


def run_with_pooled_connection(run_checks):
    """The pool resets the connection when it is released."""

    async def run_in_pool():
        async with asyncpg.create_pool(min_size=1) as pool, pool.acquire() as connection:
            await connection.execute("DROP TABLE IF EXISTS asyncpg_rows")
            await run_checks(connection)

    asyncio.run(run_in_pool())


def test_values_and_arrays_of_every_type():
    """The driver reads the system catalog for each new array type, here inside a transaction that writes."""

    async def run_checks(connection):
        for index, (type_name, value) in enumerate(VALUES.items()):
            async with connection.transaction():
                await connection.execute(f"CREATE TABLE asyncpg_rows (c{index} {type_name} PRIMARY KEY)")
                await connection.execute(f"INSERT INTO asyncpg_rows (c{index}) VALUES ($1)", value)
                query = f"SELECT * FROM asyncpg_rows WHERE c{index} = ANY($1) AND c{index} <> ALL($2)"
                assert await connection.fetch(query, [None, value], []) == [(value,)]
                assert await connection.fetchval(f"SELECT ARRAY[c{index}] FROM asyncpg_rows") == [value]
                await connection.execute("DROP TABLE asyncpg_rows")

    run_with_pooled_connection(run_checks)


def test_nested_transactions_inside_a_cursor():
    async def run_checks(connection):
        await connection.execute("CREATE TABLE asyncpg_rows (id int PRIMARY KEY)")
        insert = "INSERT INTO asyncpg_rows VALUES ($1) RETURNING id"
        await connection.executemany(insert, [(1,), (2,), (3,)])
        duplicate_ids = []
        async with connection.transaction():
            async for (row_id,) in connection.cursor("SELECT id FROM asyncpg_rows", prefetch=1):
                try:
                    async with connection.transaction():
                        await connection.fetchval(insert, 2 * row_id)
                except asyncpg.UniqueViolationError:
                    duplicate_ids.append(2 * row_id)
        assert duplicate_ids == [2]
        assert [row["id"] for row in await connection.fetch("TABLE asyncpg_rows")] == [1, 2, 3, 4, 6]

    run_with_pooled_connection(run_checks)
