package partitioning;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Follows the change stream of one shard and downloads its full cuts. The coordinator requests one cut at a time. */
final class CutConsumer implements Link.Handler {
    private final Link coordinator;
    private final RowTable table;
    private final long[] openingScan;
    private final byte[][] chunks;
    private final byte[][] chunkHashes;
    private final int[] chunkLengths;
    private final AtomicInteger receivedChunkCount = new AtomicInteger();

    // Guarded by this.
    private long[] localDigest;
    private long[] confirmedDigest;
    private Supplier<long[]> totalsSupplier;

    CutConsumer(RoleProcess process) throws Exception {
        Options options = process.options;
        int shard = process.role.index();
        coordinator = process.control;
        table = new RowTable(options.rowCount, shard, options.shardCount, options.digestKind, false);
        openingScan = table.scanRows();
        chunks = new byte[options.hasFullCuts() ? table.chunkCount : 0][RowTable.MAX_CHUNK_BYTES];
        chunkHashes = new byte[chunks.length][];
        chunkLengths = new int[chunks.length];
        process.openLink(Options.Kind.ROOT, 0, 0, 0, Link.SMALL_BUFFER_BYTES).startReader("read-root", this);
        process.openLink(Options.Kind.SHARD, shard, 0, 0, Link.MEDIUM_BUFFER_BYTES)
                .startReader("apply", this);
        for (int replica = 0; replica < options.shardReplicaCount; replica++) {
            for (int stream = 0; stream < options.streamCount; stream++) {
                process.openLink(Options.Kind.SHARD, shard, replica, 1 + stream, Link.MEDIUM_BUFFER_BYTES)
                        .startReader("download", this);
            }
        }
        System.gc();
    }

    @Override
    public void handleFrame(Link.Type type, ByteBuffer frame) {
        switch (type) {
            case CHANGES -> table.applyChanges(frame);
            case MARKER -> {
                long[] totals = {table.changeTotals[0], table.changeTotals[1], table.changeTotals[2], 0};
                setLocalDigest(frame.getLong(), table.digest.words, () -> totals);
            }
            case CHUNK -> receiveChunk(frame);
            case CONFIRM -> setConfirmedDigest(Link.readLongs(frame));
            case SCAN_ROWS -> verifyRows();
            default -> throw new IllegalArgumentException("unexpected frame type " + type);
        }
    }

    private void receiveChunk(ByteBuffer frame) {
        long cutId = frame.getLong();
        int chunk = frame.getInt();
        chunkLengths[chunk] = frame.remaining();
        frame.get(chunks[chunk], 0, chunkLengths[chunk]);
        MessageDigest sha256 = RowDigest.createSha256();
        sha256.update(chunks[chunk], 0, chunkLengths[chunk]);
        chunkHashes[chunk] = sha256.digest();
        if (receivedChunkCount.incrementAndGet() == chunks.length) {
            receivedChunkCount.set(0);
            setLocalDigest(cutId, ShardReplica.hashManifest(chunkHashes), this::sumChunks);
        }
    }

    /** Returns the totals of the downloaded rows less the opening balances, and the byte count. */
    private long[] sumChunks() {
        long[] totals = IntStream.range(0, chunks.length)
                .parallel()
                .mapToObj(chunk -> RowTable.sumChunk(chunks[chunk], chunkLengths[chunk]))
                .reduce(RowTable::addVectors)
                .orElseThrow();
        if (totals[3] != table.rowCount) {
            throw new IllegalStateException("the cut has " + totals[3] + " rows; expected " + table.rowCount);
        }
        long byteCount = Arrays.stream(chunkLengths).sum();
        return new long[] {totals[0] - openingScan[4], totals[1] - openingScan[5], totals[2] - openingScan[6], byteCount
        };
    }

    private synchronized void setLocalDigest(long cutId, long[] words, Supplier<long[]> totals) {
        localDigest = new long[] {cutId, words[0], words[1], words[2], words[3]};
        totalsSupplier = totals;
        coordinator.sendLongs(Link.Type.CUT_RECEIVED, cutId);
        compareDigests();
    }

    private synchronized void setConfirmedDigest(long[] report) {
        confirmedDigest = new long[] {report[0], report[2], report[3], report[4], report[5]};
        compareDigests();
    }

    private void compareDigests() {
        if (localDigest == null || confirmedDigest == null) {
            return;
        }
        if (!Arrays.equals(localDigest, confirmedDigest)) {
            throw new IllegalStateException(
                    "the digest of cut " + localDigest[0] + " differs from the confirmed digest");
        }
        coordinator.sendLongs(Link.Type.CUT_VERIFIED, localDigest[0]);
        localDigest = null;
        confirmedDigest = null;
        coordinator.sendLongs(Link.Type.CUT_TOTALS, totalsSupplier.get());
    }

    /** Checks the incremental digest and totals against a scan of all rows, after the load has stopped. */
    private synchronized void verifyRows() {
        long[] expected = Arrays.copyOf(table.digest.words, 7);
        for (int index = 0; index < 3; index++) {
            expected[4 + index] = openingScan[4 + index] + table.changeTotals[index];
        }
        if (!Arrays.equals(table.scanRows(), expected)) {
            throw new IllegalStateException("the incremental digest or totals differ from a scan of the rows");
        }
        coordinator.sendLongs(Link.Type.SCANNED);
    }
}
