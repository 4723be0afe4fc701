import com.google.common.base.Throwables;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.marshal.AbstractType;
import org.apache.cassandra.db.marshal.TupleType;
import org.apache.cassandra.db.marshal.UTF8Type;
import org.apache.cassandra.db.partitions.UnfilteredPartitionIterator;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.transform.Transformation;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.io.sstable.Component;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.KeyReader;
import org.apache.cassandra.io.sstable.format.SSTableFormat.Components;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.sstable.format.StatsComponent;
import org.apache.cassandra.io.sstable.format.TOCComponent;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.io.util.RandomAccessReader;
import org.apache.cassandra.schema.ColumnMetadata;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.TableMetadataRef;
import org.apache.cassandra.utils.ByteBufferUtil;

/** One SSTable of one node's snapshot. Its files are only read. */
final class SnapshotFile {
  private static final int MIN_CHUNK_BYTES = 1024;

  private final String dataPath;
  private final SourceNode node;
  private final SSTableReader reader;

  SnapshotFile(String dataPath, TableMetadata table, SourceNode node) {
    this.dataPath = dataPath;
    this.node = node;
    try {
      Descriptor descriptor =
          Descriptor.fromFileWithComponent(new File(dataPath), table.keyspace, table.name).left;
      checkComponentsExist(descriptor, Set.of(Components.TOC, Components.DIGEST));
      checkComponentsExist(descriptor, descriptor.getFormat().primaryComponents());
      Set<Component> components = TOCComponent.loadTOC(descriptor, /* skipMissing= */ false);
      components.retainAll(descriptor.getFormat().allComponents());
      // A scan needs no Bloom filter, and those of a whole cluster may not fit in memory.
      components.remove(Components.FILTER);
      checkComponentsExist(descriptor, components);
      SerializationHeader.Component header = StatsComponent.load(descriptor).serializationHeader();
      checkColumns(table, header.getRegularColumns());
      checkColumns(table, header.getStaticColumns());
      reader = SSTableReader.open(null, descriptor, components,
          TableMetadataRef.forOfflineTools(table), /* validate= */ false, /* isOffline= */ true);
    } catch (IOException | RuntimeException | Error failure) {
      throw describeFailure(failure);
    }
  }

  private InputException describeFailure(Throwable failure) {
    if (failure instanceof InputException exception) return exception;
    return new InputException(
        "the SSTable %s is damaged, truncated or of an unsupported version: %s",
        dataPath, Throwables.getRootCause(failure));
  }

  private static void checkComponentsExist(Descriptor descriptor, Set<Component> components) {
    for (Component component : components) {
      File file = descriptor.fileFor(component);
      if (!file.exists()) throw new InputException("the SSTable component %s is missing", file);
    }
  }

  private void checkColumns(TableMetadata table, Map<ByteBuffer, AbstractType<?>> storedTypes) {
    storedTypes.forEach((name, storedType) -> {
      ColumnMetadata column = table.getColumn(name);
      if (table.getDroppedColumn(name) != null) return;
      if (column != null && canReadType(column.type, storedType)) return;
      throw new InputException(
          "the SSTable %s has the column %s %s, which the schema of the source lacks",
          dataPath, UTF8Type.instance.compose(name), storedType.asCQL3Type());
    });
  }

  /** The fields of a user type may have been renamed or added since the file was written. */
  private static boolean canReadType(AbstractType<?> type, AbstractType<?> storedType) {
    List<AbstractType<?>> storedSubtypes = storedType.subTypes();
    if (storedSubtypes.isEmpty()) return type.isValueCompatibleWith(storedType);
    boolean isSameKind = type instanceof TupleType
        ? storedType instanceof TupleType
        : type.getClass() == storedType.getClass();
    if (!isSameKind || storedSubtypes.size() > type.subTypes().size()) return false;
    for (int index = 0; index < storedSubtypes.size(); ++index) {
      if (!canReadType(type.subTypes().get(index), storedSubtypes.get(index))) return false;
    }
    return true;
  }

  /**
   * The index has no checksum. A damaged one would make a scan skip partitions without an error, so
   * it is compared with the data and the statistics.
   */
  void verifyContents() {
    try (RandomAccessReader data = reader.openDataReader(); KeyReader index = reader.keyReader()) {
      reader.maybeGetDigestValidator().validate();
      DecoratedKey key = null;
      long partitionCount = 0;
      long omittedCount = 0;
      for (; !index.isExhausted(); index.advance(), ++partitionCount) {
        long offset = index.dataPosition();
        readChunksUpTo(data, offset);
        key = reader.decorateKey(ByteBufferUtil.readWithShortLength(data));
        if (reader.getPosition(key, SSTableReader.Operator.EQ, /* updateStats= */ false) != offset
            || (partitionCount == 0 && !key.equals(reader.getFirst()))) {
          throw new IOException("the index has another key for the data at offset " + offset);
        }
        if (!isReplicated(key)) ++omittedCount;
      }
      readChunksUpTo(data, data.length());
      // The sizes in this histogram are estimates, but their number is exact.
      long expectedCount = reader.getEstimatedPartitionSize().count();
      if (partitionCount != expectedCount || !reader.getLast().equals(key)) {
        throw new IOException(
            "the index ends after " + partitionCount + " of " + expectedCount + " partitions");
      }
      // The named node's ranges justify the omission only if that node has written the file.
      if (omittedCount > 0 && !node.hasHostId(reader.getSSTableMetadata().originatingHostId)) {
        throw new InputException(
            "the SSTable %s has %d of its %d partitions outside the ranges of %s, and does not have "
                + "that node's host id; correct the addresses of --snapshot, or, if they are "
                + "right, run `nodetool cleanup` and take new snapshots",
            dataPath, omittedCount, partitionCount, node.address());
      }
    } catch (IOException | RuntimeException | Error failure) {
      throw describeFailure(failure);
    }
  }

  private boolean isReplicated(DecoratedKey key) {
    return node.replicatedRanges().containsToken(key.getToken().getLongValue());
  }

  /** A seek decompresses the chunk at its offset, which checks that entry of CompressionInfo.db. */
  private static void readChunksUpTo(RandomAccessReader data, long offset) throws IOException {
    if (offset < data.getFilePointer()) throw new IOException("the index is not ascending");
    while (data.getFilePointer() < offset) {
      data.seek(Math.min(offset, data.getFilePointer() + MIN_CHUNK_BYTES));
    }
  }

  boolean overlapsRange(Range<Token> range) {
    return reader.getLast().getToken().compareTo(range.left) > 0
        && reader.getFirst().getToken().compareTo(range.right) <= 0;
  }

  /** Omits the partitions that the node does not replicate, whose deletions it has missed. */
  UnfilteredPartitionIterator scanRange(Range<Token> range) {
    return Transformation.apply(reader.getScanner(range), new Transformation<>() {
      @Override
      protected UnfilteredRowIterator applyToPartition(UnfilteredRowIterator partition) {
        if (isReplicated(partition.partitionKey())) return partition;
        try (partition) {
          while (partition.hasNext()) partition.next();
        }
        return null;
      }
    });
  }
}
