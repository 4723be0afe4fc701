import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.config.Config;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.dht.Murmur3Partitioner;

/** Answers the requests of `widecore migrate import`, which README.md specifies. */
public final class Main {
  private static final int PROTOCOL_VERSION = 2;

  private enum RequestKind { OPEN, VERIFY, READ_PAGE }

  /** The next page is read while the caller writes the previous one. */
  private record ActiveScan(RangeScanner scanner, Future<byte[]> nextPage) {}

  private final ExecutorService executor =
      Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
  private final List<SnapshotFile> files = new ArrayList<>();
  private final Map<Long, ActiveScan> scansByLastToken = new HashMap<>();
  private SourceTable table;
  private CompletionService<Void> verifications;
  private int unverifiedFileCount;

  public static void main(String[] arguments) {
    var responses = new DataOutputStream(System.out);
    System.setOut(System.err);
    var requests = new DataInputStream(System.in);
    var reader = new Main();
    try {
      while (true) reader.answerRequest(requests.readNBytes(requests.readInt()), responses);
    } catch (IOException exception) {
      // The caller has exited. If it left a response unread, this is a reset of the connection.
      Runtime.getRuntime().halt(0);
    } catch (RuntimeException | Error failure) {
      failure.printStackTrace();
    } finally {
      // The threads of the library would keep this process running.
      Runtime.getRuntime().halt(1);
    }
  }

  private void answerRequest(byte[] request, DataOutputStream responses) throws IOException {
    var input = new DataInputStream(new ByteArrayInputStream(request));
    byte[] body;
    boolean hasFailed = false;
    try {
      body = switch (RequestKind.values()[input.readByte()]) {
        case OPEN -> openSnapshots(input);
        case VERIFY -> verifyFiles();
        case READ_PAGE -> readPage(input);
      };
    } catch (Throwable failure) {
      hasFailed = true;
      body = InputException.formatFailure(failure).getBytes(StandardCharsets.UTF_8);
    }
    responses.writeBoolean(hasFailed);
    responses.writeInt(body.length);
    responses.write(body);
    responses.flush();
  }

  /** In client mode the library reads no configuration, creates no file and opens no socket. */
  private static void initializeLibrary() {
    DatabaseDescriptor.clientInitialization();
    DatabaseDescriptor.setPartitionerUnsafe(Murmur3Partitioner.instance);
    DatabaseDescriptor.setDiskAccessMode(Config.DiskAccessMode.standard);
    DatabaseDescriptor.setIndexAccessMode(Config.DiskAccessMode.standard);
  }

  private byte[] openSnapshots(DataInputStream input)
      throws IOException, ExecutionException, InterruptedException {
    int version = input.readInt();
    if (version != PROTOCOL_VERSION) {
      throw new InputException(
          "the SSTable reader has protocol version %d, but widecore needs %d; build it again",
          PROTOCOL_VERSION, version);
    }
    initializeLibrary();
    table = SourceTable.readSchema(input);
    long[] ringTokens = new long[input.readInt()];
    for (int index = 0; index < ringTokens.length; ++index) ringTokens[index] = input.readLong();
    var openedFiles = new ArrayList<Future<SnapshotFile>>();
    for (int nodeCount = input.readInt(); nodeCount > 0; --nodeCount) {
      var node = new SourceNode(SourceTable.readString(input), input.readNBytes(input.readInt()),
          new ReplicatedRanges(ringTokens, input.readNBytes(ringTokens.length)));
      for (int fileCount = input.readInt(); fileCount > 0; --fileCount) {
        String path = SourceTable.readString(input);
        openedFiles.add(executor.submit(() -> new SnapshotFile(path, table.metadata(), node)));
      }
    }
    for (Future<SnapshotFile> file : openedFiles) files.add(file.get());
    return new byte[0];
  }

  private byte[] verifyFiles() throws ExecutionException, InterruptedException {
    if (verifications == null) {
      verifications = new ExecutorCompletionService<>(executor);
      for (SnapshotFile file : files) verifications.submit(file::verifyContents, null);
      unverifiedFileCount = files.size();
    }
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
    for (; unverifiedFileCount > 0; --unverifiedFileCount) {
      Future<Void> result = verifications.poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (result == null) break;
      result.get();
    }
    return ByteBuffer.allocate(Integer.BYTES).putInt(unverifiedFileCount).array();
  }

  private byte[] readPage(DataInputStream input)
      throws IOException, ExecutionException, InterruptedException {
    long afterToken = input.readLong();
    long lastToken = input.readLong();
    int maxRowCount = input.readInt();
    boolean isFirstPage = input.readBoolean();
    ActiveScan scan = scansByLastToken.remove(lastToken);
    if (isFirstPage && scan != null) {
      scan.nextPage().get();
      scan.scanner().close();
    }
    RangeScanner scanner =
        isFirstPage ? new RangeScanner(table, files, afterToken, lastToken) : scan.scanner();
    byte[] page = isFirstPage ? scanner.readPage(maxRowCount) : scan.nextPage().get();
    if (scanner.isAtEnd()) {
      scanner.close();
    } else {
      scansByLastToken.put(
          lastToken, new ActiveScan(scanner, executor.submit(() -> scanner.readPage(maxRowCount))));
    }
    return page;
  }
}
