package io.ruthven.rows.cut;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.PartPool;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes one section other than the rows, and reuses its parts while the contents are the same object. */
final class SectionEncoder<C> {
    @FunctionalInterface
    private interface RangeEncoder {
        void encodeRange(int firstEntry, int endEntry, ByteWriter writer);
    }

    private final CutSection section;
    private final Function<C, RangeEncoder> encoderFactory;

    /** Keeps the collector from copying a large section. Its parts are shared among cuts, so they are never recycled. */
    private final PartPool pool = new PartPool(0);

    private @Nullable C cachedContents;
    private List<CompletableFuture<CutPart>> cachedParts = List.of();

    private SectionEncoder(CutSection section, Function<C, RangeEncoder> encoderFactory) {
        this.section = section;
        this.encoderFactory = encoderFactory;
    }

    static <T> SectionEncoder<Collection<T>> ofEntries(CutSection section, BiConsumer<T, ByteWriter> entryEncoder) {
        return new SectionEncoder<>(section, contents -> {
            // A list may decode its entries on access, so a copy would hold them all as objects.
            List<T> entries = contents instanceof List<T> list ? list : new ArrayList<>(contents);
            return (first, end, writer) ->
                    entries.subList(first, end).forEach(entry -> entryEncoder.accept(entry, writer));
        });
    }

    static SectionEncoder<MarksVersion> ofMarks() {
        return new SectionEncoder<>(
                CutSection.MARKS, marks -> (first, end, writer) -> encodeMarks(marks, first, end, writer));
    }

    /** Returns the parts for {@code contents}, and adds to {@code job} the tasks that complete them, if any. */
    synchronized List<CompletableFuture<CutPart>> planParts(C contents, int entryCount, RenderJob job) {
        if (contents != cachedContents) {
            RangeEncoder encoder = encoderFactory.apply(contents);
            cachedContents = contents;
            cachedParts = job.addSection(section, entryCount, (firstEntry, count, writer) -> {
                encoder.encodeRange(firstEntry, firstEntry + count, writer);
                return pool.copyPart(writer.getArray(), 0, writer.getLength());
            });
        }
        return cachedParts;
    }

    private static void encodeMarks(MarksVersion version, int firstEntry, int endEntry, ByteWriter writer) {
        int chunkStart = 0;
        for (MarksVersion.Chunk chunk : version.chunks()) {
            int first = Math.max(0, firstEntry - chunkStart);
            int end = Math.min(chunk.markCount(), endEntry - chunkStart);
            if (first < end) {
                for (Mark mark : chunk.decodeMarks().subList(first, end)) {
                    mark.encode(writer);
                }
            }
            chunkStart += chunk.markCount();
        }
    }
}
