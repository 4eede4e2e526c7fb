package io.ruthven.eod;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.number.Int128;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Encodes a derived portfolio in the cut format. Sections are added in file order, and then the rows in key order. */
final class CutBuilder {
    private final Map<CutSection, Integer> entryCounts = new EnumMap<>(CutSection.class);
    private final List<CutPart> parts = new ArrayList<>();
    private final RowBatch chunk = new RowBatch();

    <T> void addSection(CutSection section, List<T> entries, BiConsumer<T, ByteWriter> encoder) {
        for (int index = 0; index < section.countParts(entries.size()); index++) {
            int first = (int) section.getFirstEntry(index);
            List<T> partEntries = entries.subList(first, first + section.countEntries(index, entries.size()));
            addPart(section, partEntries.size(), writer -> partEntries.forEach(entry -> encoder.accept(entry, writer)));
        }
    }

    void addRow(long key, long quantity, Int128 cash) {
        chunk.addRow(key, quantity, cash.high(), cash.low());
        if (chunk.getRowCount() == RowCodec.CHUNK_ROW_COUNT) {
            flushChunk();
        }
    }

    /** Returns a cut with the position, time and marks version of {@code original}. */
    Cut buildCut(CutHeader original) {
        if (chunk.getRowCount() > 0) {
            flushChunk();
        }
        CutHeader header = new CutHeader(
                original.clusterId(),
                original.position(),
                original.timestampMicros(),
                original.previousEndOfDayPosition(),
                original.marksVersion(),
                entryCounts);
        parts.add(CutHeader.PART_INDEX, header.toPart());
        return new Cut(CutManifest.of(header, parts), parts, null);
    }

    private void flushChunk() {
        addPart(CutSection.ROWS, chunk.getRowCount(), writer -> RowCodec.encodeRows(chunk, writer));
        chunk.clear();
    }

    private void addPart(CutSection section, int entryCount, Consumer<ByteWriter> encoder) {
        ByteWriter writer = new ByteWriter();
        section.writePrefix(writer, entryCount);
        encoder.accept(writer);
        parts.add(CutPart.of(writer.toByteArray()));
        entryCounts.merge(section, entryCount, Integer::sum);
    }
}
