import com.zaxxer.hikari.*;
import java.sql.*;

/**
 * PaymentClient with a HikariCP pool. It takes the same argument, variables and input.
 *
 * <p>Compile it together with PaymentClient.java, with postgresql.jar, HikariCP.jar and slf4j-api.jar on the
 * class path.
 */
public class PooledPaymentClient extends PaymentClient {
  final HikariDataSource pool;

  PooledPaymentClient(String url) {
    super(url);
    HikariConfig config = new HikariConfig();
    config.setJdbcUrl(url);
    config.setDataSourceProperties(makeDriverProperties());
    config.addDataSourceProperty("loadBalanceHosts", "true");
    // The default of 5 s would be spent on each pooled connection to a machine that has stopped.
    config.setValidationTimeout(1000);
    // The application must also start while no site is the primary.
    config.setInitializationFailTimeout(-1);
    pool = new HikariDataSource(config);
  }

  @Override
  void makePayment(Payment payment) throws SQLException, InterruptedException {
    try {
      super.makePayment(payment);
    } finally {
      if (connection != null) connection.close();
    }
  }

  @Override
  void openConnection() throws SQLException {
    try {
      connection = pool.getConnection();
    } catch (SQLTransientConnectionException timeout) {
      // The pool's timeout may have no SQLSTATE, and makePayment retries by SQLSTATE.
      throw new SQLException(timeout.getMessage(), "08001", timeout);
    }
  }

  public static void main(String[] arguments) throws Exception {
    System.exit(new PooledPaymentClient(arguments[0]).processInput());
  }
}
