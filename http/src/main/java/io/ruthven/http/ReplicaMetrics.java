package io.ruthven.http;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.LogEntry;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Status;
import io.ruthven.server.sequencer.context.ReplicaListener;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;
import org.jspecify.annotations.Nullable;

/** Counts a replica's work. The sequencer is the only writer, and never takes a lock or allocates here. */
public final class ReplicaMetrics implements ReplicaListener {
    private static final int MAX_SAMPLE_COUNT = 600;
    private static final long MAX_LATENCY_MICROS = TimeUnit.MINUTES.toMicros(1);
    private static final int SIGNIFICANT_DIGITS = 2;
    private static final long UNKNOWN_POSITION = -1;

    /**
     * About one second of activity. The rate is null while this replica catches up, and latencies are null if it acknowledged
     * nothing. Only a leader counts rejections, which include conflicts.
     */
    record Sample(
            Instant time,
            @Nullable Long commandsPerSecond,
            long rejectionsPerSecond,
            @Nullable Double medianAckMs,
            @Nullable Double p99AckMs) {
        private void encode(ByteWriter writer) {
            writer.writeVarLong(time.toEpochMilli())
                    .writeVarLong(commandsPerSecond == null ? 0 : commandsPerSecond + 1);
            writer.writeVarLong(rejectionsPerSecond)
                    .writeVarLong(encodeLatency(medianAckMs))
                    .writeVarLong(encodeLatency(p99AckMs));
        }

        static Sample decode(ByteReader reader) {
            Instant time = Instant.ofEpochMilli(reader.readVarLong());
            long rate = reader.readVarLong();
            return new Sample(
                    time, rate == 0 ? null : rate - 1, reader.readVarLong(), readLatency(reader), readLatency(reader));
        }

        private static long encodeLatency(@Nullable Double milliseconds) {
            return milliseconds == null ? 0 : Math.round(milliseconds * 1000) + 1;
        }

        private static @Nullable Double readLatency(ByteReader reader) {
            long value = reader.readVarLong();
            return value == 0 ? null : (double) (value - 1) / 1000;
        }
    }

    private final AtomicLongArray resultCounts = new AtomicLongArray(Status.values().length);
    private final AtomicLong commandCount = new AtomicLong();
    private final SingleWriterRecorder latencyMicros = new SingleWriterRecorder(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS);
    private volatile byte[] encodedSamples = {};
    private long lastPosition = UNKNOWN_POSITION;

    // Guarded by this.
    private final Histogram totalLatencyMicros = new Histogram(MAX_LATENCY_MICROS, SIGNIFICANT_DIGITS);
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private boolean wasReady;
    private long sampledCommandCount;
    private long sampledRejectionCount;
    private long sampledNs = System.nanoTime();

    /** A checkpoint moves the position without any command being applied. */
    @Override
    public void onCheckpointLoaded(CheckpointMetadata checkpoint) {
        lastPosition = UNKNOWN_POSITION;
    }

    @Override
    public void onEntryApplied(LogEntry entry, long position) {
        if (lastPosition != UNKNOWN_POSITION) {
            commandCount.setOpaque(commandCount.getPlain() + position - lastPosition);
        }
        lastPosition = position;
    }

    @Override
    public void onResults(Status status, int count) {
        resultCounts.setOpaque(status.getCode(), resultCounts.getPlain(status.getCode()) + count);
    }

    @Override
    public void onSubmissionAnswered(int answeredCount, long latencyNs) {
        latencyMicros.recordValueWithCount(Math.min(Math.max(latencyNs / 1000, 0), MAX_LATENCY_MICROS), answeredCount);
    }

    @Override
    public byte[] getEncodedActivity() {
        return encodedSamples;
    }

    long getResultCount(Status status) {
        return resultCounts.get(status.getCode());
    }

    synchronized Histogram copyLatencyMicros() {
        return totalLatencyMicros.copy();
    }

    synchronized List<Sample> getSamples() {
        return List.copyOf(samples);
    }

    synchronized void recordSample(boolean isReady) {
        Histogram interval = latencyMicros.getIntervalHistogram();
        totalLatencyMicros.add(interval);
        long nowNs = System.nanoTime();
        long count = commandCount.get();
        long rate = Math.round((double) (count - sampledCommandCount) * 1e9 / (double) (nowNs - sampledNs));
        long rejectionCount = getResultCount(Status.REJECTED) + getResultCount(Status.CONFLICT);
        long rejectionRate =
                Math.round((double) (rejectionCount - sampledRejectionCount) * 1e9 / (double) (nowNs - sampledNs));
        sampledRejectionCount = rejectionCount;
        sampledCommandCount = count;
        sampledNs = nowNs;
        if (samples.size() == MAX_SAMPLE_COUNT) {
            samples.remove();
        }
        samples.add(new Sample(
                Instant.now(),
                wasReady && isReady ? rate : null,
                rejectionRate,
                getPercentileMs(interval, 50),
                getPercentileMs(interval, 99)));
        wasReady = isReady;
        encodedSamples = new ByteWriter().writeList(samples, Sample::encode).toByteArray();
    }

    private static @Nullable Double getPercentileMs(Histogram micros, double percentile) {
        return micros.getTotalCount() == 0 ? null : (double) micros.getValueAtPercentile(percentile) / 1000;
    }
}
