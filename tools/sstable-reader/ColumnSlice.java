import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.cassandra.db.ClusteringBound;
import org.apache.cassandra.db.ClusteringComparator;

/**
 * What one DELETE can select: the rows that start with `prefix`, and whose next clustering value is
 * between `start` and `end` in clustering order. A null bound is no bound.
 */
record ColumnSlice(List<ByteBuffer> prefix, Bound start, Bound end) {
  record Bound(ByteBuffer value, boolean isInclusive) {}

  /** Returns slices whose union is the range. Merged tombstones can have any two bounds. */
  static List<ColumnSlice> splitRange(
      ClusteringComparator comparator, ClusteringBound<?> start, ClusteringBound<?> end) {
    if (comparator.compare(start, end) >= 0) return List.of();
    if (start.size() == 0 && end.size() == 0) {
      // A DELETE without a bound would also cover the static cells. Any valid value splits it.
      ByteBuffer value = comparator.subtype(0).unwrap().getMaskedValue();
      return List.of(new ColumnSlice(List.of(), null, new Bound(value, false)),
          new ColumnSlice(List.of(), new Bound(value, true), null));
    }
    int commonSize = 0;
    while (commonSize < Math.min(start.size(), end.size())
        && comparator.subtype(commonSize)
            .compare(start.bufferAt(commonSize), end.bufferAt(commonSize)) == 0) {
      ++commonSize;
    }
    var slices = new ArrayList<ColumnSlice>();
    slices.add(new ColumnSlice(
        getPrefix(start, commonSize), findBound(start, commonSize), findBound(end, commonSize)));
    for (int index = commonSize + 1; index < start.size(); ++index) {
      slices.add(new ColumnSlice(getPrefix(start, index), findBound(start, index), null));
    }
    for (int index = commonSize + 1; index < end.size(); ++index) {
      slices.add(new ColumnSlice(getPrefix(end, index), null, findBound(end, index)));
    }
    return slices;
  }

  private static List<ByteBuffer> getPrefix(ClusteringBound<?> bound, int size) {
    return Arrays.asList(bound.getBufferArray()).subList(0, size);
  }

  /** A value before the last is exclusive, because the slice of the next column covers its rows. */
  private static Bound findBound(ClusteringBound<?> bound, int index) {
    if (index >= bound.size()) return null;
    return new Bound(bound.bufferAt(index), bound.isInclusive() && index == bound.size() - 1);
  }
}
