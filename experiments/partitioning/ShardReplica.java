package partitioning;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * One replica of a position shard. Changes commute, so the groups' streams apply in arrival order, one frame at a time.
 * A stream stops at a cut's marker until that marker has arrived from every group.
 */
final class ShardReplica implements Link.Handler {
    private final Options options;
    private final Options.Role role;
    private final RowTable table;
    private final Link root;
    private final Link changeStream;
    private final Link[] downloads;
    private final byte[][] chunks;
    private final CyclicBarrier markerBarrier;
    private final List<Thread> cutThreads = new ArrayList<>();
    private volatile long[] marker;

    ShardReplica(RoleProcess process) throws Exception {
        options = process.options;
        role = process.role;
        table = new RowTable(
                options.rowCount, role.index(), options.shardCount, options.digestKind, options.hasFullCuts());
        chunks = new byte[options.hasFullCuts() ? table.chunkCount : 0][RowTable.MAX_CHUNK_BYTES];
        markerBarrier = new CyclicBarrier(options.groupCount, this::createCut);
        root = process.openLink(Options.Kind.ROOT, 0, 0, 0, Link.SMALL_BUFFER_BYTES);
        changeStream = role.replica() == 0
                ? process.openLink(Options.Kind.CONSUMER, role.index(), 0, 0, Link.MEDIUM_BUFFER_BYTES)
                : null;
        downloads = new Link[options.streamCount];
        for (int stream = 0; stream < downloads.length; stream++) {
            downloads[stream] =
                    process.openLink(Options.Kind.CONSUMER, role.index(), 0, 1 + stream, Link.MEDIUM_BUFFER_BYTES);
        }
        for (int group = 0; group < options.groupCount; group++) {
            int feedingReplica = options.getFirstFeedingReplica() + role.replica();
            process.openLink(Options.Kind.GROUP, group, feedingReplica, 0, Link.MEDIUM_BUFFER_BYTES)
                    .startReader("apply", this);
        }
        System.gc();
    }

    @Override
    public void handleFrame(Link.Type type, ByteBuffer frame) throws Exception {
        if (type == Link.Type.MARKER) {
            marker = Link.readLongs(frame);
            markerBarrier.await();
            return;
        }
        synchronized (table) {
            table.applyChanges(frame);
            if (changeStream != null) {
                changeStream.beginFrame(Link.Type.CHANGES, frame.remaining()).put(frame);
                changeStream.queueFrame(options.shuffleDelayNs);
            }
        }
    }

    private void createCut() {
        long cutId = marker[0];
        if (marker[1] == Options.CutKind.DIGEST.ordinal()) {
            reportDigest(cutId, table.digest.words);
            if (changeStream != null) {
                changeStream.sendLongs(Link.Type.MARKER, cutId);
            }
            return;
        }
        try {
            for (Thread thread : cutThreads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
        cutThreads.clear();
        table.snapshotEpoch = (int) cutId;
        cutThreads.add(RoleProcess.startThread("full-cut", () -> renderFullCut(cutId)));
    }

    /** Every replica renders and hashes all chunks, and sends every shard_replicas-th chunk as it appears. */
    private void renderFullCut(long cutId) throws InterruptedException {
        int[] lengths = new int[chunks.length];
        byte[][] hashes = new byte[chunks.length][];
        CountDownLatch[] rendered = Stream.generate(() -> new CountDownLatch(1))
                .limit(chunks.length)
                .toArray(CountDownLatch[]::new);
        AtomicInteger nextToRender = new AtomicInteger();
        AtomicInteger nextToSend = new AtomicInteger(role.replica());
        List<Thread> senders = new ArrayList<>();
        for (int index = 0; index < options.renderThreadCount; index++) {
            RoleProcess.startThread("render", () -> {
                MessageDigest sha256 = RowDigest.createSha256();
                for (int chunk; (chunk = nextToRender.getAndIncrement()) < chunks.length; ) {
                    lengths[chunk] = table.renderChunk(chunk, (int) cutId, chunks[chunk]);
                    sha256.update(chunks[chunk], 0, lengths[chunk]);
                    hashes[chunk] = sha256.digest();
                    rendered[chunk].countDown();
                }
            });
        }
        for (Link download : downloads) {
            senders.add(RoleProcess.startThread("send-chunks", () -> {
                for (int chunk; (chunk = nextToSend.getAndAdd(options.shardReplicaCount)) < chunks.length; ) {
                    rendered[chunk].await();
                    ByteBuffer frame = download.beginFrame(Link.Type.CHUNK, 12 + lengths[chunk]);
                    frame.putLong(cutId).putInt(chunk).put(chunks[chunk], 0, lengths[chunk]);
                    download.sendFrame();
                }
            }));
        }
        for (CountDownLatch latch : rendered) {
            latch.await();
        }
        table.snapshotEpoch = 0;
        reportDigest(cutId, hashManifest(hashes));
        for (Thread sender : senders) {
            sender.join();
        }
    }

    static long[] hashManifest(byte[][] chunkHashes) {
        MessageDigest sha256 = RowDigest.createSha256();
        for (byte[] hash : chunkHashes) {
            sha256.update(hash);
        }
        return Link.readLongs(ByteBuffer.wrap(sha256.digest()));
    }

    private void reportDigest(long cutId, long[] words) {
        root.sendLongs(Link.Type.DIGEST, cutId, role.index(), words[0], words[1], words[2], words[3]);
    }
}
