import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.net.InetSocketAddress;
import java.util.Scanner;

/** The scenario of test_drivers.py, for the Apache Cassandra Java driver. */
public class Client {
  private static PreparedStatement prepareStatement(CqlSession session, String text) {
    SimpleStatement statement = SimpleStatement.newInstance(text).setPageSize(3);
    return session.prepare(statement.setConsistencyLevel(ConsistencyLevel.QUORUM));
  }

  public static void main(String[] arguments) {
    try (CqlSession session =
        CqlSession.builder()
            .addContactPoint(new InetSocketAddress(arguments[0], 9042))
            .withLocalDatacenter("datacenter1")
            .withKeyspace("drivers")
            .build()) {
      PreparedStatement insert =
          prepareStatement(session, "INSERT INTO rows (p, c, v) VALUES (?, ?, ?)");
      PreparedStatement select = prepareStatement(session, "SELECT c, v FROM rows WHERE p = ?");
      for (Scanner lines = new Scanner(System.in); lines.hasNextInt(); ) {
        int key = lines.nextInt();
        try {
          for (int index = 0; index < 10; index++) {
            session.execute(insert.bind(key, index, "v" + index));
          }
          StringBuilder text = new StringBuilder();
          for (Row row : session.execute(select.bind(key))) {
            text.append(row.getInt("c") + "=" + row.getString("v") + ";");
          }
          System.out.println(text);
        } catch (DriverException error) {
          System.out.println("error " + error.toString().replace('\n', ' '));
        }
      }
    }
  }
}
