package io.ruthven.rows.slice;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.feed.ChangeDigests;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.rows.position.CheckpointRows;
import io.ruthven.rows.section.IdSection;
import io.ruthven.rows.section.SectionEditor;
import java.io.IOException;
import java.io.InputStream;

/** Loads what {@link SliceImage#writeTo} wrote into an empty slice, in steps of about a millisecond. */
public final class SliceLoader {
    private final InputStream input;
    private final Slice slice;
    private final SliceSummary expected;
    private final ByteWriter buffer = new ByteWriter();
    private final RowBatch rows = new RowBatch();
    private final SectionEditor accounts = new SectionEditor(IdSection.createEmpty(PieceSection.ACCOUNTS));
    private boolean hasAllRows;

    /** Reads the header. */
    public SliceLoader(InputStream input, Slice slice, SliceSummary expected) throws IOException {
        this.input = input;
        this.slice = slice;
        this.expected = expected;
        ByteReader header = CheckpointRows.readBlock(input, buffer);
        long version = header.readVarLong();
        if (version != SliceImage.FORMAT_VERSION) {
            throw new MalformedDataException(
                    "slice file version " + version + " is not supported; expected " + SliceImage.FORMAT_VERSION);
        }
        slice.restoreChangeDigests(ChangeDigests.decode(header));
        header.requireEnd();
    }

    /**
     * Returns false at the end of the input.
     *
     * @throws MalformedDataException also if the summary of the loaded rows and accounts is not the expected one
     */
    public boolean loadBlock() throws IOException {
        ByteReader block = CheckpointRows.readBlock(input, buffer);
        if (!hasAllRows) {
            hasAllRows = !block.hasRemaining();
            if (!hasAllRows) {
                CheckpointRows.decodeBlock(block, rows, slice.getRowTable()::restoreRow);
            }
            return true;
        }
        if (block.hasRemaining()) {
            loadAccounts(block);
            return true;
        }
        slice.restoreAccounts(accounts.finishSection());
        if (input.read() >= 0 || !slice.getSummary().equals(expected)) {
            throw new MalformedDataException(
                    "the slice file has " + slice.getSummary() + " or trailing bytes; expected " + expected);
        }
        return false;
    }

    private void loadAccounts(ByteReader block) {
        ByteReader entry = new ByteReader(block.getArray());
        while (block.hasRemaining()) {
            int length = block.readVarInt(block.getRemaining());
            int offset = block.skip(length);
            accounts.putEntry(
                    entry.wrap(block.getArray(), offset, length).readVarInt(Integer.MAX_VALUE),
                    block.getArray(),
                    offset,
                    length);
        }
    }
}
