import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.data.UdtValue;
import com.datastax.oss.driver.api.core.type.UserDefinedType;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Scanner;

/** The commands of client_program.py, for the Apache Cassandra Java driver. */
public class Client {
  private static final Map<String, PreparedStatement> STATEMENTS = new HashMap<>();

  private static PreparedStatement prepareStatement(CqlSession session, String text) {
    SimpleStatement statement =
        SimpleStatement.newInstance(text)
            .setPageSize(3)
            .setConsistencyLevel(ConsistencyLevel.QUORUM);
    return STATEMENTS.computeIfAbsent(text, key -> session.prepare(statement));
  }

  private static String writeAndRead(CqlSession session, int key) {
    PreparedStatement insert =
        prepareStatement(session, "INSERT INTO rows (p, c, v) VALUES (?, ?, ?)");
    PreparedStatement select = prepareStatement(session, "SELECT c, v FROM rows WHERE p = ?");
    for (int index = 0; index < 10; index++) {
      session.execute(insert.bind(key, index, "v" + index));
    }
    StringBuilder text = new StringBuilder();
    for (Row row : session.execute(select.bind(key))) {
      text.append(row.getInt("c") + "=" + row.getString("v") + ";");
    }
    return text.toString();
  }

  private static String runStatement(
      CqlSession session, String command, String argument, String text) {
    PreparedStatement statement = prepareStatement(session, text);
    if (command.equals("read")) {
      Row row = session.execute(statement.bind()).one();
      Object value = row == null ? null : row.getObject(argument);
      return String.valueOf(value instanceof UdtValue point ? point.getObject("x") : value);
    }
    Object value = Long.parseLong(argument);
    if (command.equals("point")) {
      value = ((UserDefinedType) statement.getVariableDefinitions().get(0).getType()).newValue(value);
    }
    session.execute(statement.bind(value));
    return "ok";
  }

  public static void main(String[] arguments) {
    try (CqlSession session =
        CqlSession.builder()
            .addContactPoint(new InetSocketAddress(arguments[0], 9042))
            .withLocalDatacenter("datacenter1")
            .withKeyspace("drivers")
            .build()) {
      for (Scanner lines = new Scanner(System.in); lines.hasNextLine(); ) {
        String[] words = lines.nextLine().split(" ", 3);
        try {
          System.out.println(
              words.length == 1
                  ? writeAndRead(session, Integer.parseInt(words[0]))
                  : runStatement(session, words[0], words[1], words[2]));
        } catch (RuntimeException error) {
          System.out.println("error " + error.toString().replace('\n', ' '));
        }
      }
    }
  }
}
