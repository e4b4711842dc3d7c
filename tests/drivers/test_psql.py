from drivers.clients import run_client
from harness import Cluster

PSQL = ("psql", "--no-psqlrc", "--no-align", "--tuples-only", "--set=VERBOSITY=sqlstate")


def test_script_with_copy_transactions_and_errors(shared_cluster: Cluster) -> None:
    script = """
        CREATE TABLE psql_notes (id int PRIMARY KEY, note text);
        COPY psql_notes FROM STDIN WITH (FORMAT csv);
1,"清算,a"
2,
\\.
        BEGIN;
        DELETE FROM psql_notes;
        SELECT 1 / 0;
        SELECT 1;
        COMMIT;
        LISTEN unsupported;
        COPY psql_notes TO STDOUT;
    """
    result = run_client(shared_cluster, *PSQL, input_text=script)
    assert result.stdout.splitlines() == [
        "CREATE TABLE", "COPY 2", "BEGIN", "DELETE 2", "ROLLBACK", "1\t清算,a", "2\t\\N",
    ]
    assert result.stderr.splitlines() == ["ERROR:  22012", "ERROR:  25P02", "ERROR:  0A000"]


def test_every_primary_instance_writes_and_every_standby_instance_reads(shared_cluster: Cluster) -> None:
    run_client(shared_cluster, *PSQL, "-c", "CREATE TABLE psql_writers (name text PRIMARY KEY)")
    writer_names = [endpoint.name for endpoint in shared_cluster.get_endpoints("a")]
    for name in writer_names:
        commands = ("-c", f"INSERT INTO psql_writers VALUES ('{name}')", "-c", "SELECT last_commit_scn()")
        scn = run_client(shared_cluster, *PSQL, *commands, instance=name).stdout.split()[-1]
    for endpoint in shared_cluster.get_endpoints("b") + shared_cluster.get_endpoints("c"):
        script = f"""
            SELECT wait_for_scn({scn}) >= {scn}, pg_is_in_recovery();
            SELECT name FROM psql_writers ORDER BY name;
            DELETE FROM psql_writers;
        """
        result = run_client(shared_cluster, *PSQL, instance=endpoint.name, input_text=script)
        assert result.stdout.split() == ["t|t", *writer_names]
        assert result.stderr == "ERROR:  25006\n"


def test_standby_lists_tables_and_names_a_missing_catalog_relation(shared_cluster: Cluster) -> None:
    commands = ("-c", "CREATE TABLE psql_listed (id int PRIMARY KEY)", "-c", "SELECT last_commit_scn()")
    scn = run_client(shared_cluster, *PSQL, *commands).stdout.split()[-1]
    script = rf"SELECT wait_for_scn({scn}); \d \dt+ \di \l \dn \du \df \\ TABLE pg_statistic"
    result = run_client(shared_cluster, *PSQL, "--set=VERBOSITY=default", instance="b.1", input_text=script)
    assert result.stdout.count("public|psql_listed|table|") == 2
    assert "public|psql_listed_pkey|index|" in result.stdout
    assert result.stderr.splitlines() == ["ERROR:  the relation pg_statistic is not supported"]
