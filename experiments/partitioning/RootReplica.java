package partitioning;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** One replica of the root log, whose entries hold the groups' log lengths, a cut command and shard digests. */
final class RootReplica implements Link.Handler {
    /** A digest report holds the cut ID, the shard and four words. */
    private static final int DIGEST_WORDS = 6;

    /** {@code orders} has one element per group, which is null if the entry has neither its fills nor a cut. */
    private record Entry(
            long index, boolean isDirect, long cutId, long position, long[][] orders, List<long[]> digests) {}

    private final Options options;
    private final boolean isLeader;
    private final Link coordinator;
    private final Link[] peers = new Link[Options.REPLICA_COUNT];
    private final Link[] groups;
    private final Link[] consumers;
    private final LogWriter log;
    private final Thread timer;

    // Guarded by this.
    private final ByteBuffer entryBytes = Link.allocateBuffer(16 << 10);
    private final ArrayDeque<Entry> unsyncedEntries = new ArrayDeque<>();
    private final ArrayDeque<Entry> uncommittedEntries = new ArrayDeque<>();
    private final List<long[]> pendingDigests = new ArrayList<>();
    private final Map<Long, List<long[]>> committedDigests = new HashMap<>();
    private final long[] durableIndexes = new long[Options.REPLICA_COUNT];
    private final long[] reportedLengths;
    private final long[] orderedLengths;
    private final long[] orderCounts;
    private long lastIndex, position, pendingCutId, pendingCutKind, lastProposalNs, proposalIntervalNs;
    private boolean isDirect, hasPendingInput;

    RootReplica(RoleProcess process) throws Exception {
        options = process.options;
        coordinator = process.control;
        isLeader = process.role.replica() == 0;
        reportedLengths = new long[options.groupCount];
        orderedLengths = new long[options.groupCount];
        orderCounts = new long[options.groupCount];
        groups = new Link[options.groupCount];
        consumers = new Link[isLeader ? options.shardCount : 0];
        log = new LogWriter(process, "log", 1, this::handleSynced);
        timer = RoleProcess.startThread("proposal-timer", this::runTimer);
        for (int group = 0; group < groups.length; group++) {
            int groupIndex = group;
            groups[group] = process.openLink(Options.Kind.GROUP, group, 0, 0, Link.SMALL_BUFFER_BYTES);
            groups[group].startReader("read-group", (type, frame) -> handleReport(groupIndex, frame));
        }
        for (int shard = 0; shard < consumers.length; shard++) {
            consumers[shard] = process.openLink(Options.Kind.CONSUMER, shard, 0, 0, Link.SMALL_BUFFER_BYTES);
            for (int replica = 0; replica < options.shardReplicaCount; replica++) {
                process.openLink(Options.Kind.SHARD, shard, replica, 0, Link.SMALL_BUFFER_BYTES)
                        .startReader("read-shard", this);
            }
        }
        for (int replica = 1; replica < Options.REPLICA_COUNT && isLeader; replica++) {
            int follower = replica;
            peers[follower] = process.openLink(Options.Kind.ROOT, 0, follower, 0, Link.SMALL_BUFFER_BYTES);
            peers[follower].startReader(
                    "read-follower", (type, frame) -> updateDurableIndex(follower, frame.getLong()));
        }
        if (!isLeader) {
            peers[0] = process.openLink(Options.Kind.ROOT, 0, 0, 0, Link.SMALL_BUFFER_BYTES);
            peers[0].startReader("read-leader", (type, frame) -> appendEntry(frame));
        }
    }

    @Override
    public synchronized void handleFrame(Link.Type type, ByteBuffer frame) throws InterruptedException {
        if (type == Link.Type.SET_INTERVAL) {
            proposalIntervalNs = frame.getLong();
        } else if (type == Link.Type.CREATE_CUT) {
            pendingCutId = frame.getLong();
            pendingCutKind = frame.getLong();
        } else {
            pendingDigests.add(Link.readLongs(frame));
        }
        scheduleProposal();
    }

    private synchronized void handleReport(int group, ByteBuffer frame) throws InterruptedException {
        reportedLengths[group] = frame.getLong();
        isDirect = frame.getLong() == Options.Mode.DIRECT.ordinal();
        scheduleProposal();
    }

    private void scheduleProposal() throws InterruptedException {
        boolean isTimerRunning = hasPendingInput;
        hasPendingInput = true;
        if (proposeIfDue() > 0 && !isTimerRunning) {
            LockSupport.unpark(timer);
        }
    }

    private void runTimer() throws InterruptedException {
        while (true) {
            long remainingNs = proposeIfDue();
            LockSupport.parkNanos(remainingNs > 0 ? remainingNs : 1_000_000_000);
        }
    }

    /** Returns the time until the next proposal, or 0 if no input remains. */
    private synchronized long proposeIfDue() throws InterruptedException {
        long remainingNs = lastProposalNs + proposalIntervalNs - System.nanoTime();
        if (!hasPendingInput || remainingNs > 0) {
            return hasPendingInput ? remainingNs : 0;
        }
        lastProposalNs = System.nanoTime();
        entryBytes.clear().putLong(isDirect ? 1 : 0).putLong(pendingCutId).putLong(pendingCutKind);
        for (long length : reportedLengths) {
            entryBytes.putLong(length);
        }
        for (long[] digest : pendingDigests) {
            for (long word : digest) {
                entryBytes.putLong(word);
            }
        }
        pendingDigests.clear();
        pendingCutId = 0;
        hasPendingInput = false;
        entryBytes.flip();
        for (int follower = 1; follower < Options.REPLICA_COUNT; follower++) {
            peers[follower].beginFrame(Link.Type.APPEND, entryBytes.limit()).put(entryBytes.position(0));
            peers[follower].sendFrame();
        }
        appendEntry(entryBytes.position(0));
        return 0;
    }

    /** The new fills of an entry take consecutive positions, group after group. A cut follows all of them. */
    private synchronized void appendEntry(ByteBuffer bytes) throws InterruptedException {
        log.appendBytes(bytes, bytes.position(), bytes.remaining(), ++lastIndex);
        boolean isDirectEntry = bytes.getLong() == 1;
        long cutId = bytes.getLong();
        long cutKind = bytes.getLong();
        long[][] orders = new long[groups.length][];
        for (int group = 0; group < groups.length; group++) {
            long length = bytes.getLong();
            if (length > orderedLengths[group] || cutId != 0) {
                position += length - orderedLengths[group];
                orderedLengths[group] = length;
                orders[group] =
                        new long[] {orderCounts[group]++, isDirectEntry ? 1 : 2, length, position, cutId, cutKind};
            }
        }
        List<long[]> digests = new ArrayList<>();
        long[] words = Link.readLongs(bytes);
        for (int offset = 0; offset < words.length; offset += DIGEST_WORDS) {
            digests.add(Arrays.copyOfRange(words, offset, offset + DIGEST_WORDS));
        }
        Entry entry = new Entry(lastIndex, isDirectEntry, cutId, position, orders, digests);
        unsyncedEntries.add(entry);
        if (isLeader) {
            uncommittedEntries.add(entry);
        }
    }

    private void handleSynced(long index) {
        synchronized (this) {
            while (!unsyncedEntries.isEmpty() && unsyncedEntries.peek().index <= index) {
                Entry entry = unsyncedEntries.remove();
                if (entry.isDirect) {
                    queueOrders(entry);
                }
            }
        }
        if (isLeader) {
            updateDurableIndex(0, index);
        } else {
            flushLinks(groups);
            peers[0].sendLongs(Link.Type.PROGRESS, index);
        }
    }

    private void updateDurableIndex(int replica, long index) {
        synchronized (this) {
            durableIndexes[replica] = index;
            long commitIndex = GroupReplica.getMedian(durableIndexes);
            while (!uncommittedEntries.isEmpty() && uncommittedEntries.peek().index <= commitIndex) {
                Entry entry = uncommittedEntries.remove();
                if (!entry.isDirect) {
                    queueOrders(entry);
                }
                if (entry.cutId != 0) {
                    coordinator.queueLongs(0, Link.Type.CUT_ORDERED, entry.cutId, entry.position);
                }
                entry.digests.forEach(this::applyDigest);
            }
        }
        flushLinks(groups);
    }

    private void queueOrders(Entry entry) {
        for (int group = 0; group < groups.length; group++) {
            if (entry.orders[group] != null) {
                groups[group].queueLongs(-1, Link.Type.ORDER, entry.orders[group]);
            }
        }
    }

    private static void flushLinks(Link[] links) {
        for (Link link : links) {
            link.flush();
        }
    }

    /** The second equal digest of a shard confirms it. */
    private void applyDigest(long[] digest) {
        List<long[]> digests = committedDigests.computeIfAbsent(digest[0] << 16 | digest[1], key -> new ArrayList<>());
        digests.add(digest);
        if (!Arrays.equals(digests.get(0), digest)) {
            throw new IllegalStateException("the replicas of shard " + digest[1] + " differ at cut " + digest[0]);
        }
        if (digests.size() == 2) {
            consumers[(int) digest[1]].queueLongs(0, Link.Type.CONFIRM, digest);
        }
    }
}
