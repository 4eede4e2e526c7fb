package io.ruthven.benchmarks.aeron;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Takes a cut by copying the table's values while the service thread waits, and sends it in key order, one part per
 * connection. The order is kept from cut to cut, so only new rows are sorted.
 */
final class CutServer {
    static final int BASE_PORT = 9450;
    static final int PART_COUNT = 6;
    static final int ROW_LENGTH = 24;

    /** A request is the cut's number and the part's index; a response starts with the position and the row count. */
    static final int HEADER_LENGTH = 12;

    private static final int ROWS_PER_WRITE = 10_240;

    private record Cut(long number, long position, int rowCount) {}

    private final PositionTable table;
    private final long[] copiedValues = new long[2 * PositionTable.ROW_CAPACITY];
    private final long[] sortedEntries = new long[PositionTable.ROW_CAPACITY];
    private final Executor executor = Executors.newCachedThreadPool();
    private Cut lastCut = new Cut(0, 0, 0);

    CutServer(PositionTable table, InetSocketAddress address) throws IOException {
        this.table = table;
        ServerSocketChannel listener = ServerSocketChannel.open().bind(address);
        executor.execute(() -> serveNextConnection(listener));
    }

    static ByteBuffer encodeRow(ByteBuffer target, long key, long quantity, long cash) {
        return target.putLong(key).putLong(quantity).putLong(cash);
    }

    static int getPartStart(int rowCount, int partIndex) {
        return (int) ((long) rowCount * partIndex / PART_COUNT);
    }

    /** The benchmark requests a cut only after it has received the previous one. */
    synchronized void takeCut(long number, long position) {
        int rowCount = table.rowCount;
        IntStream.rangeClosed(0, PART_COUNT).parallel().forEach(partIndex -> {
            if (partIndex == PART_COUNT) {
                mergeNewRows(lastCut.rowCount, rowCount);
            } else {
                int start = 2 * getPartStart(rowCount, partIndex);
                System.arraycopy(
                        table.values, start, copiedValues, start, 2 * getPartStart(rowCount, partIndex + 1) - start);
            }
        });
        lastCut = new Cut(number, position, rowCount);
        notifyAll();
    }

    private void mergeNewRows(int sortedCount, int rowCount) {
        // Flipping the sign bit turns the signed order of the sort into the unsigned order of the keys.
        long[] added = IntStream.range(sortedCount, rowCount)
                .mapToLong(rowIndex -> PositionTable.packEntry(table.keys[rowIndex], rowIndex) ^ Long.MIN_VALUE)
                .sorted()
                .toArray();
        int end = sortedCount;
        for (int index = added.length - 1; index >= 0; index--) {
            int start = -1 - Arrays.binarySearch(sortedEntries, 0, end, added[index]);
            System.arraycopy(sortedEntries, start, sortedEntries, start + index + 1, end - start);
            sortedEntries[start + index] = added[index];
            end = start;
        }
    }

    private synchronized Cut awaitCut(long number) throws InterruptedException {
        while (lastCut.number < number) {
            wait();
        }
        return lastCut;
    }

    private void serveNextConnection(ServerSocketChannel listener) {
        try (SocketChannel channel = listener.accept().setOption(StandardSocketOptions.TCP_NODELAY, true)) {
            executor.execute(() -> serveNextConnection(listener));
            ByteBuffer buffer = ByteBuffer.allocateDirect(ROW_LENGTH * ROWS_PER_WRITE);
            while (channel.read(buffer.clear()) == HEADER_LENGTH) {
                sendPart(channel, awaitCut(buffer.getLong(0)), buffer.getInt(Long.BYTES), buffer);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void sendPart(SocketChannel channel, Cut cut, int partIndex, ByteBuffer buffer) throws IOException {
        channel.write(buffer.clear().putLong(cut.position).putInt(cut.rowCount).flip());
        buffer.clear();
        CRC32C checksum = new CRC32C();
        int end = getPartStart(cut.rowCount, partIndex + 1);
        for (int index = getPartStart(cut.rowCount, partIndex); index < end; index++) {
            long entry = sortedEntries[index] ^ Long.MIN_VALUE;
            int offset = 2 * PositionTable.getRowIndex(entry);
            encodeRow(buffer, entry >>> PositionTable.ROW_INDEX_BITS, copiedValues[offset], copiedValues[offset + 1]);
            if (!buffer.hasRemaining() || index == end - 1) {
                checksum.update(buffer.flip());
                channel.write(buffer.rewind());
                buffer.clear();
            }
        }
        channel.write(buffer.putLong(checksum.getValue()).flip());
    }
}
