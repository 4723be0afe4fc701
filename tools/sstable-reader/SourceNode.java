import java.util.Arrays;
import java.util.UUID;
import org.apache.cassandra.utils.UUIDGen;

/** The node that a --snapshot argument names. */
record SourceNode(String address, byte[] hostId, ReplicatedRanges replicatedRanges) {
  boolean hasHostId(UUID id) {
    return id != null && Arrays.equals(UUIDGen.decompose(id), hostId);
  }
}
