import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.*;
import java.time.*;
import java.util.*;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.AutoSave;
import org.postgresql.util.PGInterval;

/** Exercises pgJDBC. Usage: JdbcChecks JDBC_URL, with PGUSER and PGPASSWORD. Prints each passed check. */
public class JdbcChecks {
  // pgJDBC prepares a statement at its fifth execution and asks for binary results from the sixth.
  static final int EXECUTION_COUNT = 7;

  interface SqlAction {
    void run() throws Exception;
  }

  public static void main(String[] arguments) throws Exception {
    for (String name : List.of("checkTypes", "checkUpdateCounts", "checkFetchSize", "checkBatch",
        "checkSessionProperties", "checkCopy", "checkQueryTimeout", "checkArrays", "checkSavepoints",
        "checkCallableStatement")) {
      try (Connection connection = DriverManager.getConnection(
          arguments[0], System.getenv("PGUSER"), System.getenv("PGPASSWORD"))) {
        connection.createStatement().execute("DROP TABLE IF EXISTS jdbc_rows;"
            + "CREATE TABLE jdbc_rows (id int PRIMARY KEY, n bigint);"
            + "INSERT INTO jdbc_rows VALUES (1, 0), (2, 0), (3, 0), (4, 0), (5, 0)");
        JdbcChecks.class.getDeclaredMethod(name, Connection.class).invoke(null, connection);
        System.out.println(name);
      }
    }
  }

  static void expectEqual(Object expected, Object actual) {
    if (!Objects.deepEquals(expected, actual)) {
      throw new AssertionError("expected=" + expected + " actual=" + actual);
    }
  }

  static void expectSqlState(String expectedState, SqlAction action) throws Exception {
    try {
      action.run();
    } catch (SQLException error) {
      expectEqual(expectedState, error.getSQLState());
      return;
    }
    throw new AssertionError("expected SQLSTATE " + expectedState);
  }

  static long fetchLong(Connection connection, String query) throws SQLException {
    ResultSet rows = connection.createStatement().executeQuery(query);
    rows.next();
    return rows.getLong(1);
  }

  static void checkTypes(Connection connection) throws Exception {
    connection.createStatement().execute("DROP TABLE IF EXISTS jdbc_types; CREATE TABLE jdbc_types ("
        + "a smallint, b integer, c bigint, d numeric(20,4), e boolean, f text, g bytea, h uuid, i date,"
        + "j timestamp, k timestamptz)");
    Object[] values = {(short) -3, Integer.MIN_VALUE, Long.MAX_VALUE, new BigDecimal("-12345678.0050"), true,
        "\u6e05\u7b97", new byte[] {0, -1}, new UUID(1, 2), LocalDate.of(1999, 12, 31),
        LocalDateTime.of(2024, 2, 29, 1, 2, 3, 456000),
        OffsetDateTime.of(2024, 1, 1, 0, 0, 0, 0, ZoneOffset.UTC)};
    PreparedStatement insert = connection.prepareStatement(
        "INSERT INTO jdbc_types VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?) RETURNING *");
    for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
      for (int index = 0; index < values.length; index++) insert.setObject(index + 1, values[index]);
      ResultSet row = insert.executeQuery();
      row.next();
      for (int index = 0; index < values.length; index++) {
        expectEqual(values[index], values[index] instanceof byte[]
            ? row.getBytes(index + 1) : row.getObject(index + 1, values[index].getClass()));
      }
    }
  }

  // The driver sends a row limit of 1 with an update.
  static void checkUpdateCounts(Connection connection) throws Exception {
    PreparedStatement update = connection.prepareStatement("UPDATE jdbc_rows SET n = n + ?");
    for (boolean isAutoCommit : List.of(true, false)) {
      connection.setAutoCommit(isAutoCommit);
      for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
        update.setInt(1, 1);
        expectEqual(5, update.executeUpdate());
      }
    }
    connection.commit();
    expectEqual(5L * 2 * EXECUTION_COUNT, fetchLong(connection, "SELECT sum(n) FROM jdbc_rows"));
  }

  static void checkFetchSize(Connection connection) throws Exception {
    connection.setAutoCommit(false);
    PreparedStatement select = connection.prepareStatement("SELECT id, n FROM jdbc_rows ORDER BY id");
    select.setFetchSize(2);
    for (long execution = 0; execution < EXECUTION_COUNT; execution++) {
      int rowCount = 0;
      for (ResultSet rows = select.executeQuery(); rows.next(); ) {
        expectEqual(++rowCount, rows.getInt(1));
        expectEqual(5 * execution, rows.getLong(2));
        connection.createStatement().executeUpdate("UPDATE jdbc_rows SET n = n + 1");
      }
      expectEqual(5, rowCount);
      connection.commit();
    }
  }

  static void checkBatch(Connection connection) throws Exception {
    connection.setAutoCommit(false);
    PreparedStatement insert = connection.prepareStatement("INSERT INTO jdbc_rows VALUES (?, 0)");
    for (int id = 6; id <= 1000; id++) {
      insert.setInt(1, id);
      insert.addBatch();
    }
    expectEqual(995, Arrays.stream(insert.executeBatch()).sum());
    connection.commit();
    for (int id : List.of(1001, 1)) {
      insert.setInt(1, id);
      insert.addBatch();
    }
    expectSqlState("23505", insert::executeBatch);
    connection.rollback();
    expectEqual(1000L, fetchLong(connection, "SELECT count(*) FROM jdbc_rows"));
  }

  static void checkSessionProperties(Connection connection) throws Exception {
    expectEqual(true, connection.isValid(60));
    expectEqual(15, connection.getMetaData().getDatabaseMajorVersion());
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    expectEqual(Connection.TRANSACTION_SERIALIZABLE, connection.getTransactionIsolation());
    connection.setAutoCommit(false);
    connection.setReadOnly(true);
    expectSqlState("25006", () -> connection.createStatement().execute("DELETE FROM jdbc_rows"));
  }

  static void checkCopy(Connection connection) throws Exception {
    var copy = connection.unwrap(PGConnection.class).getCopyAPI();
    connection.createStatement().execute("TRUNCATE jdbc_rows");
    expectEqual(2L, copy.copyIn("COPY jdbc_rows FROM STDIN (FORMAT csv)", new StringReader("7,\r\n8,9\r\n")));
    StringWriter output = new StringWriter();
    copy.copyOut("COPY jdbc_rows TO STDOUT", output);
    expectEqual("7\t\\N\n8\t9\n", output.toString());
  }

  static void checkQueryTimeout(Connection connection) throws Exception {
    Statement statement = connection.createStatement();
    statement.setQueryTimeout(1);
    expectSqlState("57014", () -> statement.execute("SELECT wait_for_scn(4611686018427387904)"));
    expectEqual(5L, fetchLong(connection, "SELECT count(*) FROM jdbc_rows"));
  }

  static void checkArrays(Connection connection) throws Exception {
    Object[][] samples = {{"int2", new Short[] {1, 2}}, {"integer", new Integer[] {1, null}},
        {"bigint", new Long[] {1L, 2L}}, {"numeric", new BigDecimal[] {new BigDecimal("1.50")}},
        {"boolean", new Boolean[] {true}}, {"text", new String[] {"a,\"b", ""}},
        {"varchar", new String[] {"NULL"}}, {"bpchar", new String[] {"a "}}, {"bytea", new byte[][] {{0, -1}}},
        {"uuid", new UUID[] {new UUID(1, 2)}}, {"date", new LocalDate[] {LocalDate.of(2024, 2, 29)}},
        {"timestamp", new Timestamp[] {new Timestamp(1000)}},
        {"timestamptz", new OffsetDateTime[] {OffsetDateTime.parse("2024-01-01T08:00+08:00")}},
        {"interval", new PGInterval[] {new PGInterval(1, 2, 3, 4, 5, 6.5)}}};
    for (Object[] sample : samples) {
      Object[] elements = (Object[]) sample[1];
      PreparedStatement select = connection.prepareStatement("SELECT ?::" + sample[0] + " = ANY (?)");
      for (int execution = 0; execution < EXECUTION_COUNT; execution++) {
        select.setObject(1, elements[0]);
        select.setArray(2, connection.createArrayOf((String) sample[0], elements));
        ResultSet row = select.executeQuery();
        expectEqual(true, row.next() && row.getBoolean(1));
      }
    }
    PreparedStatement delete = connection.prepareStatement("DELETE FROM jdbc_rows WHERE id <> ALL (?)");
    delete.setObject(1, new long[] {1, 2});
    expectEqual(3, delete.executeUpdate());
  }

  static void checkSavepoints(Connection connection) throws Exception {
    connection.setAutoCommit(false);
    Statement statement = connection.createStatement();
    Savepoint savepoint = connection.setSavepoint();
    statement.execute("DELETE FROM jdbc_rows");
    connection.rollback(savepoint);
    connection.unwrap(PGConnection.class).setAutosave(AutoSave.ALWAYS);
    statement.execute("INSERT INTO jdbc_rows VALUES (6)");
    expectSqlState("23505", () -> statement.execute("INSERT INTO jdbc_rows VALUES (7), (1)"));
    connection.commit();
    expectEqual(6L, fetchLong(connection, "SELECT count(*) FROM jdbc_rows"));
  }

  static void checkCallableStatement(Connection connection) throws Exception {
    connection.setAutoCommit(false);
    connection.createStatement().execute(
        "CREATE FUNCTION jdbc_add(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT a + b';"
        + "CREATE FUNCTION jdbc_is_past(moment timestamptz) RETURNS bool LANGUAGE sql AS 'SELECT moment < now()';"
        + "CREATE FUNCTION jdbc_count(OUT count bigint, key int, OUT note text) LANGUAGE sql "
        + "AS $$ UPDATE jdbc_rows SET n = n + 1 WHERE id = key RETURNING n, 'counted' $$");
    CallableStatement sum = connection.prepareCall("{? = call jdbc_add(?, least(10, 20))}");
    // A Timestamp has no declared type, so the driver asks for the description of the named statement.
    CallableStatement isPast = connection.prepareCall("{? = call jdbc_is_past(?)}");
    CallableStatement count = connection.prepareCall("{call public.jdbc_count(?, ?, ?)}");
    for (int index = 1; index <= EXECUTION_COUNT; ++index) {
      sum.registerOutParameter(1, Types.INTEGER);
      sum.setInt(2, index);
      sum.execute();
      expectEqual(index + 10, sum.getInt(1));
      isPast.registerOutParameter(1, Types.BOOLEAN);
      isPast.setTimestamp(2, new Timestamp(0));
      isPast.execute();
      expectEqual(true, isPast.getBoolean(1));
      count.registerOutParameter(1, Types.BIGINT);
      count.setInt(2, 1);
      count.registerOutParameter(3, Types.VARCHAR);
      count.execute();
      expectEqual((long) index, count.getLong(1));
      expectEqual("counted", count.getString(3));
    }
    connection.rollback();
  }
}
