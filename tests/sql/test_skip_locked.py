"""The commit of a SKIP LOCKED claim evaluates only the rows that the claim has evaluated."""

import psycopg
import pytest

SCHEMA = """
    CREATE SCHEMA queue; SET search_path = queue;
    CREATE TABLE jobs (id int PRIMARY KEY, priority int, payload text) {};
    CREATE TABLE kinds AS SELECT generate_series(0, 9) AS priority;
    CREATE TABLE postings (job_id int);
    CREATE SEQUENCE tokens;
    CREATE VIEW job_list AS SELECT * FROM jobs;
    CREATE FUNCTION post_job(job_id int) RETURNS boolean LANGUAGE sql
        AS 'INSERT INTO postings VALUES (job_id) RETURNING job_id <> 3';
    CREATE FUNCTION is_due(job_id int) RETURNS boolean STABLE LANGUAGE plpgsql
        AS $$BEGIN RAISE NOTICE 'job %', job_id; RETURN true; END$$"""
WRITING_CLAIMS = [
    "SELECT id, post_job(id) FROM jobs ORDER BY priority DESC, id LIMIT 1 FOR UPDATE",
    "SELECT id, post_job(id) FROM jobs ORDER BY id LIMIT 9 FOR UPDATE",
    "SELECT id FROM jobs WHERE post_job(id) FOR UPDATE",
    "SELECT id FROM jobs WHERE id IN (1, 2, 3, 4, 9) AND post_job(id) FOR UPDATE",
    "SELECT id FROM jobs ORDER BY post_job(id) DESC, id LIMIT 1 FOR UPDATE",
    "SELECT id, post_job(id) FROM jobs j JOIN kinds USING (priority) ORDER BY id LIMIT 1 FOR UPDATE OF j",
    "SELECT id, post_job(id) FROM (SELECT * FROM jobs) j ORDER BY id LIMIT 1 FOR UPDATE",
    "SELECT id, post_job(id) FROM job_list ORDER BY id LIMIT 1 FOR UPDATE",
]
READING_CLAIMS = [
    "SELECT id, gen_random_uuid() FROM jobs ORDER BY id LIMIT 1 FOR UPDATE",
    "SELECT id, random(), nextval('tokens') FROM jobs LIMIT 1 FOR UPDATE",
    "SELECT id, nextval('tokens') FROM jobs ORDER BY priority, id LIMIT 1 FOR UPDATE",
    "SELECT id, payload::int FROM jobs ORDER BY priority, id LIMIT 1 FOR UPDATE",
    "SELECT id FROM jobs WHERE payload::int > 0 ORDER BY id LIMIT 9 FOR UPDATE",
    "SELECT id FROM jobs WHERE id > 2 AND is_due(id) OR id = 1 AND is_due(0) ORDER BY id LIMIT 9 FOR UPDATE",
]


@pytest.fixture(params=["", "PARTITION BY RANGE (id)"], ids=["plain", "partitioned"])
def sessions(request, shared_cluster):
    """A worker, and another session whose transaction has locked job 2."""
    with shared_cluster.connect() as worker, shared_cluster.connect() as other:
        worker.execute(SCHEMA.format(request.param))
        if request.param:
            worker.execute("CREATE TABLE all_jobs PARTITION OF jobs DEFAULT")
        other.execute("SET search_path = queue")
        yield worker, other
        for connection in (worker, other):
            connection.execute("ROLLBACK")
        worker.execute("DROP SCHEMA queue CASCADE")


def start_claim(worker, other, claim, uses_snapshot):
    worker.execute("DELETE FROM jobs; DELETE FROM postings")
    worker.execute("INSERT INTO jobs SELECT id, 0, id FROM generate_series(2, 4) id")
    other.execute("BEGIN; SELECT FROM jobs WHERE id = 2 FOR UPDATE")
    worker.execute("BEGIN")
    if uses_snapshot:
        worker.execute("SELECT current_user FROM kinds")
    job_ids = [row[0] for row in worker.execute(claim + " SKIP LOCKED")]
    assert job_ids and 2 not in job_ids, claim
    return job_ids


@pytest.mark.parametrize("uses_snapshot", [False, True])
def test_commit_calls_no_function_for_a_new_row(sessions, postgres, uses_snapshot):
    def commit_claim(worker, other, claim):
        job_ids = start_claim(worker, other, claim, uses_snapshot)
        other.execute("INSERT INTO jobs VALUES (1, 9, '1'), (9, 0, '9'); COMMIT")
        worker.execute("DELETE FROM jobs WHERE id = ANY (%s)", [job_ids])
        worker.execute("COMMIT")
        return job_ids, worker.execute("SELECT job_id FROM postings ORDER BY 1").fetchall()

    with postgres.connect() as worker, postgres.connect() as other:
        worker.execute(SCHEMA.format(""))
        other.execute("SET search_path = queue")
        expected = {claim: commit_claim(worker, other, claim) for claim in WRITING_CLAIMS}
        worker.execute("DROP SCHEMA queue CASCADE")
    assert {claim: commit_claim(*sessions, claim) for claim in WRITING_CLAIMS} == expected


@pytest.mark.parametrize("uses_snapshot", [False, True])
@pytest.mark.parametrize(
    "change", ["DELETE FROM jobs WHERE id = 2", "INSERT INTO jobs VALUES (1, 9, 'x'), (9, 9, 'x')"]
)
def test_worker_or_producer_causes_no_conflict(sessions, change, uses_snapshot):
    worker, other = sessions
    for claim in READING_CLAIMS:
        job_ids = start_claim(worker, other, claim, uses_snapshot)
        other.execute(change + "; COMMIT")
        worker.execute("DELETE FROM jobs WHERE id = ANY (%s)", [job_ids])
        worker.execute("COMMIT")


PROMOTION = "UPDATE jobs SET priority = 1, payload = 'ready' WHERE id = 4"
ACTIVATION = "UPDATE kinds SET priority = 4 WHERE priority = -4"
CHANGED_CLAIMS = [
    ("SELECT id, post_job(id) FROM jobs j WHERE is_due(id) ORDER BY priority DESC, id LIMIT 1", PROMOTION),
    ("SELECT id, post_job(id) FROM jobs j WHERE is_due(id) AND (id < 4 OR payload = 'ready')", PROMOTION),
    ("SELECT id, post_job(id) FROM jobs j ORDER BY 9 * id * (1 - priority) + random() LIMIT 1", PROMOTION),
    ("SELECT id FROM jobs j WHERE (id < 4 OR payload = 'ready') AND post_job(id) IS NOT NULL", PROMOTION),
    ("SELECT id FROM jobs j ORDER BY id, CASE WHEN priority = 1 THEN post_job(id) END LIMIT 1", PROMOTION),
    ("SELECT id, post_job(id) FROM jobs j JOIN kinds k ON k.priority = id ORDER BY id DESC", ACTIVATION),
    ("SELECT id, post_job(id) FROM jobs j WHERE EXISTS (SELECT FROM kinds WHERE priority = id)", ACTIVATION),
]


def check_postings_after_change(worker, other, claim, change, uses_snapshot):
    """Job 4 is not claimed, and only `change` would let `claim` post it."""
    worker.execute("UPDATE kinds SET priority = -4 WHERE priority = 4")
    job_ids = start_claim(worker, other, claim + " FOR UPDATE OF j", uses_snapshot)
    assert job_ids == [3], claim
    other.execute(change + "; COMMIT")
    worker.execute("DELETE FROM jobs WHERE id = 3")
    worker.execute("COMMIT")
    assert not worker.execute("SELECT * FROM postings WHERE job_id = 4").fetchall(), claim
    return worker.execute("SELECT job_id FROM postings ORDER BY 1").fetchall()


@pytest.mark.parametrize("uses_snapshot", [False, True])
def test_commit_calls_no_function_for_an_updated_row(sessions, uses_snapshot):
    for claim, change in CHANGED_CLAIMS:
        postings = check_postings_after_change(*sessions, claim, change, uses_snapshot)
        assert postings == ([] if "CASE" in claim else [(2,), (3,)]), claim


def test_claims_of_one_function_have_separate_rows(sessions):
    worker, other = sessions
    worker.execute(
        """CREATE FUNCTION claim_twice() RETURNS int LANGUAGE plpgsql AS $$DECLARE job_id int; BEGIN
            PERFORM FROM jobs WHERE is_due(id) AND id = 3 + 0 * priority FOR UPDATE SKIP LOCKED;
            SELECT id, post_job(id) INTO job_id FROM jobs WHERE id = 3 OR priority = 1
                ORDER BY id DESC FOR UPDATE SKIP LOCKED;
            RETURN job_id;
        END$$;
        INSERT INTO jobs SELECT id, 0, id FROM generate_series(3, 4) id"""
    )
    with worker.transaction():
        assert worker.execute("SELECT claim_twice()").fetchall() == [(3,)]
        other.execute(PROMOTION)
    assert worker.execute("SELECT * FROM postings").fetchall() == [(3,)]


def test_new_index_causes_no_conflict(sessions):
    claim = "SELECT id, post_job(id) FROM jobs j JOIN kinds k ON k.priority = id ORDER BY j.priority, id"
    worker, other = sessions
    worker.execute("INSERT INTO jobs VALUES (3, 0, '3')")
    with worker.transaction():
        assert worker.execute(claim + " FOR UPDATE OF j SKIP LOCKED").fetchall() == [(3, False)]
        other.execute("CREATE INDEX ON kinds (priority)")
    assert worker.execute("SELECT * FROM postings").fetchall() == [(3,)]


@pytest.mark.parametrize("uses_snapshot", [False, True])
def test_changed_subquery_that_enables_a_write_is_a_conflict(sessions, uses_snapshot):
    worker, other = sessions
    worker.execute(
        """CREATE FUNCTION post_active_job(job_id int) RETURNS boolean LANGUAGE sql
        AS 'INSERT INTO postings SELECT job_id FROM kinds WHERE priority = job_id RETURNING true'"""
    )
    for condition in (
        "CASE WHEN EXISTS (SELECT FROM kinds WHERE priority = id) THEN post_job(id) IS NOT NULL END",
        "post_active_job(id)",
    ):
        claim = f"SELECT id FROM jobs j WHERE {condition}"
        postings = check_postings_after_change(worker, other, claim, "SELECT 1", uses_snapshot)
        assert postings == [(2,), (3,)]
        with pytest.raises(psycopg.errors.SerializationFailure):
            check_postings_after_change(worker, other, claim, ACTIVATION, uses_snapshot)
        worker.execute("ROLLBACK")
        assert not worker.execute("SELECT * FROM postings").fetchall()


def test_setval_beside_a_locking_clause_is_refused(sessions):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        sessions[0].execute("SELECT setval('tokens', id) FROM jobs FOR UPDATE SKIP LOCKED")


@pytest.mark.xfail(strict=True, raises=psycopg.errors.SerializationFailure, reason="docs/known-issues.md")
def test_deleted_row_with_a_notice_causes_no_conflict(sessions):
    worker, other = sessions
    job_ids = start_claim(worker, other, "SELECT id FROM jobs WHERE is_due(id) FOR UPDATE", False)
    other.execute("DELETE FROM jobs WHERE id = 2; COMMIT")
    worker.execute("DELETE FROM jobs WHERE id = ANY (%s)", [job_ids])
    worker.execute("COMMIT")
