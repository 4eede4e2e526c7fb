package io.ruthven.server.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.OpeningBatch;
import io.ruthven.protocol.command.OpeningRows;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutAccounts;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.history.HistoryRecord;
import java.util.List;

/** Filters records into one page of bounded size and scan time. It allocates nothing for a fill. */
final class PageBuilder {
    private static final int TARGET_PAGE_BYTES = 960 << 10;
    static final int MAX_SCANNED_RECORDS = 1 << 17;

    /** This many rows of a batch take about the time of a record. */
    private static final int BATCHED_ROWS_PER_RECORD = 4;

    /** A change takes a few bytes here, but a whole line of an export. */
    private static final int MAX_CHANGE_COUNT = 1 << 15;

    /** The state machine version of the previous release, whose clients share this release's protocol version. */
    private static final int OLDEST_CLIENT_VERSION = 3;

    private final HistoryFilter filter;
    private final PageEncoder encoder;
    private final int skippedRecordCount;
    private final boolean splitsPositions;
    private final ByteWriter page;
    private final ByteReader value = new ByteReader(new byte[0]);
    private int offeredCount;
    private int changeCount;

    /** The rows and accounts of the offered batches. */
    private int batchedCount;

    private long lastPosition;
    private int recordCountAtLastPosition;
    private boolean areDatesClosed;

    /** Ignores the first {@code skippedRecordCount} records, which earlier pages have covered. */
    PageBuilder(HistoryFilter filter, PageEncoder encoder, int skippedRecordCount, boolean splitsPositions) {
        this.filter = filter;
        this.encoder = encoder;
        this.page = encoder.page();
        this.skippedRecordCount = skippedRecordCount;
        this.splitsPositions = splitsPositions;
    }

    /** Returns whether the page is full before the next record, which is at {@code position}. */
    boolean endsBefore(long position) {
        return (splitsPositions || position != lastPosition)
                && (page.getLength() >= TARGET_PAGE_BYTES
                        || changeCount >= MAX_CHANGE_COUNT
                        || offeredCount - skippedRecordCount + batchedCount / BATCHED_ROWS_PER_RECORD
                                >= MAX_SCANNED_RECORDS);
    }

    /** Returns whether an offered record closed every selected date, so that no later record is selected. */
    boolean areDatesClosed() {
        return areDatesClosed;
    }

    void offerRecord(HistoryRecord record) {
        recordCountAtLastPosition = record.getPosition() == lastPosition ? recordCountAtLastPosition + 1 : 1;
        lastPosition = record.getPosition();
        boolean matchesDate = filter.matchesDate(record.getTradeDate());
        if (++offeredCount <= skippedRecordCount || (!matchesDate && record.getTradeDate() != 0)) {
            return;
        }
        value.wrap(record.getBuffer(), record.getValueOffset(), record.getValueLength());
        if (RecordKind.readTag(value) != RecordKind.FILL) {
            offerEntry(record, matchesDate);
        } else if (matchesDate
                && filter.matchesRow(value.readVarInt(Integer.MAX_VALUE), value.readVarInt(Integer.MAX_VALUE))) {
            encoder.writeFill(record);
        }
    }

    byte[] finishPage(long nextPosition) {
        HistoryPage.writeEnd(page, nextPosition, nextPosition == lastPosition ? recordCountAtLastPosition : 0);
        return page.toByteArray();
    }

    /** A genesis holds the secret hash seed. Clients of version 3 cannot decode a newer type, and only a booking has changes. */
    private static boolean isVisibleToClients(Command command) {
        return command instanceof Booking
                || !(command instanceof Genesis || command.getType().getMinVersion() > OLDEST_CLIENT_VERSION);
    }

    private void offerEntry(HistoryRecord record, boolean matchesDate) {
        HistoryEntry entry = RecordDecoder.decodeEntry(record);
        if (entry != null && entry.command() instanceof OpeningBatch batch) {
            offerOpenings(entry, batch, matchesDate);
            return;
        }
        if (entry != null && entry.command() instanceof PutAccounts put) {
            offerAccounts(entry, put, matchesDate);
            return;
        }
        if (entry == null || !(encoder.includesReference() || isVisibleToClients(entry.command()))) {
            return;
        }
        areDatesClosed |= !filter.allCommands()
                && entry.result().status() == Status.APPLIED
                && entry.command() instanceof CloseDates close
                && close.tradeDate().toEpochDay() > filter.lastEpochDay();
        if (matchesDate && selectsEntry(entry)) {
            changeCount += entry.changes().size();
            encoder.writeEntry(record, entry);
        }
    }

    private boolean selectsEntry(HistoryEntry entry) {
        return encoder.includesReference() || filter.matchesEntry(entry);
    }

    /** Presents each row as an opening position, like the members of a group. */
    private void offerOpenings(HistoryEntry entry, OpeningBatch batch, boolean matchesDate) {
        batchedCount += batch.rows().getRowCount();
        for (OpeningRows.Cursor row = batch.rows().openCursor(); matchesDate && row.advance(); ) {
            if (filter.matchesRow(row.getAccountId(), row.getInstrumentId())) {
                writeMember(entry, batch.toOpening(row), List.of(RowChange.ofOpeningRow(row)));
            }
        }
    }

    private void offerAccounts(HistoryEntry entry, PutAccounts put, boolean matchesDate) {
        batchedCount += put.getAccountCount();
        if (matchesDate && selectsEntry(entry)) {
            put.listAccounts().forEach(account -> writeMember(entry, new PutAccount(account), List.of()));
        }
    }

    private void writeMember(HistoryEntry batch, Command member, List<RowChange> changes) {
        changeCount += changes.size();
        encoder.writeDerivedEntry(new HistoryEntry(
                batch.position(), batch.timestampMicros(), batch.principal(), member, batch.result(), changes, false));
    }
}
