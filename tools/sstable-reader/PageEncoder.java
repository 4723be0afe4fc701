import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.cassandra.db.ClusteringBound;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.LivenessInfo;
import org.apache.cassandra.db.marshal.CompositeType;
import org.apache.cassandra.db.rows.Cell;
import org.apache.cassandra.db.rows.ColumnData;
import org.apache.cassandra.db.rows.ComplexColumnData;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.io.util.DataOutputBuffer;
import org.apache.cassandra.utils.ByteBufferUtil;

/** Writes rows and tombstones in the page format of README.md. */
final class PageEncoder {
  private static final long NO_EXPIRY = 0;

  private enum ItemKind { END_OF_ROW, ROW_MARKER, ROW_DELETION, CELL }

  private final SourceTable table;
  private final DataOutputBuffer output = new DataOutputBuffer();
  private int rowCount;
  private long token;
  private ByteBuffer[] partitionKey;

  PageEncoder(SourceTable table) {
    this.table = table;
  }

  int getRowCount() {
    return rowCount;
  }

  int getByteCount() {
    return output.getLength();
  }

  /** Returns the page. The next one continues in the same partition. */
  byte[] finishPage(boolean hasMorePages) throws IOException {
    output.writeBoolean(hasMorePages);
    byte[] page = output.toByteArray();
    output.clear();
    rowCount = 0;
    return page;
  }

  void startPartition(DecoratedKey key, DeletionTime deletion) throws IOException {
    token = key.getToken().getLongValue();
    partitionKey = table.metadata().partitionKeyType instanceof CompositeType type
        ? type.split(key.getKey())
        : new ByteBuffer[] {key.getKey()};
    if (!deletion.isLive()) {
      writeDeletedSlice(new ColumnSlice(List.of(), null, null), deletion.markedForDeleteAt());
    }
  }

  void writeDeletedRange(ClusteringBound<?> start, ClusteringBound<?> end, long timestamp)
      throws IOException {
    for (ColumnSlice slice : ColumnSlice.splitRange(table.metadata().comparator, start, end)) {
      writeDeletedSlice(slice, timestamp);
    }
  }

  void writeRow(Row row) throws IOException {
    if (row.isEmpty()) return;
    writeKey(row.isStatic() ? List.of() : Arrays.asList(row.clustering().getBufferArray()));
    LivenessInfo marker = row.primaryKeyLivenessInfo();
    if (!marker.isEmpty() && !row.isStatic()) {
      output.writeByte(ItemKind.ROW_MARKER.ordinal());
      output.writeLong(marker.timestamp());
      output.writeLong(marker.isExpiring() ? marker.localExpirationTime() : NO_EXPIRY);
    }
    if (!row.deletion().isLive()) {
      if (row.isStatic() || row.deletion().isShadowable()) {
        throw new InputException(
            "the partition of token %d has a row deletion that CQL cannot write", token);
      }
      writeRowDeletion(row.deletion().time().markedForDeleteAt(), null, null);
    }
    for (ColumnData column : row) writeColumn(column);
    output.writeByte(ItemKind.END_OF_ROW.ordinal());
  }

  private void writeColumn(ColumnData column) throws IOException {
    // A dropped column keeps the cells whose timestamps follow its drop.
    Integer columnIndex = table.columnIndexes().get(column.column().name);
    if (columnIndex == null) return;
    if (column instanceof ComplexColumnData cells) {
      if (!cells.complexDeletion().isLive()) {
        writeCellItem(
            columnIndex, cells.complexDeletion().markedForDeleteAt(), NO_EXPIRY, null, null);
      }
      for (Cell<?> cell : cells) writeCell(columnIndex, cell);
    } else {
      writeCell(columnIndex, (Cell<?>) column);
    }
  }

  private void writeCell(int columnIndex, Cell<?> cell) throws IOException {
    ByteBuffer path = cell.path() == null ? null : cell.path().get(0);
    int fieldIndex = path != null && cell.column().type.isUDT() ? ByteBufferUtil.toShort(path) : 0;
    writeCellItem(columnIndex + fieldIndex, cell.timestamp(),
        cell.isExpiring() ? cell.localDeletionTime() : NO_EXPIRY, path,
        cell.isTombstone() ? null : cell.buffer());
  }

  private void writeCellItem(int columnIndex, long timestamp, long expirySeconds, ByteBuffer path,
      ByteBuffer value) throws IOException {
    output.writeByte(ItemKind.CELL.ordinal());
    output.writeInt(columnIndex);
    output.writeLong(timestamp);
    output.writeLong(expirySeconds);
    writeValue(path);
    writeValue(value);
  }

  private void writeDeletedSlice(ColumnSlice slice, long timestamp) throws IOException {
    writeKey(slice.prefix());
    writeRowDeletion(timestamp, slice.start(), slice.end());
    output.writeByte(ItemKind.END_OF_ROW.ordinal());
  }

  private void writeRowDeletion(long timestamp, ColumnSlice.Bound start, ColumnSlice.Bound end)
      throws IOException {
    output.writeByte(ItemKind.ROW_DELETION.ordinal());
    output.writeLong(timestamp);
    writeBound(start);
    writeBound(end);
  }

  private void writeBound(ColumnSlice.Bound bound) throws IOException {
    writeValue(bound == null ? null : bound.value());
    if (bound != null) output.writeBoolean(bound.isInclusive());
  }

  private void writeKey(List<ByteBuffer> clusteringValues) throws IOException {
    ++rowCount;
    output.writeLong(token);
    output.writeInt(partitionKey.length + clusteringValues.size());
    for (ByteBuffer value : partitionKey) writeValue(value);
    for (ByteBuffer value : clusteringValues) writeValue(value);
  }

  private void writeValue(ByteBuffer value) throws IOException {
    output.writeInt(value == null ? -1 : value.remaining());
    if (value != null) output.write(value);
  }
}
