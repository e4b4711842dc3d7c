import java.sql.*;
import java.time.*;
import java.util.*;

/**
 * Makes each payment exactly once, through conflicts, outages and failovers.
 *
 * <p>Usage: java -cp postgresql.jar PaymentClient.java jdbc:postgresql://HOST:PORT,HOST:PORT/redoguard, with
 * PGUSER and PGPASSWORD. Each input line is "PAYMENT_ID DEBTOR_ID CREDITOR_ID AMOUNT". The tables are
 * those of workloads/schema.sql.
 */
public class PaymentClient {
  static final Duration RETRY_TIMEOUT = Duration.ofSeconds(120);
  static final Duration RETRY_DELAY = Duration.ofMillis(100);
  static final String SERIALIZATION_FAILURE = "40001";
  // Class 08 is an unknown outcome or a lost connection. The others are no standby, a session closed by a
  // role change, not the primary, a lost snapshot, a shared memory limit, and too many connections.
  static final String RECONNECT_STATES = "08...|57P03|57P01|25006|72000|53200|53300";

  record Payment(long paymentId, long debtorId, long creditorId, long amount) {}

  final String url;
  Connection connection;

  PaymentClient(String url) {
    this.url = url;
  }

  /** Returns once the payment is committed and protected, by this call or an earlier attempt. */
  void makePayment(Payment payment) throws SQLException, InterruptedException {
    Instant deadline = Instant.now().plus(RETRY_TIMEOUT);
    boolean isConflict = false;
    while (true) {
      try {
        if (isConflict) connection.rollback();
        runTransaction(payment);
        return;
      } catch (SQLException error) {
        String state = String.valueOf(error.getSQLState());
        isConflict = state.equals(SERIALIZATION_FAILURE);
        if (Instant.now().isAfter(deadline) || !(isConflict || state.matches(RECONNECT_STATES))) throw error;
        System.err.println("retrying payment_id=" + payment.paymentId + " sqlstate=" + state);
        if (!isConflict) {
          if (connection != null) connection.close();
          Thread.sleep(RETRY_DELAY.toMillis());
        }
      }
    }
  }

  void runTransaction(Payment payment) throws SQLException {
    if (connection == null || connection.isClosed()) openConnection();
    // The primary key resolves an unknown outcome: no row is inserted if an earlier attempt committed.
    int insertedCount = executeUpdate(
        "INSERT INTO payments (payment_id, debtor_id, creditor_id, amount, message)"
            + " VALUES (?, ?, ?, ?, '') ON CONFLICT DO NOTHING",
        payment.paymentId, payment.debtorId, payment.creditorId, payment.amount);
    if (insertedCount == 1) {
      String update = "UPDATE accounts SET balance = balance + ? WHERE account_id = ?";
      executeUpdate(update, -payment.amount, payment.debtorId);
      executeUpdate(update, payment.amount, payment.creditorId);
    }
    connection.commit();
  }

  static Properties makeDriverProperties() {
    Properties properties = new Properties();
    properties.putAll(Map.of("user", System.getenv("PGUSER"), "password", System.getenv("PGPASSWORD"),
        "targetServerType", "primary", "hostRecheckSeconds", "0", "connectTimeout", "2",
        "socketTimeout", "30"));
    return properties;
  }

  void openConnection() throws SQLException {
    connection = DriverManager.getConnection(url, makeDriverProperties());
    connection.setAutoCommit(false);
  }

  int executeUpdate(String text, long... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(text)) {
      for (int index = 0; index < parameters.length; index++) statement.setLong(index + 1, parameters[index]);
      return statement.executeUpdate();
    }
  }

  void processInput() throws SQLException, InterruptedException {
    for (Scanner input = new Scanner(System.in); input.hasNextLong(); ) {
      Payment payment = new Payment(input.nextLong(), input.nextLong(), input.nextLong(), input.nextLong());
      makePayment(payment);
      System.out.println("paid " + payment.paymentId);
    }
  }

  public static void main(String[] arguments) throws Exception {
    new PaymentClient(arguments[0]).processInput();
  }
}
