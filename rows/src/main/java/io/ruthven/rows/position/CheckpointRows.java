package io.ruthven.rows.position;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.slice.RowDigest;
import io.ruthven.protocol.slice.SliceSummary;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.LongBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.LongToIntFunction;

/**
 * The rows of a checkpoint: length-prefixed blocks, then a length of zero. A block holds a row count, the first trade
 * dates as (date delta, run length) pairs, and the rows in the encoding of a cut. From state machine version 2 on,
 * the last trade dates follow in the same way. No rule tells closed ones apart, so those are written as one date.
 * A slice file keeps all last dates, and adds the scales in the same way.
 */
public final class CheckpointRows {
    /** Receives a decoded row with its packed {@link RowDates}. */
    @FunctionalInterface
    public interface RowSink {
        void restoreRow(RowBatch rows, int row, long dates);
    }

    private static final int MAX_BLOCK_BYTES = 2 << 20;

    private CheckpointRows() {}

    static void write(PositionSnapshot snapshot, OutputStream output, int version, int firstOpenEpochDay)
            throws IOException {
        LongBuffer dates = allocateDates(snapshot);
        ByteWriter block = new ByteWriter();
        List<LongToIntFunction> columns =
                version > 1 ? List.of(word -> Math.max(firstOpenEpochDay - 1, RowDates.getLast(word))) : List.of();
        for (long firstRow = 0; firstRow < snapshot.getRowCount(); firstRow += dates.capacity()) {
            encodeBlock(snapshot, firstRow, columns, dates, block);
            output.write(block.getArray(), 0, block.getLength());
        }
        output.write(new byte[Integer.BYTES]);
    }

    /** Passes each block of a slice file, with its length, in one reused writer. It omits the final zero. */
    public static void encodeScaledBlocks(PositionSnapshot snapshot, Consumer<ByteWriter> consumer) {
        LongBuffer dates = allocateDates(snapshot);
        ByteWriter block = new ByteWriter();
        for (long firstRow = 0; firstRow < snapshot.getRowCount(); firstRow += dates.capacity()) {
            encodeBlock(snapshot, firstRow, List.of(RowDates::getLast, RowDates::getScales), dates, block);
            consumer.accept(block);
        }
    }

    static void readRows(InputStream input, RowSink sink, Runnable afterBlock) throws IOException {
        RowBatch rows = new RowBatch();
        ByteWriter buffer = new ByteWriter();
        for (ByteReader block = readBlock(input, buffer); block.hasRemaining(); block = readBlock(input, buffer)) {
            decodeBlock(block, rows, sink);
            afterBlock.run();
        }
    }

    /** Reads a length and that many bytes into {@code buffer}. The result is empty at the final zero. */
    public static ByteReader readBlock(InputStream input, ByteWriter buffer) throws IOException {
        int length = new ByteReader(input.readNBytes(Integer.BYTES)).readInt();
        if (length < 0 || length > MAX_BLOCK_BYTES) {
            throw new MalformedDataException("row block length " + length + " is outside 0 to " + MAX_BLOCK_BYTES);
        }
        buffer.reserve(length);
        if (input.readNBytes(buffer.getArray(), 0, length) < length) {
            throw new MalformedDataException("the input ends within a row block of " + length + " bytes");
        }
        return new ByteReader(buffer.getArray(), 0, length);
    }

    /** Overwrites {@code rows}. */
    public static void decodeBlock(ByteReader block, RowBatch rows, RowSink sink) {
        int[] dates = readDates(block, block.readVarInt(RowCodec.CHUNK_ROW_COUNT));
        RowCodec.decodeRows(block, dates.length, rows);
        int[] lastDates = block.hasRemaining() ? readDates(block, dates.length) : dates;
        int[] scales = block.hasRemaining() ? readDates(block, dates.length) : null;
        block.requireEnd();
        for (int row = 0; row < dates.length; row++) {
            long packed = RowDates.pack(dates[row], lastDates[row]);
            sink.restoreRow(rows, row, scales == null ? packed : RowDates.withScales(packed, scales[row]));
        }
    }

    /** Returns the summary of the rows in {@code blocks}, which have their lengths, and of accounts with {@code accountDigest}. */
    public static SliceSummary computeSummary(List<byte[]> blocks, long accountDigest) {
        long rowCount = 0;
        long[] digests = {0, accountDigest};
        RowBatch batch = new RowBatch();
        for (byte[] block : blocks) {
            decodeBlock(
                    new ByteReader(block, Integer.BYTES, block.length - Integer.BYTES), batch, (rows, row, dates) -> {
                        long key = rows.getKey(row);
                        digests[0] = RowDigest.addTerms(
                                digests[0],
                                RowDigest.computeRowTerm(
                                        key, rows.getQuantity(row), rows.getCashHigh(row), rows.getCashLow(row)));
                        digests[1] = RowDigest.addTerms(digests[1], RowDigest.computeMembershipTerm(key));
                    });
            rowCount += batch.getRowCount();
        }
        return new SliceSummary(rowCount, digests[0], digests[1]);
    }

    private static LongBuffer allocateDates(PositionSnapshot snapshot) {
        return LongBuffer.allocate((int) Math.min(RowCodec.CHUNK_ROW_COUNT, snapshot.getRowCount()));
    }

    /** Each of {@code columns} selects from a row's {@link RowDates} a value that follows the rows. */
    private static void encodeBlock(
            PositionSnapshot snapshot,
            long firstRow,
            List<LongToIntFunction> columns,
            LongBuffer dates,
            ByteWriter block) {
        int rowCount = (int) Math.min(dates.capacity(), snapshot.getRowCount() - firstRow);
        dates.clear();
        snapshot.mergeRows(firstRow, rowCount, (cursor, runLength) -> cursor.copyDates(runLength, dates));
        long[] words = dates.array();
        block.clear();
        block.writeInt(0).writeVarLong(rowCount);
        writeDates(row -> RowDates.getFirst(words[row]), rowCount, block);
        snapshot.encodeRows(firstRow, rowCount, block);
        for (LongToIntFunction column : columns) {
            writeDates(row -> column.applyAsInt(words[row]), rowCount, block);
        }
        Bytes.putInt(block.getArray(), 0, block.getLength() - Integer.BYTES);
    }

    private static void writeDates(IntUnaryOperator dates, int rowCount, ByteWriter writer) {
        long previousDate = 0;
        for (int start = 0; start < rowCount; ) {
            int date = dates.applyAsInt(start);
            int end = start + 1;
            while (end < rowCount && dates.applyAsInt(end) == date) {
                end++;
            }
            writer.writeSignedVarLong(date - previousDate).writeVarLong(end - start);
            previousDate = date;
            start = end;
        }
    }

    private static int[] readDates(ByteReader reader, int rowCount) {
        int[] dates = new int[rowCount];
        int date = 0;
        for (int row = 0; row < rowCount; ) {
            date += (int) reader.readSignedVarLong();
            for (int runLength = reader.readVarInt(rowCount - row); runLength > 0; runLength--) {
                dates[row++] = date;
            }
        }
        return dates;
    }
}
