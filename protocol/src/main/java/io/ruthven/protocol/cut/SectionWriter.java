package io.ruthven.protocol.cut;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;

/**
 * Divides the ascending entries of one section of format 2, other than the rows, into parts. The entries after an ID for
 * which {@link CutPiece#endsPart} holds yield the same parts with a new writer, so such ranges can be encoded separately.
 */
public final class SectionWriter {
    private final PieceSection section;
    private final ByteWriter writer = new ByteWriter();
    private final List<CutPart> parts = new ArrayList<>();
    private int entryCount;

    public SectionWriter(PieceSection section) {
        this.section = section;
        section.writePrefix(writer, 0);
    }

    /** Returns the parts of a section that is not divided by ID. */
    public static <T> List<CutPart> encodeParts(
            PieceSection section, Iterable<T> entries, BiConsumer<T, ByteWriter> encoder) {
        if (section.isDividedById()) {
            throw new IllegalArgumentException("section " + section + " needs the IDs of its entries");
        }
        return encodeParts(section, entries, entry -> 0, encoder);
    }

    public static <T> List<CutPart> encodeParts(
            PieceSection section, Iterable<T> entries, ToIntFunction<T> idGetter, BiConsumer<T, ByteWriter> encoder) {
        SectionWriter sectionWriter = new SectionWriter(section);
        for (T entry : entries) {
            sectionWriter.addEntry(idGetter.applyAsInt(entry), output -> encoder.accept(entry, output));
        }
        return sectionWriter.finishParts();
    }

    /** Appends the entry that {@code encoder} writes. {@code id} matters only in a section that is divided by ID. */
    public void addEntry(int id, Consumer<ByteWriter> encoder) {
        int entryOffset = writer.getLength();
        encoder.accept(writer);
        if (writer.getLength() > CutPart.MAX_BYTES) {
            writer.setLength(entryOffset);
            endPart();
            encoder.accept(writer);
        }
        entryCount++;
        if (section.isDividedById() ? CutPiece.endsPart(id) : entryCount == section.getEntriesPerPart()) {
            endPart();
        }
    }

    /** Ends the last part, and returns all parts. */
    public List<CutPart> finishParts() {
        if (entryCount > 0) {
            endPart();
        }
        return parts;
    }

    private void endPart() {
        Bytes.putInt(writer.getArray(), Integer.BYTES, entryCount);
        parts.add(CutPart.of(writer.toByteArray()));
        writer.setLength(PieceSection.PREFIX_BYTES);
        entryCount = 0;
    }
}
