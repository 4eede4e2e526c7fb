package io.ruthven.benchmarks.aeron;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.zip.CRC32C;

/** Takes a cut by copying the table's values on the service thread; a background thread sorts and writes them. */
final class CutWriter {
    static final int ROW_LENGTH = 24;

    /** One fdatasync per 240 KiB bounds the delay imposed on the log's fdatasync. */
    private static final int ROWS_PER_WRITE = 10_240;

    record CompletedCut(long number, long position, int rowCount, long checksum) {}

    private final PositionTable table;
    private final Path file;
    private final long[] copiedValues = new long[2 * PositionTable.ROW_CAPACITY];
    private final long[] sortEntries = new long[PositionTable.ROW_CAPACITY];
    private final ByteBuffer output = ByteBuffer.allocateDirect(ROW_LENGTH * ROWS_PER_WRITE);
    private final Executor executor = Executors.newSingleThreadExecutor();
    private final Semaphore copyPermit = new Semaphore(1);
    private volatile CompletedCut lastCut = new CompletedCut(0, 0, 0, 0);

    /** Every cut overwrites {@code file}, which avoids the file system journal. */
    CutWriter(PositionTable table, Path file) {
        this.table = table;
        this.file = file;
    }

    static ByteBuffer encodeRow(ByteBuffer target, long key, long quantity, long cash) {
        return target.putLong(key).putLong(quantity).putLong(cash);
    }

    CompletedCut getLastCut() {
        return lastCut;
    }

    void startCut(long number, long position) {
        copyPermit.acquireUninterruptibly();
        int rowCount = table.rowCount;
        System.arraycopy(table.values, 0, copiedValues, 0, 2 * rowCount);
        executor.execute(() -> {
            sortRows(rowCount);
            lastCut = new CompletedCut(number, position, rowCount, writeRows(rowCount));
            copyPermit.release();
        });
    }

    private void sortRows(int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            // Flipping the sign bit turns the signed order of the sort into the unsigned order of the keys.
            sortEntries[rowIndex] = PositionTable.packEntry(table.keys[rowIndex], rowIndex) ^ Long.MIN_VALUE;
        }
        Arrays.sort(sortEntries, 0, rowCount);
    }

    private long writeRows(int rowCount) {
        CRC32C checksum = new CRC32C();
        try (FileChannel channel = FileChannel.open(file, CREATE, WRITE)) {
            for (int index = 0; index < rowCount; index++) {
                int rowIndex = PositionTable.getRowIndex(sortEntries[index]);
                encodeRow(output, table.keys[rowIndex], copiedValues[2 * rowIndex], copiedValues[2 * rowIndex + 1]);
                if (!output.hasRemaining() || index == rowCount - 1) {
                    checksum.update(output.flip());
                    output.rewind();
                    while (output.hasRemaining()) {
                        channel.write(output);
                    }
                    output.clear();
                    channel.force(false);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot write " + file, e);
        }
        return checksum.getValue();
    }
}
