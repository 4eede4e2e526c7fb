package io.ruthven.benchmarks.aeron;

import static io.ruthven.benchmarks.aeron.Messages.MAX_BATCHES_IN_FLIGHT;
import static io.ruthven.benchmarks.aeron.Messages.MAX_FILLS_PER_BATCH;

import io.aeron.cluster.client.AeronCluster;
import io.aeron.cluster.client.EgressListener;
import io.aeron.logbuffer.Header;
import io.ruthven.benchmarks.aeron.Messages.Ack;
import io.ruthven.benchmarks.aeron.Messages.Fill;
import io.ruthven.benchmarks.aeron.Messages.Request;
import io.ruthven.loadgen.traffic.FillSession;
import io.ruthven.loadgen.workload.FillCursor;
import io.ruthven.runtime.Agent;
import java.util.Arrays;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Sends the fills of one loop iteration as a numbered batch, and resends unacknowledged batches to a new leader. */
final class AeronSession implements FillSession, Agent, EgressListener {
    private static final class Batch {
        final UnsafeBuffer buffer = new UnsafeBuffer(new byte[getFillOffset(MAX_FILLS_PER_BATCH)]);
        final boolean[] isRepeat = new boolean[MAX_FILLS_PER_BATCH];
        long firstSequence;
        int fillCount;
    }

    private final Batch[] batches = new Batch[MAX_BATCHES_IN_FLIGHT];
    private final FillSession.Listener listener;
    private final AeronCluster client;
    private int sourceId;
    private long acknowledgedCount;
    private long sentCount;
    private long sealedCount;
    private long lastResentNumber = -1;

    AeronSession(FillSession.Listener listener, Function<EgressListener, AeronCluster> connector) {
        this.listener = listener;
        Arrays.setAll(batches, index -> new Batch());
        client = connector.apply(this);
    }

    private static int getFillOffset(int fillIndex) {
        return Request.LENGTH + fillIndex * Fill.LENGTH;
    }

    private Batch getBatch(long number) {
        return batches[(int) (number % MAX_BATCHES_IN_FLIGHT)];
    }

    @Override
    public boolean offerFill(long sequence, FillCursor fill) {
        // One slot stays free, so that the open batch is never also the oldest unacknowledged one.
        if (sealedCount - acknowledgedCount == MAX_BATCHES_IN_FLIGHT - 1) {
            return false;
        }
        if (!fill.isCopy()) {
            sourceId = fill.getSource().id();
        }
        Batch batch = getBatch(sealedCount);
        if (batch.fillCount == 0) {
            batch.firstSequence = sequence;
            batch.buffer.putInt(Request.SOURCE, sourceId);
            batch.buffer.putLong(Request.NUMBER, sealedCount);
        }
        batch.isRepeat[batch.fillCount] = fill.isRepeat();
        int offset = getFillOffset(batch.fillCount++);
        // The service keeps no IDs and could not recognize a copy, so it is told, at no cost.
        batch.buffer.putLong(offset + Fill.SEQUENCE, fill.isCopy() ? -1 : fill.getOriginalSequence());
        batch.buffer.putLong(offset + Fill.KEY, PositionTable.packKey(fill.getAccountId(), fill.getInstrumentId()));
        batch.buffer.putLong(offset + Fill.QUANTITY, fill.getQuantity());
        batch.buffer.putLong(offset + Fill.PRICE, fill.getPrice());
        if (batch.fillCount == MAX_FILLS_PER_BATCH) {
            sealedCount++;
        }
        return true;
    }

    @Override
    public boolean poll() {
        if (getBatch(sealedCount).fillCount > 0) {
            sealedCount++;
        }
        for (; sentCount < sealedCount; sentCount++) {
            Batch batch = getBatch(sentCount);
            if (client.offer(batch.buffer, 0, getFillOffset(batch.fillCount)) < 0) {
                break;
            }
        }
        return client.pollEgress() > 0;
    }

    @Override
    public void onMessage(long sessionId, long timestamp, DirectBuffer ack, int offset, int length, Header header) {
        long number = ack.getLong(offset + Ack.BATCH_NUMBER);
        if (number == acknowledgedCount) {
            deliverResults(getBatch(acknowledgedCount++), ack, offset);
            sentCount = Math.max(sentCount, acknowledgedCount);
        } else if (number > acknowledgedCount && lastResentNumber != acknowledgedCount) {
            resendBatches();
        }
    }

    private void deliverResults(Batch batch, DirectBuffer ack, int offset) {
        long firstPosition = ack.getLong(offset + Ack.FIRST_POSITION);
        for (int index = 0; index < batch.fillCount; index++) {
            long sequence = batch.firstSequence + index;
            boolean isRetry = batch.isRepeat[index];
            boolean isDuplicate = ack.getByte(offset + Ack.LENGTH + index) == 1;
            listener.onAcknowledged(sequence, isDuplicate, isRetry ? Listener.UNKNOWN_POSITION : firstPosition + index);
        }
        batch.fillCount = 0;
    }

    @Override
    public void onNewLeader(long sessionId, long leadershipTermId, int leaderMemberId, String ingressEndpoints) {
        resendBatches();
    }

    private void resendBatches() {
        sentCount = acknowledgedCount;
        lastResentNumber = acknowledgedCount;
    }
}
