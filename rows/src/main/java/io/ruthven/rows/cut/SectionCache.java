package io.ruthven.rows.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.AttributeOwner;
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
    private final CatalogSection<Instrument> instruments = new CatalogSection<>(
            AttributeOwner.INSTRUMENT, new PackedMap<>(Instrument::encode, Instrument::decode), Instrument::id);
    private final CatalogSection<Account> accounts = new CatalogSection<>(
            AttributeOwner.ACCOUNT, new PackedMap<>(Account::encode, Account::decode), Account::id);
    private List<MarksVersion.Chunk> markChunks = List.of();
    private IdSection markSection = IdSection.createEmpty(PieceSection.MARKS);

    public synchronized IdSection encodeInstruments(Collection<Instrument> values, AttributeTables attributes) {
        return instruments.encodeSection(values, attributes);
    }

    public synchronized IdSection encodeAccounts(Collection<Account> values, AttributeTables attributes) {
        return accounts.encodeSection(values, attributes);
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
}
