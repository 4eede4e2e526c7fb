package io.ruthven.rows.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.cut.PieceSection;
import io.ruthven.rows.collection.PackedMap;
import io.ruthven.rows.section.IdSection;
import io.ruthven.rows.section.SectionEditor;
import java.util.Collection;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The accounts or the instruments with their attributes, as a section that follows a catalog's changes. Not thread-safe. */
final class CatalogSection<V> {
    private final AttributeOwner owner;
    private final ToIntFunction<V> idGetter;
    private PackedMap<V> definitions;
    private PackedMap<AttributeTables.Entry> attributes;
    private IdSection section;

    CatalogSection(AttributeOwner owner, PackedMap<V> emptyDefinitions, ToIntFunction<V> idGetter) {
        this.owner = owner;
        this.idGetter = idGetter;
        definitions = emptyDefinitions;
        attributes = AttributeTables.EMPTY.getEntries(owner);
        section = IdSection.createEmpty(
                owner == AttributeOwner.ACCOUNT ? PieceSection.ACCOUNTS : PieceSection.INSTRUMENTS);
    }

    IdSection encodeSection(Collection<V> values, AttributeTables tables) {
        PackedMap<V> previousDefinitions = definitions;
        PackedMap<AttributeTables.Entry> previousAttributes = attributes;
        definitions = definitions.withOnlyValues(values, idGetter);
        attributes = tables.getEntries(owner);
        if (definitions != previousDefinitions || attributes != previousAttributes) {
            IntStream.Builder changedIds = IntStream.builder();
            attributes.visitChanges(previousAttributes, (id, value) -> changedIds.add(id));
            Merge merge = new Merge(changedIds.build().toArray());
            definitions.visitChanges(previousDefinitions, merge);
            section = merge.finishSection();
        }
        return section;
    }

    /** Rewrites, in order of ID, the entries whose definitions it visits and those whose attributes have changed. */
    private final class Merge implements PackedMap.ChangeVisitor {
        private final SectionEditor editor = new SectionEditor(section);
        private final ByteWriter entry = new ByteWriter();
        private final int[] attributeChangeIds;
        private int nextIndex;

        Merge(int[] attributeChangeIds) {
            this.attributeChangeIds = attributeChangeIds;
        }

        @Override
        public void visitChange(int id, @Nullable ByteReader definition) {
            writeAttributeChangesBelow(id);
            if (nextIndex < attributeChangeIds.length && attributeChangeIds[nextIndex] == id) {
                nextIndex++;
            }
            writeEntry(id, definition);
        }

        IdSection finishSection() {
            writeAttributeChangesBelow(Long.MAX_VALUE);
            return editor.finishSection();
        }

        private void writeAttributeChangesBelow(long endId) {
            for (; nextIndex < attributeChangeIds.length && attributeChangeIds[nextIndex] < endId; nextIndex++) {
                writeEntry(attributeChangeIds[nextIndex], definitions.findEncoding(attributeChangeIds[nextIndex]));
            }
        }

        private void writeEntry(int id, @Nullable ByteReader definition) {
            if (definition == null) {
                editor.removeEntry(id);
                return;
            }
            entry.clear();
            entry.writeRaw(definition.getArray(), definition.getOffset(), definition.getRemaining());
            ByteReader values = attributes.findEncoding(id);
            if (values == null) {
                Attributes.NONE.encode(entry);
            } else {
                values.readVarLong(); // The ID.
                entry.writeRaw(values.getArray(), values.getOffset(), values.getRemaining());
            }
            editor.putEntry(id, entry.getArray(), 0, entry.getLength());
        }
    }
}
