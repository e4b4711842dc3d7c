import java.nio.charset.StandardCharsets;
import java.sql.*;
import java.time.*;
import java.util.*;

/**
 * Makes each payment exactly once, through conflicts, outages and failovers.
 *
 * <p>Usage: java -cp postgresql.jar PaymentClient.java jdbc:postgresql://HOST:PORT,HOST:PORT/redoguard, with
 * PGUSER and PGPASSWORD. Each input line is "PAYMENT_ID DEBTOR_ID CREDITOR_ID AMOUNT". It calls the
 * function of post_payment.sql. It prints "paid PAYMENT_ID" for each payment. It reports a rejected line,
 * continues, and then exits with 1.
 */
public class PaymentClient {
  static final Duration RETRY_TIMEOUT = Duration.ofSeconds(120);
  static final Duration RETRY_DELAY = Duration.ofMillis(100);
  static final String SERIALIZATION_FAILURE = "40001";
  // Class 08 is an unknown outcome or a lost connection. The others are no standby, a session closed by a
  // role change, not the primary, a lost snapshot, a shared memory limit, and too many connections.
  static final String RECONNECT_STATES = "08...|57P03|57P01|25006|72000|53200|53300";
  // Invalid data and violated constraints.
  static final String REJECTION_STATES = "2[23]...";
  static final String INVALID_PAYMENT = "22000";

  record Payment(long paymentId, long debtorId, long creditorId, long amount) {}

  final String url;
  Connection connection;

  PaymentClient(String url) {
    this.url = url;
  }

  /** Returns once the payment is committed and protected, by this call or an earlier attempt. */
  void makePayment(Payment payment) throws SQLException, InterruptedException {
    long startTime = System.nanoTime();
    while (true) {
      try {
        runTransaction(payment);
        return;
      } catch (SQLException error) {
        String state = String.valueOf(error.getSQLState());
        boolean isConflict = state.equals(SERIALIZATION_FAILURE);
        if (!isConflict && connection != null) connection.close();
        boolean isTimedOut = System.nanoTime() - startTime > RETRY_TIMEOUT.toNanos();
        if (isTimedOut || !(isConflict || state.matches(RECONNECT_STATES))) throw error;
        System.err.println("retrying payment_id=" + payment.paymentId + " sqlstate=" + state);
        if (!isConflict) Thread.sleep(RETRY_DELAY.toMillis());
      }
    }
  }

  void runTransaction(Payment payment) throws SQLException {
    if (connection == null || connection.isClosed()) openConnection();
    // The function has no further effect if an attempt with an unknown outcome has committed.
    try (PreparedStatement call = connection.prepareStatement("SELECT post_payment(?, ?, ?, ?)")) {
      call.setLong(1, payment.paymentId);
      call.setLong(2, payment.debtorId);
      call.setLong(3, payment.creditorId);
      call.setLong(4, payment.amount);
      call.execute();
    }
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
  }

  static Payment parsePayment(String line) throws SQLException {
    try {
      long[] fields = Arrays.stream(line.split("\\s+")).mapToLong(Long::parseLong).toArray();
      if (fields.length == 4) return new Payment(fields[0], fields[1], fields[2], fields[3]);
    } catch (NumberFormatException error) {
      throw new SQLException("invalid integer. " + error.getMessage(), INVALID_PAYMENT);
    }
    throw new SQLException("expected PAYMENT_ID DEBTOR_ID CREDITOR_ID AMOUNT", INVALID_PAYMENT);
  }

  /** Returns the exit status. */
  int processInput() throws SQLException, InterruptedException {
    int exitStatus = 0;
    Scanner input = new Scanner(System.in, StandardCharsets.UTF_8);
    for (int lineNumber = 1; input.hasNextLine(); lineNumber++) {
      String line = input.nextLine().replaceFirst("^\uFEFF", "").strip();
      if (line.isEmpty()) continue;
      try {
        Payment payment = parsePayment(line);
        makePayment(payment);
        System.out.println("paid " + payment.paymentId);
      } catch (SQLException error) {
        if (!String.valueOf(error.getSQLState()).matches(REJECTION_STATES)) throw error;
        System.err.println("rejected line " + lineNumber + ": " + error.getMessage());
        exitStatus = 1;
      }
    }
    return exitStatus;
  }

  public static void main(String[] arguments) throws Exception {
    System.exit(new PaymentClient(arguments[0]).processInput());
  }
}
