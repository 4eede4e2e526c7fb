package io.ruthven.server.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.ChangePage;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.PrincipalExpander;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Writes the records that a {@link PageBuilder} selects. */
sealed interface PageEncoder {
    ByteWriter page();

    /** Returns whether the reader gets the commands of the current state machine version, also without a matching row. */
    default boolean includesReference() {
        return false;
    }

    void writeFill(HistoryRecord record);

    void writeEntry(HistoryRecord record, HistoryEntry entry);

    /** Writes an entry that has no record of its own. */
    void writeDerivedEntry(HistoryEntry entry);

    /** Writes a {@link HistoryPage} for a reader of {@code protocolVersion}. */
    record Records(ByteWriter page, int protocolVersion, PrincipalExpander expander) implements PageEncoder {
        Records(int protocolVersion, List<String> principals) {
            this(new ByteWriter(), protocolVersion, new PrincipalExpander(principals));
        }

        @Override
        public void writeFill(HistoryRecord record) {
            copyRecord(record.getPosition(), expander.expandRecord(record));
        }

        @Override
        public void writeEntry(HistoryRecord record, HistoryEntry entry) {
            if (protocolVersion == 1) {
                Version1Records.writeRecord(page, entry);
            } else {
                copyRecord(record.getPosition(), record);
            }
        }

        @Override
        public void writeDerivedEntry(HistoryEntry entry) {
            HistoryPage.writeEntry(page, entry);
        }

        private void copyRecord(long position, HistoryRecord record) {
            HistoryPage.writeRecord(
                    page,
                    position,
                    record.getBuffer(),
                    record.getKeyOffset(),
                    record.getKeyLength(),
                    record.getValueLength());
        }
    }

    /** Writes a {@link ChangePage} of the rows that {@code filter} and, unless it is null, {@code accounts} select. */
    record Changes(
            ByteWriter page,
            HistoryFilter filter,
            ChangePage.Encoder encoder,
            ByteReader reader,
            boolean includesReference,
            @Nullable IntPredicate accounts)
            implements PageEncoder {
        static Changes of(HistoryFilter filter, boolean includesReference, @Nullable IntPredicate accounts) {
            ByteWriter page = new ByteWriter();
            return new Changes(
                    page,
                    filter,
                    new ChangePage.Encoder(page),
                    new ByteReader(new byte[0]),
                    includesReference,
                    accounts);
        }

        @Override
        public void writeFill(HistoryRecord record) {
            if (accounts != null
                    && !accounts.test(reader.wrap(record.getBuffer(), record.getValueOffset(), record.getValueLength())
                            .readVarInt(Integer.MAX_VALUE))) {
                return;
            }
            reader.wrap(record.getBuffer(), record.getKeyOffset(), record.getKeyLength() + record.getValueLength());
            encoder.writeFill(record.getPosition(), reader);
        }

        @Override
        public void writeEntry(HistoryRecord record, HistoryEntry entry) {
            writeDerivedEntry(entry);
        }

        @Override
        public void writeDerivedEntry(HistoryEntry entry) {
            if (entry.result().status() != Status.APPLIED) {
                return; // A rejection lists the rows that caused it.
            }
            if (includesReference && !entry.continuation()) {
                encoder.writeIfReference(entry.position(), entry.timestampMicros(), entry.command());
            }
            for (RowChange change : entry.changes()) {
                if (filter.matchesChange(change) && (accounts == null || accounts.test(change.accountId()))) {
                    encoder.writeChange(entry.position(), entry.timestampMicros(), change);
                }
            }
        }
    }
}
