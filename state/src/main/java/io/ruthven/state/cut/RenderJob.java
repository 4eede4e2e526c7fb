package io.ruthven.state.cut;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The parts of one cut that need rendering. Workers claim them in file order, the order in which clients fetch them. */
final class RenderJob {
    /** Appends entries to {@code writer}, which holds the part's prefix, and returns a copy of the whole part. */
    @FunctionalInterface
    interface PartEncoder {
        CutPart encodePart(int firstEntry, int entryCount, ByteWriter writer);
    }

    private final List<Consumer<ByteWriter>> tasks = new ArrayList<>();
    private final AtomicInteger nextTaskIndex = new AtomicInteger();

    /** Adds one task per part. All sections are added before the first call of {@link #tryRenderPart}. */
    List<CompletableFuture<CutPart>> addSection(CutSection section, int entryCount, PartEncoder encoder) {
        List<CompletableFuture<CutPart>> parts = new ArrayList<>();
        for (int index = 0; index < section.countParts(entryCount); index++) {
            int firstEntry = (int) section.getFirstEntry(index);
            int partEntryCount = section.countEntries(index, entryCount);
            CompletableFuture<CutPart> part = new CompletableFuture<>();
            parts.add(part);
            tasks.add(writer -> {
                writer.clear();
                section.writePrefix(writer, partEntryCount);
                part.complete(encoder.encodePart(firstEntry, partEntryCount, writer));
            });
        }
        return parts;
    }

    int getTaskCount() {
        return tasks.size();
    }

    /** Renders the next unclaimed part, or returns false if there is none. Any number of threads may call this at once. */
    boolean tryRenderPart(ByteWriter writer) {
        int index = nextTaskIndex.getAndIncrement();
        if (index >= tasks.size()) {
            return false;
        }
        tasks.get(index).accept(writer);
        return true;
    }
}
