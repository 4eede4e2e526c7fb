package io.ruthven.loadgen.cluster;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.changes.ChangeBatch;
import io.ruthven.client.changes.ChangeEvent;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.loadgen.measure.Timeline;
import io.ruthven.loadgen.run.Generator;
import io.ruthven.loadgen.run.MainJob;
import io.ruthven.loadgen.verify.FillObserver;
import io.ruthven.loadgen.verify.VerificationException;
import io.ruthven.protocol.history.RowChange;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Follows the change stream, and times every 16th position from its fill's scheduled send to its decoded batch. */
public final class TimedSubscriber implements FillObserver {
    private static final int SAMPLE_INTERVAL = 16;

    private final MainJob job;
    private final ChangeStream stream;

    /** Pairs of a position and its scheduled time. */
    private final LongStream.Builder samples = LongStream.builder();

    private final LongStream.Builder batchPositions = LongStream.builder();
    private final LongStream.Builder batchTimesNs = LongStream.builder();

    // Sums of position times quantity, which a gap, a repeat or a wrong quantity changes.
    private long fillChecksum;
    private long changeChecksum;

    private volatile long lastPosition = Long.MAX_VALUE;
    private final Thread reader;

    /** Subscribes at the end of the log. No gateway may be sending. */
    public TimedSubscriber(MainJob job, RuthvenTarget target) {
        this.job = job;
        Generator generator = job.getGenerator();
        RuthvenClient client = target.openClient(generator.getPlatform(), generator.startEventLoop("subscriber"));
        stream = client.getHistoryClient()
                .openChangeStream(
                        ChangeSubscription.after(client.getSummary().join().position()));
        generator.getVerifier().setFillObserver(this);
        reader = job.getSupervisor().startTask("stream-reader", this::readBatches);
    }

    @Override
    public void onFill(long position, long scheduledNs, long quantity) {
        fillChecksum += position * quantity;
        if (position % SAMPLE_INTERVAL == 0) {
            samples.add(position).add(scheduledNs);
        }
    }

    /** Checks the stream up to {@code position}, which follows the last fill, and returns its latencies. */
    public Timeline finishAt(long position) {
        lastPosition = position;
        job.getSupervisor().joinTask(reader);
        if (changeChecksum != fillChecksum) {
            throw new VerificationException("the change stream differs from the acknowledged fills");
        }
        long[] pairs = samples.build().toArray();
        long[] positions = batchPositions.build().toArray();
        long[] timesNs = batchTimesNs.build().toArray();
        Timeline timeline = new Timeline();
        for (int index = 0; index < pairs.length; index += 2) {
            int batchIndex = Arrays.binarySearch(positions, pairs[index]);
            timeline.recordResponse(pairs[index + 1], timesNs[batchIndex < 0 ? -batchIndex - 1 : batchIndex], 0);
        }
        return timeline;
    }

    private void readBatches() {
        for (long position = stream.getPosition(); position < lastPosition; position = stream.getPosition()) {
            ChangeBatch batch = stream.readBatch().join();
            if (batch.position() > position) {
                batchTimesNs.add(System.nanoTime());
                batchPositions.add(batch.position());
            }
            for (ChangeEvent event : batch.events()) {
                for (RowChange change : event.changes()) {
                    changeChecksum += event.position() * change.quantity().longValue();
                }
            }
        }
    }
}
