package io.ruthven.state.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.state.history.StagedRuns.Boundary;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Presents a staged plan as it was logged: one record for each whole part, and only the {@link Boundary#COMMIT} at the position
 * of its booking, whose other records repeat changes of the parts.
 */
public final class PartCursor implements HistoryCursor {
    /** The tag and the boundary. */
    private static final int HEADER_BYTES = 3;

    private final Iterator<HistoryCursor> cursors;
    private final ByteWriter part = new ByteWriter();
    private final HistoryRecord partRecord = new HistoryRecord();
    private HistoryCursor stored = () -> null;
    private long commitPosition;

    /** Reads an inclusive range of positions. */
    public PartCursor(FillHistory history, long firstPosition, long lastPosition) {
        cursors = history.openStoredCursors(firstPosition, lastPosition).iterator();
    }

    @Override
    public @Nullable HistoryRecord readNext() {
        part.clear();
        for (HistoryRecord record = readStored(); record != null; record = readStored()) {
            if (record.getPosition() != commitPosition) {
                if (!ExpandingCursor.isStaged(record)) {
                    return record;
                }
                if (addPiece(record)) {
                    return partRecord.wrap(record.getPosition(), 0, part.getArray(), 0, 0, part.getLength());
                }
            }
        }
        return null;
    }

    /** Returns whether {@code piece} completes {@link #part}, which takes its boundary. */
    private boolean addPiece(HistoryRecord piece) {
        int skippedBytes = part.getLength() == 0 ? 0 : HEADER_BYTES;
        part.writeRaw(piece.getBuffer(), piece.getValueOffset() + skippedBytes, piece.getValueLength() - skippedBytes);
        part.getArray()[HEADER_BYTES - 1] = piece.getBuffer()[piece.getValueOffset() + HEADER_BYTES - 1];
        Boundary boundary = new ByteReader(part.getArray(), HEADER_BYTES - 1, 1).readEnum(Boundary.values());
        if (boundary == Boundary.COMMIT) {
            commitPosition = piece.getPosition();
        }
        return boundary != Boundary.NONE;
    }

    private @Nullable HistoryRecord readStored() {
        HistoryRecord record = stored.readNext();
        while (record == null && cursors.hasNext()) {
            stored = cursors.next();
            record = stored.readNext();
        }
        return record;
    }
}
