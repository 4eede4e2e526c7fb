package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.Bytes;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.slice.Slices;
import java.util.List;

/** Decodes the rows of one slice account by account, from a state that can be saved and restored. */
final class SliceReader {
    /** The number of {@code long} values in a saved state. */
    static final int STATE_LENGTH = 2;

    /** The next account after the last row; above every ID. */
    static final long END_ACCOUNT = 1L << Integer.SIZE;

    private final List<CutPart> chunks;
    private final int slice;
    private final int sliceCount;
    private final ByteReader fields = new ByteReader(new byte[0]);
    private int rowIndex;
    private int chunkEndRowIndex;
    private int descriptorOffset;
    private long previousKey;
    private long nextAccount;

    /** All {@code chunks} but the last are full. */
    SliceReader(List<CutPart> chunks, int slice, int sliceCount) {
        this.chunks = chunks;
        this.slice = slice;
        this.sliceCount = sliceCount;
    }

    static long readFirstAccount(CutPart chunk) {
        ByteReader reader = chunk.openEntries();
        reader.skip(chunk.getEntryCount() * RowFormat.DESCRIPTOR_BYTES);
        return Integer.toUnsignedLong(reader.readInt());
    }

    static void checkSlice(int accountId, int slice, int sliceCount) {
        if (Slices.getSlice(accountId, sliceCount) != slice) {
            throw new MalformedDataException("slice " + slice + " has account " + accountId + " of another slice");
        }
    }

    long getNextAccount() {
        return nextAccount;
    }

    int getRowIndex() {
        return rowIndex;
    }

    /** Moves before the first row whose account is {@code accountId} or higher. Overwrites {@code scratchRows}. */
    void seekAccount(long accountId, RowBatch scratchRows) {
        int chunkIndex = 0;
        while (chunkIndex + 1 < chunks.size() && readFirstAccount(chunks.get(chunkIndex + 1)) < accountId) {
            chunkIndex++;
        }
        previousKey = 0;
        seekRow(chunkIndex * RowCodec.CHUNK_ROW_COUNT, 0);
        while (nextAccount < accountId) {
            scratchRows.clear();
            readAccount(scratchRows, RowCodec.CHUNK_ROW_COUNT);
        }
    }

    /** Appends the rows of the next account, until {@code rows} has {@code maxRowCount}. */
    void readAccount(RowBatch rows, int maxRowCount) {
        long account = nextAccount;
        checkSlice((int) account, slice, sliceCount);
        do {
            boolean startsChunk = rowIndex % RowCodec.CHUNK_ROW_COUNT == 0;
            long key = RowCodec.decodeRow(fields, getDescriptor(), startsChunk ? 0 : previousKey, rows);
            if (key <= previousKey) {
                throw new MalformedDataException("the chunks of slice " + slice + " are not in ascending key order");
            }
            previousKey = key;
            descriptorOffset += RowFormat.DESCRIPTOR_BYTES;
            if (++rowIndex == chunkEndRowIndex) {
                fields.requireEnd();
                seekRow(rowIndex, 0);
            } else if (RowFormat.startsAccount(getDescriptor())) {
                nextAccount = peekAccount();
            }
        } while (nextAccount == account && rows.getRowCount() < maxRowCount);
    }

    void saveState(long[] state, int offset) {
        int chunkIndex = rowIndex / RowCodec.CHUNK_ROW_COUNT;
        int fieldOffset = nextAccount == END_ACCOUNT ? 0 : fields.getOffset() - getFieldsOffset(chunks.get(chunkIndex));
        state[offset] = (long) rowIndex << Integer.SIZE | fieldOffset;
        state[offset + 1] = previousKey;
    }

    void restoreState(long[] state, int offset) {
        previousKey = state[offset + 1];
        seekRow((int) (state[offset] >>> Integer.SIZE), (int) state[offset]);
    }

    /** {@code fieldOffset} is the length of the fields of the chunk's earlier rows. */
    private void seekRow(int index, int fieldOffset) {
        rowIndex = index;
        int chunkIndex = index / RowCodec.CHUNK_ROW_COUNT;
        int row = index % RowCodec.CHUNK_ROW_COUNT;
        if (chunkIndex == chunks.size() || row == chunks.get(chunkIndex).getEntryCount()) {
            nextAccount = END_ACCOUNT;
            return;
        }
        CutPart chunk = chunks.get(chunkIndex);
        chunkEndRowIndex = index - row + chunk.getEntryCount();
        descriptorOffset = chunk.offset() + PieceSection.PREFIX_BYTES + row * RowFormat.DESCRIPTOR_BYTES;
        fields.wrap(chunk.bytes(), chunk.offset(), chunk.length());
        fields.skip(getFieldsOffset(chunk) - chunk.offset() + fieldOffset);
        nextAccount = RowFormat.startsAccount(getDescriptor()) ? peekAccount() : RowKey.getAccountId(previousKey);
    }

    private static int getFieldsOffset(CutPart chunk) {
        return chunk.offset() + PieceSection.PREFIX_BYTES + chunk.getEntryCount() * RowFormat.DESCRIPTOR_BYTES;
    }

    private int getDescriptor() {
        return Bytes.getUnsignedShort(fields.getArray(), descriptorOffset);
    }

    private long peekAccount() {
        if (fields.getRemaining() < Integer.BYTES) {
            throw new MalformedDataException("a chunk of slice " + slice + " ends within row " + rowIndex);
        }
        return Integer.toUnsignedLong(Bytes.getInt(fields.getArray(), fields.getOffset()));
    }
}
