import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.cassandra.cql3.ColumnIdentifier;
import org.apache.cassandra.db.marshal.AbstractType;
import org.apache.cassandra.db.marshal.ReversedType;
import org.apache.cassandra.schema.CQLTypeParser;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableId;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.Types;

/** The present schema of the source's table, and the index by which the caller knows a column. */
record SourceTable(TableMetadata metadata, Map<ColumnIdentifier, Integer> columnIndexes) {
  // SSTables are not bound to these names.
  private static final String KEYSPACE_NAME = "source";
  private static final String TABLE_NAME = "source";

  private enum ColumnRole { PARTITION_KEY, ASCENDING, DESCENDING, REGULAR, STATIC }

  private record Column(ColumnIdentifier name, AbstractType<?> type, ColumnRole role) {}

  static SourceTable readSchema(DataInputStream input) throws IOException {
    Types userTypes = readUserTypes(input);
    var builder =
        TableMetadata.builder(KEYSPACE_NAME, TABLE_NAME, TableId.fromUUID(new UUID(0, 0)));
    var columnIndexes = new HashMap<ColumnIdentifier, Integer>();
    for (int columnCount = input.readInt(); columnCount > 0; --columnCount) {
      Column column = readColumn(input, userTypes);
      columnIndexes.put(column.name, input.readInt());
      switch (column.role) {
        case PARTITION_KEY -> builder.addPartitionKeyColumn(column.name, column.type);
        case ASCENDING -> builder.addClusteringColumn(column.name, column.type);
        case DESCENDING ->
            builder.addClusteringColumn(column.name, ReversedType.getInstance(column.type));
        case REGULAR -> builder.addRegularColumn(column.name, column.type);
        case STATIC -> builder.addStaticColumn(column.name, column.type);
      }
    }
    for (int droppedCount = input.readInt(); droppedCount > 0; --droppedCount) {
      Column column = readColumn(input, userTypes);
      String name = column.name.toString();
      builder.recordColumnDrop(
          column.role == ColumnRole.STATIC
              ? ColumnMetadata.staticColumn(KEYSPACE_NAME, TABLE_NAME, name, column.type)
              : ColumnMetadata.regularColumn(KEYSPACE_NAME, TABLE_NAME, name, column.type),
          input.readLong());
    }
    return new SourceTable(builder.build(), columnIndexes);
  }

  static String readString(DataInputStream input) throws IOException {
    return new String(input.readNBytes(input.readInt()), StandardCharsets.UTF_8);
  }

  /** Reads a CQL identifier, and removes its quotes. */
  private static String readIdentifier(DataInputStream input) throws IOException {
    String text = readString(input);
    return text.startsWith("\"") ? text.substring(1, text.length() - 1).replace("\"\"", "\"") : text;
  }

  private static Column readColumn(DataInputStream input, Types userTypes) throws IOException {
    return new Column(
        ColumnIdentifier.getInterned(readIdentifier(input), true),
        CQLTypeParser.parse(KEYSPACE_NAME, readString(input), userTypes),
        ColumnRole.values()[input.readByte()]);
  }

  private static Types readUserTypes(DataInputStream input) throws IOException {
    Types.RawBuilder builder = Types.rawBuilder(KEYSPACE_NAME);
    for (int typeCount = input.readInt(); typeCount > 0; --typeCount) {
      String name = readIdentifier(input);
      var fieldNames = new ArrayList<String>();
      var fieldTypes = new ArrayList<String>();
      for (int fieldCount = input.readInt(); fieldCount > 0; --fieldCount) {
        fieldNames.add(readIdentifier(input));
        fieldTypes.add(readString(input));
      }
      builder.add(name, fieldNames, fieldTypes);
    }
    return builder.build();
  }
}
