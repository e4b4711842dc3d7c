import datetime

import pytest
import sqlalchemy
from sqlalchemy import Column, orm
from sqlalchemy.dialects import postgresql

# SQLAlchemy has a dialect for psycopg 3 from version 2.0 on.
DRIVERS = [name for name in ("psycopg2", "psycopg") if hasattr(postgresql, name)]
Base = orm.declarative_base()


class Transfer(Base):
    __tablename__ = "sqlalchemy_transfers"
    __table_args__ = (sqlalchemy.CheckConstraint("id > 0", name="has_positive_id"),)
    id = Column(sqlalchemy.BigInteger, primary_key=True, autoincrement=False)
    reference = Column(postgresql.UUID(as_uuid=True), server_default=sqlalchemy.func.gen_random_uuid())
    name = Column(sqlalchemy.String(20), unique=True, nullable=False)
    delay = Column(sqlalchemy.Interval, index=True)


@pytest.fixture(params=DRIVERS)
def engine(request, default_server):
    created_engine = sqlalchemy.create_engine(f"postgresql+{request.param}://")
    Base.metadata.drop_all(created_engine)
    Base.metadata.create_all(created_engine)
    yield created_engine
    created_engine.dispose()


def test_session_with_nested_transaction(engine):
    delay = datetime.timedelta(hours=36)
    with orm.Session(engine) as session:
        session.add_all([Transfer(id=1, name="first", delay=delay), Transfer(id=2, name="second")])
        with pytest.raises(sqlalchemy.exc.IntegrityError), session.begin_nested():
            session.add(Transfer(id=3, name="first"))
        reference = session.get(Transfer, 1).reference
        session.commit()
        query = sqlalchemy.select(Transfer.reference, Transfer.delay).where(Transfer.id.in_([1, 3]))
        assert session.execute(query).all() == [(reference, delay)]


def test_reflection(engine):
    inspector = sqlalchemy.inspect(engine)
    assert Transfer.__tablename__ in inspector.get_table_names()
    table = sqlalchemy.Table(Transfer.__tablename__, sqlalchemy.MetaData(), autoload_with=engine)
    assert [(column.name, column.type.compile(engine.dialect), column.nullable) for column in table.c] == [
        ("id", "BIGINT", False), ("reference", "UUID", True), ("name", "VARCHAR(20)", False),
        ("delay", "INTERVAL", True),
    ]
    assert table.primary_key.columns.keys() == ["id"]
    assert [index.columns.keys() for index in table.indexes] == [["delay"]]
    assert [unique["column_names"] for unique in inspector.get_unique_constraints(table.name)] == [["name"]]
    assert [check["sqltext"] for check in inspector.get_check_constraints(table.name)] == ["id > 0"]
