package io.ruthven.benchmarks.aeron;

import static io.ruthven.benchmarks.aeron.Messages.MAX_BATCHES_IN_FLIGHT;
import static io.ruthven.benchmarks.aeron.Messages.MAX_FILLS_PER_BATCH;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import io.ruthven.benchmarks.aeron.Messages.Ack;
import io.ruthven.benchmarks.aeron.Messages.Fill;
import io.ruthven.benchmarks.aeron.Messages.Request;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Applies each source's batches in order and deduplicates with one high-water mark per source. */
final class PositionService implements ClusteredService {
    private static final class Source {
        /** The first position of each recent batch, for a gateway that resends after a failover. */
        final long[] firstPositions = new long[MAX_BATCHES_IN_FLIGHT];

        long nextBatchNumber;
        long highWaterMark = -1;
    }

    private final PositionTable table = new PositionTable();
    private final Int2ObjectHashMap<Source> sources = new Int2ObjectHashMap<>();
    private final UnsafeBuffer response = new UnsafeBuffer(new byte[Ack.LENGTH + MAX_FILLS_PER_BATCH]);
    private final long[] batchKeys = new long[MAX_FILLS_PER_BATCH];
    private final CutServer cutServer;
    private long position;
    private long lastCutNumber;

    PositionService(InetSocketAddress cutAddress) throws IOException {
        cutServer = new CutServer(table, cutAddress);
    }

    @Override
    public void onSessionMessage(
            ClientSession session, long timestamp, DirectBuffer buffer, int offset, int length, Header header) {
        int sourceId = buffer.getInt(offset + Request.SOURCE);
        long number = buffer.getLong(offset + Request.NUMBER);
        if (sourceId == Request.CUT_SOURCE) {
            onCutRequest(session, number);
            return;
        }
        Source source = sources.computeIfAbsent(sourceId, (int id) -> new Source());
        if (number > source.nextBatchNumber) {
            return;
        }
        int fillCount = (length - Request.LENGTH) / Fill.LENGTH;
        int slot = (int) (number % MAX_BATCHES_IN_FLIGHT);
        if (number == source.nextBatchNumber) {
            source.nextBatchNumber++;
            source.firstPositions[slot] = position + 1;
            position += fillCount;
            applyFills(source, buffer, offset + Request.LENGTH, fillCount);
        } else {
            response.setMemory(Ack.LENGTH, fillCount, (byte) 1);
        }
        response.putLong(Ack.BATCH_NUMBER, number);
        response.putLong(Ack.FIRST_POSITION, source.firstPositions[slot]);
        sendResponse(session, Ack.LENGTH + fillCount);
    }

    private void applyFills(Source source, DirectBuffer buffer, int firstOffset, int fillCount) {
        for (int index = 0; index < fillCount; index++) {
            batchKeys[index] = buffer.getLong(firstOffset + index * Fill.LENGTH + Fill.KEY);
        }
        table.prefetchRows(batchKeys, fillCount);
        for (int index = 0; index < fillCount; index++) {
            int offset = firstOffset + index * Fill.LENGTH;
            long sequence = buffer.getLong(offset + Fill.SEQUENCE);
            boolean isDuplicate = sequence <= source.highWaterMark;
            if (!isDuplicate) {
                long quantity = buffer.getLong(offset + Fill.QUANTITY);
                table.applyDelta(
                        batchKeys[index], quantity, Math.multiplyExact(-quantity, buffer.getLong(offset + Fill.PRICE)));
                source.highWaterMark = sequence;
            }
            response.putByte(Ack.LENGTH + index, (byte) (isDuplicate ? 1 : 0));
        }
    }

    private void onCutRequest(ClientSession session, long number) {
        if (number > lastCutNumber) {
            lastCutNumber = number;
            cutServer.takeCut(number, ++position);
        }
        response.putLong(0, lastCutNumber);
        sendResponse(session, Long.BYTES);
    }

    /** Retries after a term rotation only. A gateway resends the batch of a response that back-pressure dropped. */
    private void sendResponse(ClientSession session, int length) {
        while (session.offer(response, 0, length) == Publication.ADMIN_ACTION) {
            Thread.onSpinWait();
        }
    }

    @Override
    public void onTakeSnapshot(ExclusivePublication publication) {
        publishWords(publication, table.keys, table.rowCount);
        publishWords(publication, table.values, 2 * table.rowCount);
    }

    private static void publishWords(ExclusivePublication publication, long[] words, int wordCount) {
        ByteBuffer bytes = ByteBuffer.allocate(publication.maxPayloadLength()).order(ByteOrder.nativeOrder());
        UnsafeBuffer message = new UnsafeBuffer(bytes);
        int wordsPerMessage = bytes.capacity() / Long.BYTES;
        for (int start = 0; start < wordCount; start += wordsPerMessage) {
            int count = Math.min(wordsPerMessage, wordCount - start);
            bytes.asLongBuffer().put(words, start, count);
            while (publication.offer(message, 0, count * Long.BYTES) < 0) {
                Thread.onSpinWait();
            }
        }
    }

    @Override
    public void onStart(Cluster cluster, Image snapshot) {}

    @Override
    public void onRoleChange(Cluster.Role role) {
        System.err.println("  process " + ProcessHandle.current().pid() + " is " + role);
    }

    @Override
    public void onSessionOpen(ClientSession session, long timestamp) {}

    @Override
    public void onSessionClose(ClientSession session, long timestamp, CloseReason reason) {}

    @Override
    public void onTimerEvent(long correlationId, long timestamp) {}

    @Override
    public void onTerminate(Cluster cluster) {}
}
