package io.ruthven.server.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.state.booking.HistoryRecorder;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.PrincipalExpander;
import java.util.List;

/** Filters records into one page of bounded size and scan time. It allocates nothing for a fill. */
final class PageBuilder {
    private static final int TARGET_PAGE_BYTES = 960 << 10;
    private static final int MAX_SCANNED_RECORDS = 1 << 17;

    private final HistoryFilter filter;
    private final PrincipalExpander expander;
    private final ByteWriter page = new ByteWriter();
    private final ByteReader value = new ByteReader(new byte[0]);
    private int scannedCount;
    private long lastPosition;

    PageBuilder(HistoryFilter filter, List<String> principals) {
        this.expander = new PrincipalExpander(principals);
        this.filter = filter;
    }

    /** Returns whether the page is full. It never splits the records of one position. */
    boolean endsBefore(long position) {
        return position != lastPosition
                && (page.getLength() >= TARGET_PAGE_BYTES || scannedCount >= MAX_SCANNED_RECORDS);
    }

    void offerRecord(HistoryRecord record) {
        scannedCount++;
        lastPosition = record.getPosition();
        if (filter.matchesDate(record.getTradeDate()) && matchesContents(record)) {
            HistoryRecord expanded = expander.expandRecord(record);
            HistoryPage.writeRecord(
                    page,
                    lastPosition,
                    expanded.getBuffer(),
                    expanded.getKeyOffset(),
                    expanded.getKeyLength(),
                    expanded.getValueLength());
        }
    }

    byte[] finishPage(long nextPosition) {
        HistoryPage.writeEnd(page, nextPosition);
        return page.toByteArray();
    }

    private boolean matchesContents(HistoryRecord record) {
        value.wrap(record.getBuffer(), record.getValueOffset(), record.getValueLength());
        if (RecordKind.readTag(value) == RecordKind.FILL) {
            return filter.matchesRow(value.readVarInt(Integer.MAX_VALUE), value.readVarInt(Integer.MAX_VALUE));
        }
        HistoryEntry entry = HistoryRecorder.decodeEntry(record);
        // Genesis holds the secret hash seed.
        return entry != null && !(entry.command() instanceof Genesis) && filter.matchesEntry(entry);
    }
}
