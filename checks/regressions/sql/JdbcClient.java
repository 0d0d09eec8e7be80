import java.sql.DriverManager;
import java.sql.Timestamp;
import java.time.Instant;

/** Prints what a JDBC client reads from the node whose URL is the argument. */
public class JdbcClient {
    public static void main(String[] arguments) throws Exception {
        try (var connection = DriverManager.getConnection(arguments[0], "ana", "")) {
            var tables = connection.getMetaData().getTables(null, "public", "ads", new String[] {"TABLE"});
            while (tables.next()) {
                System.out.println(tables.getString("TABLE_NAME"));
            }
            var columns = connection.getMetaData().getColumns(null, "ads", "crm", "%");
            while (columns.next()) {
                System.out.println(columns.getString("COLUMN_NAME") + " " + columns.getString("TYPE_NAME"));
            }
            var statement = connection.prepareStatement(
                "SELECT count(*), sum(revenue) FROM ads WHERE event_type = ? AND bid > ? AND timestamp >= ?");
            // From the fifth execution on, the driver names the statement and asks for binary results.
            for (int bid = 0; bid < 8; bid++) {
                statement.setString(1, "purchase");
                statement.setInt(2, bid);
                statement.setTimestamp(3, Timestamp.from(Instant.parse("2025-03-05T00:00:00Z")));
                var totals = statement.executeQuery();
                totals.next();
                System.out.println(totals.getLong(1) + " " + totals.getBigDecimal(2).setScale(2));
            }
        }
    }
}
