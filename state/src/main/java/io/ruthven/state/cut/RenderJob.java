package io.ruthven.state.cut;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.RowBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** The parts of one cut that need rendering. Workers claim them in file order, the order in which clients fetch them. */
final class RenderJob {
    /** One worker's reusable buffers, which stay in its L2 cache. */
    record Scratch(RowBatch rows, ByteWriter writer) {}

    /** Appends entries to the scratch writer, which holds the part's prefix, and returns a copy of the whole part. */
    @FunctionalInterface
    interface PartEncoder {
        CutPart encodePart(int firstEntry, int entryCount, Scratch scratch);
    }

    private final List<Consumer<Scratch>> tasks = new ArrayList<>();
    private final AtomicInteger nextTaskIndex = new AtomicInteger();

    /** Adds one task per part. All sections are added before the first call of {@link #runTasks}. */
    List<CompletableFuture<CutPart>> addSection(CutSection section, int entryCount, PartEncoder encoder) {
        List<CompletableFuture<CutPart>> parts = new ArrayList<>();
        for (int index = 0; index < section.countParts(entryCount); index++) {
            int firstEntry = (int) section.getFirstEntry(index);
            int partEntryCount = section.countEntries(index, entryCount);
            CompletableFuture<CutPart> part = new CompletableFuture<>();
            parts.add(part);
            tasks.add(scratch -> {
                scratch.writer.clear();
                section.writePrefix(scratch.writer, partEntryCount);
                part.complete(encoder.encodePart(firstEntry, partEntryCount, scratch));
            });
        }
        return parts;
    }

    int getTaskCount() {
        return tasks.size();
    }

    /** Renders parts until none is unclaimed. Any number of threads may call this at once. */
    void runTasks(Scratch scratch) {
        for (int index = nextTaskIndex.getAndIncrement();
                index < tasks.size();
                index = nextTaskIndex.getAndIncrement()) {
            tasks.get(index).accept(scratch);
        }
    }
}
