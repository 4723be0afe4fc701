import java.util.Arrays;

/** The token ranges of one node. Range I ends at ringTokens[I] inclusively, and range 0 wraps. */
record ReplicatedRanges(long[] ringTokens, byte[] isRangeReplicated) {
  boolean containsToken(long token) {
    int index = Arrays.binarySearch(ringTokens, token);
    return isRangeReplicated[(index < 0 ? -index - 1 : index) % ringTokens.length] != 0;
  }
}
