package partitioning;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/** The sources of one group. Latency counts from a fill's scheduled time, so it includes the wait for its batch. */
final class Gateway implements Link.Handler {
    private static final int LATENCY_SAMPLES_PER_BATCH = 8;

    /** A negative {@code fillsPerSecond} selects a closed loop. */
    private record Load(double fillsPerSecond, int mode, long sendIntervalNs) {}

    private record Batch(int fillCount, long retryChecksum, long[] totals, long firstNs, long lastNs) {}

    private record AcknowledgedBatch(long lastPosition, long[] totals) {}

    private final Options options;
    private final Link coordinator;
    private final Workload workload;
    private final Histogram latency = new Histogram();
    private final List<Source> sources = new ArrayList<>();
    private volatile Load load = new Load(0, 0, 10_000_000);
    private long lastSampleNs = System.nanoTime();

    Gateway(RoleProcess process) throws Exception {
        options = process.options;
        coordinator = process.control;
        workload = new Workload(options.rowCount);
        int group = process.role.index();
        for (int connection = 0; connection < options.connectionCount; connection++) {
            Link leader = process.openLink(Options.Kind.GROUP, group, 0, connection, Link.MEDIUM_BUFFER_BYTES);
            Source source = new Source(group * options.connectionCount + connection, leader);
            sources.add(source);
            leader.startReader("read-acks", (type, frame) -> source.handleAck(frame));
            RoleProcess.startThread("generate", source::runGenerator);
        }
    }

    @Override
    public void handleFrame(Link.Type type, ByteBuffer frame) throws InterruptedException {
        switch (type) {
            case SET_LOAD ->
                load = new Load((double) frame.getLong() / sources.size(), (int) frame.getLong(), frame.getLong());
            case GET_LATENCY -> {
                long[] counts = latency.takeCounts();
                long nowNs = System.nanoTime();
                ByteBuffer reply = coordinator
                        .beginFrame(Link.Type.LATENCY, 8 + 8 * counts.length)
                        .putLong(nowNs - lastSampleNs);
                for (long count : counts) {
                    reply.putLong(count);
                }
                coordinator.sendFrame();
                lastSampleNs = nowNs;
            }
            case GET_TOTALS -> coordinator.sendLongs(Link.Type.TOTALS, sumAcknowledged(Link.readLongs(frame)));
            default -> throw new IllegalArgumentException("unexpected frame type " + type);
        }
    }

    /** Returns, for each of the ascending {@code positions}, three totals and the number of fills at or below it. */
    private long[] sumAcknowledged(long[] positions) throws InterruptedException {
        long[] result = new long[4 * positions.length];
        for (Source source : sources) {
            while (source.acknowledgedCount < source.sentCount) {
                Thread.sleep(1);
            }
            long[] totals = new long[4];
            int batchIndex = 0;
            for (int cut = 0; cut < positions.length; cut++) {
                while (batchIndex < source.acknowledged.size()
                        && source.acknowledged.get(batchIndex).lastPosition <= positions[cut]) {
                    totals = RowTable.addVectors(totals, source.acknowledged.get(batchIndex++).totals);
                }
                for (int index = 0; index < 4; index++) {
                    result[4 * cut + index] += totals[index];
                }
            }
        }
        return result;
    }

    private final class Source {
        private final int sourceId;
        private final Link leader;
        private final SplittableRandom random;
        private final Queue<Batch> unacknowledged = new ConcurrentLinkedQueue<>();
        private final List<AcknowledgedBatch> acknowledged = new ArrayList<>();
        private final long[] retryTotals = new long[3];
        private long[] unorderedTotals = new long[4];
        private long nextSequence;
        private long lastPosition;
        private volatile long sentCount;
        private volatile long acknowledgedCount;

        Source(int sourceId, Link leader) {
            this.sourceId = sourceId;
            this.leader = leader;
            random = new SplittableRandom(sourceId);
        }

        void runGenerator() {
            Load current = null;
            double nextFillNs = 0;
            while (true) {
                long nowNs = System.nanoTime();
                if (current != load) {
                    current = load;
                    nextFillNs = nowNs;
                }
                if (current.fillsPerSecond < 0) {
                    if (sentCount - acknowledgedCount < options.windowFillCount / sources.size()) {
                        sendBatch(current.mode, Workload.MAX_BATCH_FILLS, nowNs, nowNs);
                    } else {
                        LockSupport.parkNanos(200_000);
                    }
                    continue;
                }
                double gapNs = 1e9 / current.fillsPerSecond;
                int fillCount = (int) Math.min((nowNs - nextFillNs) / gapNs, Workload.MAX_BATCH_FILLS);
                if (fillCount > 0) {
                    sendBatch(current.mode, fillCount, (long) nextFillNs, (long) (nextFillNs + fillCount * gapNs));
                    nextFillNs += fillCount * gapNs;
                }
                if (fillCount < Workload.MAX_BATCH_FILLS) {
                    // The jitter keeps the sources from synchronizing with the root's interval.
                    LockSupport.parkNanos(
                            nowNs + (long) (current.sendIntervalNs * random.nextDouble(0.8, 1.2)) - System.nanoTime());
                }
            }
        }

        /** One fill in 100 repeats a uniformly chosen earlier fill of this source. */
        private void sendBatch(int mode, int fillCount, long firstNs, long lastNs) {
            ByteBuffer frame = leader.beginFrame(Link.Type.BATCH, 4 + fillCount * Workload.FILL_BYTES)
                    .putInt(mode);
            long[] totals = {0, 0, 0, fillCount};
            long retryChecksum = 0;
            for (int index = 0; index < fillCount; index++) {
                if (random.nextInt(100) == 0 && nextSequence > 0) {
                    workload.writeFill(frame, sourceId, random.nextLong(nextSequence), retryTotals);
                    retryChecksum += Workload.mixBits(index + 1);
                } else {
                    workload.writeFill(frame, sourceId, nextSequence++, totals);
                }
            }
            unacknowledged.add(new Batch(fillCount, retryChecksum, totals, firstNs, lastNs));
            sentCount += fillCount;
            leader.sendFrame();
        }

        /** An acknowledgement holds the batch's first position, then each duplicate's index and original position. */
        void handleAck(ByteBuffer frame) {
            long nowNs = System.nanoTime();
            Batch batch = unacknowledged.remove();
            long firstPosition = frame.getLong();
            long retryChecksum = 0;
            boolean isOrdered = firstPosition > lastPosition;
            while (frame.hasRemaining()) {
                int index = frame.getInt();
                retryChecksum += Workload.mixBits(index + 1);
                isOrdered &= frame.getLong() < firstPosition + index;
            }
            if (retryChecksum != batch.retryChecksum || firstPosition > 0 && !isOrdered) {
                throw new IllegalStateException(
                        "the acknowledgement at " + firstPosition + " has wrong duplicates or positions");
            }
            // A batch of mode NONE counts with the next ordered batch, because no cut is requested between the two.
            unorderedTotals = RowTable.addVectors(unorderedTotals, batch.totals);
            if (firstPosition > 0) {
                lastPosition = firstPosition + batch.fillCount - 1;
                acknowledged.add(new AcknowledgedBatch(lastPosition, unorderedTotals));
                unorderedTotals = new long[4];
            }
            for (int sample = 0; sample < LATENCY_SAMPLES_PER_BATCH; sample++) {
                long scheduledNs = batch.firstNs
                        + (batch.lastNs - batch.firstNs) * (2 * sample + 1) / (2 * LATENCY_SAMPLES_PER_BATCH);
                latency.recordLatency(nowNs - scheduledNs, (batch.fillCount + sample) / LATENCY_SAMPLES_PER_BATCH);
            }
            acknowledgedCount += batch.fillCount;
        }
    }
}
