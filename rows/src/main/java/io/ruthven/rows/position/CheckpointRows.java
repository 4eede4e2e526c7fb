package io.ruthven.rows.position;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.LongBuffer;
import java.util.function.IntUnaryOperator;

/**
 * The rows of a checkpoint: length-prefixed blocks, then a length of zero. A block holds a row count, the first trade
 * dates as (date delta, run length) pairs, and the rows in the encoding of a cut. From state machine version 2 on,
 * the last trade dates follow in the same way. No rule tells closed ones apart, so those are written as one date.
 */
final class CheckpointRows {
    private static final int MAX_BLOCK_BYTES = 1 << 20;

    private CheckpointRows() {}

    static void write(PositionSnapshot snapshot, OutputStream output, int version, int firstOpenEpochDay)
            throws IOException {
        long totalRowCount = snapshot.getRowCount();
        LongBuffer dates = LongBuffer.allocate((int) Math.min(RowCodec.CHUNK_ROW_COUNT, totalRowCount));
        ByteWriter block = new ByteWriter();
        for (long firstRow = 0; firstRow < totalRowCount; firstRow += dates.capacity()) {
            int rowCount = (int) Math.min(dates.capacity(), totalRowCount - firstRow);
            dates.clear();
            snapshot.mergeRows(firstRow, rowCount, (cursor, runLength) -> cursor.copyDates(runLength, dates));
            block.clear();
            block.writeInt(0).writeVarLong(rowCount);
            writeDates(row -> RowDates.getFirst(dates.get(row)), rowCount, block);
            snapshot.encodeRows(firstRow, rowCount, block);
            if (version > 1) {
                writeDates(row -> Math.max(firstOpenEpochDay - 1, RowDates.getLast(dates.get(row))), rowCount, block);
            }
            Bytes.putInt(block.getArray(), 0, block.getLength() - Integer.BYTES);
            output.write(block.getArray(), 0, block.getLength());
        }
        output.write(new byte[Integer.BYTES]);
    }

    static void read(InputStream input, PositionStore store) throws IOException {
        RowBatch rows = new RowBatch();
        ByteWriter block = new ByteWriter();
        for (int length = readLength(input); length != 0; length = readLength(input)) {
            block.reserve(length);
            ByteReader reader = new ByteReader(block.getArray(), 0, input.readNBytes(block.getArray(), 0, length));
            int[] dates = readDates(reader, reader.readVarInt(RowCodec.CHUNK_ROW_COUNT));
            RowCodec.decodeRows(reader, dates.length, rows);
            int[] lastDates = reader.hasRemaining() ? readDates(reader, dates.length) : dates;
            reader.requireEnd();
            for (int row = 0; row < dates.length; row++) {
                store.restoreRow(rows, row, RowDates.pack(dates[row], lastDates[row]));
            }
            store.checkGrowth();
        }
    }

    private static int readLength(InputStream input) throws IOException {
        int length = new ByteReader(input.readNBytes(Integer.BYTES)).readInt();
        if (length < 0 || length > MAX_BLOCK_BYTES) {
            throw new MalformedDataException("row block length " + length + " is outside 0 to " + MAX_BLOCK_BYTES);
        }
        return length;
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
