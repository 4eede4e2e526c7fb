package io.ruthven.rows.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.rows.collection.PackedMap;
import io.ruthven.rows.section.IdSection;
import io.ruthven.rows.section.SectionEditor;
import java.util.Collection;
import java.util.List;

/** A voter's catalogs as sections of format 2. Each is derived from that of the previous cut or read. Thread-safe. */
public final class SectionCache {
    private static final byte[] NO_ATTRIBUTES = encodeNoAttributes();

    private PackedMap<Instrument> instruments = new PackedMap<>(Instrument::encode, Instrument::decode);
    private IdSection instrumentSection = IdSection.createEmpty(PieceSection.INSTRUMENTS);
    private PackedMap<Account> accounts = new PackedMap<>(Account::encode, Account::decode);
    private IdSection accountSection = IdSection.createEmpty(PieceSection.ACCOUNTS);
    private List<MarksVersion.Chunk> markChunks = List.of();
    private IdSection markSection = IdSection.createEmpty(PieceSection.MARKS);

    public synchronized IdSection encodeInstruments(Collection<Instrument> values) {
        PackedMap<Instrument> current = instruments.withOnlyValues(values, Instrument::id);
        instrumentSection = applyChanges(instrumentSection, instruments, current);
        instruments = current;
        return instrumentSection;
    }

    public synchronized IdSection encodeAccounts(Collection<Account> values) {
        PackedMap<Account> current = accounts.withOnlyValues(values, Account::id);
        accountSection = applyChanges(accountSection, accounts, current);
        accounts = current;
        return accountSection;
    }

    /** A new version usually changes most marks, so all are copied from their chunks, without being decoded. */
    synchronized IdSection encodeMarks(MarksVersion version) {
        if (!version.chunks().equals(markChunks)) {
            SectionEditor editor = SectionEditor.createReplacing(markSection);
            version.chunks().forEach(chunk -> copyMarks(chunk, editor));
            markSection = editor.finishSection();
            markChunks = version.chunks();
        }
        return markSection;
    }

    private static <V> IdSection applyChanges(IdSection section, PackedMap<V> previous, PackedMap<V> current) {
        if (current == previous) {
            return section;
        }
        SectionEditor editor = new SectionEditor(section);
        ByteWriter entry = new ByteWriter();
        current.visitChanges(previous, (id, value) -> {
            if (value == null) {
                editor.removeEntry(id);
                return;
            }
            entry.clear();
            entry.writeRaw(value.getArray(), value.getOffset(), value.getRemaining())
                    .writeImmutable(NO_ATTRIBUTES);
            editor.putEntry(id, entry.getArray(), 0, entry.getLength());
        });
        return editor.finishSection();
    }

    private static void copyMarks(MarksVersion.Chunk chunk, SectionEditor editor) {
        ByteReader reader = new ByteReader(chunk.bytes());
        for (long remaining = reader.readVarLong(); remaining > 0; remaining--) {
            int start = reader.getOffset();
            int instrumentId = reader.readVarInt(Integer.MAX_VALUE);
            reader.skip(1); // The price's scale precedes its unscaled value.
            reader.readVarLong();
            editor.putEntry(instrumentId, chunk.bytes(), start, reader.getOffset() - start);
        }
    }

    private static byte[] encodeNoAttributes() {
        ByteWriter writer = new ByteWriter();
        Attributes.NONE.encode(writer);
        return writer.toByteArray();
    }
}
