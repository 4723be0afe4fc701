import java.io.IOException;
import java.util.List;
import org.apache.cassandra.db.ClusteringBound;
import org.apache.cassandra.db.EmptyIterators;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterator;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterators;
import org.apache.cassandra.db.rows.RangeTombstoneMarker;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.dht.Murmur3Partitioner.LongToken;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;

/** Merges one token range of all files, as a compaction that purges nothing, and pages it. */
final class RangeScanner implements AutoCloseable {
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private final PageEncoder encoder;
  private final UnfilteredPartitionIterator partitions;
  private UnfilteredRowIterator partition;
  private ClusteringBound<?> deletedRangeStart;
  private boolean isAtEnd;

  RangeScanner(SourceTable table, List<SnapshotFile> files, long afterToken, long lastToken) {
    encoder = new PageEncoder(table);
    var range = new Range<Token>(new LongToken(afterToken), new LongToken(lastToken));
    List<UnfilteredPartitionIterator> scans = files.stream()
        .filter(file -> file.overlapsRange(range))
        .map(file -> file.scanRange(range))
        .toList();
    partitions = scans.isEmpty()
        ? EmptyIterators.unfilteredPartition(table.metadata())
        : UnfilteredPartitionIterators.merge(scans, UnfilteredPartitionIterators.MergeListener.NOOP);
  }

  byte[] readPage(int maxRowCount) throws IOException {
    while (!isAtEnd && encoder.getRowCount() < maxRowCount
        && encoder.getByteCount() < MAX_PAGE_BYTES) {
      if (partition != null && partition.hasNext()) {
        encodeEntry(partition.next());
      } else {
        startNextPartition();
      }
    }
    return encoder.finishPage(!isAtEnd);
  }

  boolean isAtEnd() {
    return isAtEnd;
  }

  private void startNextPartition() throws IOException {
    if (partition != null) partition.close();
    partition = null;
    isAtEnd = !partitions.hasNext();
    if (isAtEnd) return;
    partition = partitions.next();
    encoder.startPartition(partition.partitionKey(), partition.partitionLevelDeletion());
    encoder.writeRow(partition.staticRow());
  }

  private void encodeEntry(Unfiltered entry) throws IOException {
    if (entry instanceof Row row) {
      encoder.writeRow(row);
      return;
    }
    var marker = (RangeTombstoneMarker) entry;
    boolean isReversed = false;
    if (marker.isClose(isReversed)) {
      encoder.writeDeletedRange(deletedRangeStart, marker.closeBound(isReversed),
          marker.closeDeletionTime(isReversed).markedForDeleteAt());
    }
    if (marker.isOpen(isReversed)) deletedRangeStart = marker.openBound(isReversed);
  }

  @Override
  public void close() {
    if (partition != null) partition.close();
    partitions.close();
  }
}
