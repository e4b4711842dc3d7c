import sys
from pathlib import Path

from drivers.clients import run_client

APPLICATION_FILE = Path(__file__).with_name("django_application.py")


def test_migrations_and_queries(shared_cluster):
    with shared_cluster.connect() as connection:
        connection.execute("CREATE SCHEMA django_test")
        try:
            result = run_client(shared_cluster, sys.executable, APPLICATION_FILE)
        finally:
            connection.execute("DROP SCHEMA django_test CASCADE")
    assert result.stdout.splitlines() == [
        "[4, 3, 2, 1, 0]",
        "[('bb', 4)]",
        "{'amount__variance': 2.0}",
        "refused",
        str([
            "id = models.BigAutoField(primary_key=True)",
            "account = models.ForeignKey('BankAccount', models.DO_NOTHING)",
            "amount = models.IntegerField()",
        ]),
    ]
