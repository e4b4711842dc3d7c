import java.sql.*;
import java.util.*;

/** Prints what pgJDBC reports about the tables of catalog_schema.sql. Reads the PG* variables. */
public class JdbcMetadata {
  public static void main(String[] arguments) throws Exception {
    String url = "jdbc:postgresql://%s:%s/%s".formatted(
        System.getenv("PGHOST"), System.getenv("PGPORT"), System.getenv("PGDATABASE"));
    try (Connection connection =
        DriverManager.getConnection(url, System.getenv("PGUSER"), System.getenv("PGPASSWORD"))) {
      DatabaseMetaData metadata = connection.getMetaData();
      printRows(metadata.getSchemas());
      printRows(metadata.getTables(null, null, "catalog%", null));
      printRows(metadata.getTables(null, "public", "catalog%", new String[] {"TABLE", "VIEW"}));
      printRows(metadata.getColumns(null, "public", "catalog%", "%"));
      for (String table : List.of("catalog_payments", "catalog_Order")) {
        printRows(metadata.getPrimaryKeys(null, null, table));
        printRows(metadata.getIndexInfo(null, "public", table, false, false));
        printRows(metadata.getIndexInfo(null, null, table, true, false));
        printRows(metadata.getImportedKeys(null, null, table));
      }
    }
  }

  static void printRows(ResultSet rows) throws SQLException {
    while (rows.next()) {
      for (int index = 1; index <= rows.getMetaData().getColumnCount(); index++) {
        String name = rows.getMetaData().getColumnLabel(index);
        boolean isStatistic = name.equalsIgnoreCase("cardinality") || name.equalsIgnoreCase("pages");
        if (!isStatistic) System.out.print(name + "=" + rows.getString(index) + " ");
      }
      System.out.println();
    }
  }
}
