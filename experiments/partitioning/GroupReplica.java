package partitioning;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;

/** One replica of a booking group. Replica 0 is the leader. Log lengths count fills and end at batch boundaries. */
final class GroupReplica implements Link.Handler {
    private static final int RING_FILLS = 1 << 19;
    private static final int ORDER_SLOTS = 1 << 16;
    private static final int PREFETCH_FILLS = 64;
    private static final int HISTORY_RECORD_BYTES = 52;
    private static final long PIGGYBACK_DELAY_NS = 5_000_000;
    private static final Options.Mode[] MODES = Options.Mode.values();

    /** The cutKind of an order that bypassed the root. Its acknowledgements hold negated local positions. */
    private static final long LOCAL_ORDER = -1;

    /** The fill at {@code length} has {@code endPosition}. If {@code cutId} is not 0, that cut follows it. */
    private record Order(long length, long endPosition, long cutId, long cutKind) {}

    private record Batch(Link gateway, long endLength) {}

    private final Options options;
    private final Options.Role role;
    private final boolean isLeader;
    private final ByteBuffer ring = Link.allocateBuffer(RING_FILLS * Workload.FILL_BYTES);
    private final LogWriter log;
    private final Link[] peers = new Link[Options.REPLICA_COUNT];
    private final Link[] roots = new Link[Options.REPLICA_COUNT];
    private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();
    private final BlockingQueue<Order> committedOrders = new LinkedBlockingQueue<>();
    private final AtomicLongArray appliedLengths = new AtomicLongArray(Options.REPLICA_COUNT);
    private final Histogram ringWaits;
    private volatile Options.Mode mode = Options.Mode.PLAIN;

    // Guarded by appendLock.
    private final Object appendLock = new Object();
    private long appendedLength;

    // Guarded by this.
    private final long[] durableLengths = new long[Options.REPLICA_COUNT];
    private final Order[] orders = new Order[ORDER_SLOTS];
    private final int[] voteCounts = new int[ORDER_SLOTS];
    private long nextOrderIndex;
    private long commitLength;
    private long reportedLength;

    // Owned by the apply thread.
    private final IdTable ids;
    private final LogWriter history;
    private final Link[] shards;
    private final ByteBuffer[] changes;
    private final ByteBuffer historyRecords = Link.allocateBuffer(Workload.MAX_BATCH_FILLS * HISTORY_RECORD_BYTES);
    private final ByteBuffer duplicates = Link.allocateBuffer(Workload.MAX_BATCH_FILLS * 12);
    private final long[] hashes = new long[PREFETCH_FILLS];
    private final long faultPosition;
    private long appliedLength;
    long prefetchSink;

    GroupReplica(RoleProcess process) throws Exception {
        options = process.options;
        role = process.role;
        isLeader = role.replica() == 0;
        ids = new IdTable(options.idCapacity);
        ringWaits = process.monitor.addHistogram("ring_wait");
        log = new LogWriter(process, "log", 1, this::handleSynced);
        history = new LogWriter(process, "history", 512 << 10, count -> {});
        boolean dropsChange =
                options.fault.equals("drop_on_all") || options.fault.equals("drop_on_one") && role.replica() == 2;
        faultPosition = dropsChange ? 10_000 : -1;
        int shardReplica = role.replica() - options.getFirstFeedingReplica();
        shards = new Link[shardReplica < 0 ? 0 : options.shardCount];
        changes = new ByteBuffer[shards.length];
        for (int shard = 0; shard < shards.length; shard++) {
            shards[shard] = process.openLink(Options.Kind.SHARD, shard, shardReplica, 0, Link.MEDIUM_BUFFER_BYTES);
            changes[shard] = Link.allocateBuffer(Workload.MAX_BATCH_FILLS * Workload.CHANGE_BYTES);
        }
        if (isLeader) {
            openLeaderLinks(process);
        } else {
            peers[0] = process.openLink(Options.Kind.GROUP, role.index(), 0, 0, Link.LARGE_BUFFER_BYTES);
            peers[0].startReader("read-leader", this);
        }
        RoleProcess.startThread("apply", () -> {
            while (true) {
                applyOrder(committedOrders.take());
            }
        });
    }

    private void openLeaderLinks(RoleProcess process) throws Exception {
        for (int replica = 0; replica < Options.REPLICA_COUNT; replica++) {
            roots[replica] = process.openLink(Options.Kind.ROOT, 0, replica, 0, Link.SMALL_BUFFER_BYTES);
            roots[replica].startReader("read-root", (type, frame) -> handleVote(frame));
        }
        for (int replica = 1; replica < Options.REPLICA_COUNT; replica++) {
            int follower = replica;
            peers[follower] = process.openLink(Options.Kind.GROUP, role.index(), follower, 0, Link.LARGE_BUFFER_BYTES);
            peers[follower].startReader("read-follower", (type, frame) -> {
                long durableLength = frame.getLong();
                appliedLengths.accumulateAndGet(follower, frame.getLong(), Math::max);
                updateDurableLength(follower, durableLength);
            });
        }
        for (int connection = 0; connection < options.connectionCount; connection++) {
            Link gateway =
                    process.openLink(Options.Kind.GATEWAY, role.index(), 0, connection, Link.MEDIUM_BUFFER_BYTES);
            gateway.startReader("read-gateway", (type, frame) -> handleBatch(gateway, frame));
        }
    }

    /** Handles the leader's frames on a follower. */
    @Override
    public void handleFrame(Link.Type type, ByteBuffer frame) throws Exception {
        if (type == Link.Type.APPEND) {
            copyToRing(frame);
            log.appendBytes(frame, frame.position(), frame.remaining(), appendedLength);
        } else {
            committedOrders.add(new Order(frame.getLong(), frame.getLong(), frame.getLong(), frame.getLong()));
        }
    }

    private void handleBatch(Link gateway, ByteBuffer frame) throws InterruptedException {
        Options.Mode batchMode = MODES[frame.getInt()];
        int start = frame.position();
        int byteCount = frame.remaining();
        validateFills(frame);
        synchronized (appendLock) {
            waitForRingSpace(byteCount / Workload.FILL_BYTES);
            copyToRing(frame);
            batches.add(new Batch(gateway, appendedLength));
            mode = batchMode;
            for (int follower = 1; follower < Options.REPLICA_COUNT; follower++) {
                peers[follower].beginFrame(Link.Type.APPEND, byteCount).put(frame.position(start));
                peers[follower].queueFrame(peers[follower].getPacingDelayNs(options.entryIntervalNs));
            }
            log.appendBytes(frame, start, byteCount, appendedLength);
            if (batchMode == Options.Mode.OVERLAP || batchMode == Options.Mode.DIRECT) {
                reportLength(appendedLength);
            }
        }
    }

    private void validateFills(ByteBuffer frame) {
        int accountCount = options.rowCount / Workload.ROWS_PER_ACCOUNT;
        for (int offset = frame.position(); offset < frame.limit(); offset += Workload.FILL_BYTES) {
            if (Integer.compareUnsigned(frame.getInt(offset + 16), accountCount) >= 0
                    || Integer.compareUnsigned(frame.getInt(offset + 20), Workload.INSTRUMENT_COUNT) >= 0
                    || frame.getInt(offset + 24) == 0
                    || frame.getShort(offset + 40) / options.connectionCount != role.index()) {
                throw new IllegalArgumentException("the fill at offset " + offset + " is invalid");
            }
        }
    }

    /** The slowest replica limits admission, so a sustained rate includes every follower, shard and consumer. */
    private void waitForRingSpace(int fillCount) {
        long minAppliedLength = appendedLength + fillCount - RING_FILLS;
        for (int replica = 0; replica < Options.REPLICA_COUNT; replica++) {
            while (appliedLengths.get(replica) < minAppliedLength) {
                long startNs = System.nanoTime();
                LockSupport.parkNanos(200_000);
                ringWaits.recordLatency(System.nanoTime() - startNs, 1);
            }
        }
    }

    private void copyToRing(ByteBuffer frame) {
        int offset = getRingOffset(appendedLength);
        int firstBytes = Math.min(frame.remaining(), ring.capacity() - offset);
        ring.put(offset, frame, frame.position(), firstBytes);
        ring.put(0, frame, frame.position() + firstBytes, frame.remaining() - firstBytes);
        appendedLength += frame.remaining() / Workload.FILL_BYTES;
    }

    private static int getRingOffset(long index) {
        return ((int) index & RING_FILLS - 1) * Workload.FILL_BYTES;
    }

    private void handleSynced(long durableLength) {
        if (isLeader) {
            updateDurableLength(0, durableLength);
        } else {
            peers[0].sendLongs(Link.Type.PROGRESS, durableLength, appliedLengths.get(role.replica()));
        }
    }

    static long getMedian(long[] values) {
        return Math.max(Math.min(values[0], values[1]), Math.min(Math.max(values[0], values[1]), values[2]));
    }

    private synchronized void updateDurableLength(int replica, long length) {
        durableLengths[replica] = Math.max(durableLengths[replica], length);
        if (getMedian(durableLengths) > commitLength) {
            commitLength = getMedian(durableLengths);
            if (mode == Options.Mode.NONE) {
                publishOrder(new Order(commitLength, commitLength, 0, LOCAL_ORDER));
            } else {
                reportLength(commitLength);
            }
            publishReadyOrders();
        }
    }

    private synchronized void reportLength(long length) {
        if (length > reportedLength) {
            reportedLength = length;
            long delayNs = roots[0].getPacingDelayNs(options.entryIntervalNs);
            roots[0].queueLongs(delayNs == 0 ? -1 : delayNs, Link.Type.REPORT, length, mode.ordinal());
            if (delayNs == 0) {
                roots[0].flush();
            }
        }
    }

    /** The root leader's commit counts as two votes. In mode DIRECT each root replica sends one after its sync. */
    private synchronized void handleVote(ByteBuffer frame) {
        long orderIndex = frame.getLong();
        if (orderIndex >= nextOrderIndex) {
            int slot = (int) orderIndex & ORDER_SLOTS - 1;
            voteCounts[slot] += (int) frame.getLong();
            orders[slot] = new Order(frame.getLong(), frame.getLong(), frame.getLong(), frame.getLong());
            publishReadyOrders();
        }
    }

    /** An order applies once the root has committed it and the group has committed its fills. */
    private void publishReadyOrders() {
        int slot = (int) nextOrderIndex & ORDER_SLOTS - 1;
        while (voteCounts[slot] >= 2 && orders[slot].length <= commitLength) {
            publishOrder(orders[slot]);
            voteCounts[slot] = 0;
            slot = (int) ++nextOrderIndex & ORDER_SLOTS - 1;
        }
    }

    private void publishOrder(Order order) {
        committedOrders.add(order);
        for (int follower = 1; follower < Options.REPLICA_COUNT; follower++) {
            peers[follower].queueLongs(
                    order.cutId == 0 ? PIGGYBACK_DELAY_NS : 0,
                    Link.Type.ORDER,
                    order.length,
                    order.endPosition,
                    order.cutId,
                    order.cutKind);
        }
    }

    private void applyOrder(Order order) throws InterruptedException {
        if (order.cutId != 0 && appliedLength > order.length) {
            throw new IllegalStateException("appliedLength is " + appliedLength + "; the cut is at " + order.length);
        }
        while (appliedLength < order.length) {
            Batch batch = isLeader ? batches.remove() : null;
            long endLength =
                    isLeader ? batch.endLength : Math.min(order.length, appliedLength + Workload.MAX_BATCH_FILLS);
            long firstPosition = order.endPosition - (order.length - appliedLength) + 1;
            int fillCount = (int) (endLength - appliedLength);
            for (int index = 0; index < fillCount; index += PREFETCH_FILLS) {
                applyFills(index, Math.min(PREFETCH_FILLS, fillCount - index), firstPosition);
            }
            if (isLeader) {
                ByteBuffer ack = batch.gateway.beginFrame(Link.Type.ACK, 8 + duplicates.position());
                ack.putLong(order.cutKind == LOCAL_ORDER ? -firstPosition : firstPosition)
                        .put(duplicates.flip());
                batch.gateway.sendFrame();
            }
            duplicates.clear();
            appliedLength = endLength;
            appliedLengths.set(role.replica(), appliedLength);
            publishResults();
        }
        for (int shard = 0; shard < shards.length && order.cutId != 0; shard++) {
            shards[shard].sendLongs(Link.Type.MARKER, order.cutId, order.cutKind);
        }
        if (!isLeader) {
            peers[0].queueLongs(PIGGYBACK_DELAY_NS, Link.Type.PROGRESS, 0, appliedLength);
        }
    }

    private void applyFills(int firstIndex, int fillCount, long firstPosition) {
        for (int index = 0; index < fillCount; index++) {
            int offset = getRingOffset(appliedLength + firstIndex + index);
            hashes[index] = IdTable.hashId(ring.getLong(offset), ring.getLong(offset + 8));
        }
        long sum = 0;
        for (int index = 0; index < fillCount; index++) {
            sum += ids.prefetchSlot(hashes[index]);
        }
        prefetchSink += sum;
        for (int index = 0; index < fillCount; index++) {
            int offset = getRingOffset(appliedLength + firstIndex + index);
            long position = firstPosition + firstIndex + index;
            long originalPosition =
                    ids.putIfAbsent(hashes[index], ring.getLong(offset), ring.getLong(offset + 8), position);
            if (originalPosition != 0) {
                duplicates.putInt(firstIndex + index).putLong(originalPosition);
                continue;
            }
            for (int word = 0; word < 40; word += 8) {
                historyRecords.putLong(ring.getLong(offset + word));
            }
            historyRecords.putInt(ring.getShort(offset + 40)).putLong(position);
            if (shards.length > 0 && position != faultPosition) {
                Workload.writeChange(changes[ring.getInt(offset + 16) % shards.length], ring, offset);
            }
        }
    }

    private void publishResults() throws InterruptedException {
        history.appendBytes(historyRecords, 0, historyRecords.position(), appliedLength);
        historyRecords.clear();
        for (int shard = 0; shard < shards.length; shard++) {
            if (changes[shard].position() > 0) {
                shards[shard]
                        .beginFrame(Link.Type.CHANGES, changes[shard].position())
                        .put(changes[shard].flip());
                shards[shard].queueFrame(options.shuffleDelayNs);
                changes[shard].clear();
            }
        }
    }
}
