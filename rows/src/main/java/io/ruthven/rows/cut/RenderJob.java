package io.ruthven.rows.cut;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.rows.section.EntryPart;
import io.ruthven.rows.section.IdSection;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;

/** The parts of one cut that need rendering. Workers claim them in file order, the order in which clients fetch them. */
final class RenderJob {
    /** Appends entries to {@code writer}, which holds the part's prefix, and returns a copy of the whole part. */
    @FunctionalInterface
    interface PartEncoder {
        CutPart encodePart(int firstEntry, int entryCount, ByteWriter writer);
    }

    /** A claimed task is removed, so a cached cut does not keep its snapshot reachable. */
    private final Queue<Consumer<ByteWriter>> tasks = new ConcurrentLinkedQueue<>();

    private int taskCount;

    /** Adds one task per part. All sections are added before the first call of {@link #tryRenderPart}. */
    List<CompletableFuture<CutPart>> addSection(CutSection section, int entryCount, PartEncoder encoder) {
        List<CompletableFuture<CutPart>> parts = new ArrayList<>();
        for (int index = 0; index < section.countParts(entryCount); index++) {
            int firstEntry = (int) section.getFirstEntry(index);
            int partEntryCount = section.countEntries(index, entryCount);
            parts.add(addTask(writer -> {
                writer.clear();
                section.writePrefix(writer, partEntryCount);
                return encoder.encodePart(firstEntry, partEntryCount, writer);
            }));
        }
        return parts;
    }

    /** Adds one task for each part of {@code section} that no earlier cut has hashed. */
    List<CompletableFuture<CutPart>> addParts(IdSection section) {
        List<CompletableFuture<CutPart>> parts = new ArrayList<>();
        for (EntryPart part : section.getParts()) {
            CutPart hashed = part.findHashedPart();
            parts.add(hashed == null ? addTask(writer -> part.hashPart()) : CompletableFuture.completedFuture(hashed));
        }
        return parts;
    }

    private CompletableFuture<CutPart> addTask(Function<ByteWriter, CutPart> task) {
        CompletableFuture<CutPart> part = new CompletableFuture<>();
        tasks.add(writer -> part.complete(task.apply(writer)));
        taskCount++;
        return part;
    }

    /** Completes with all results after the last. */
    static <T> CompletableFuture<List<T>> joinAll(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(new CompletableFuture<?>[0]))
                .thenApply(
                        unused -> futures.stream().map(CompletableFuture::join).toList());
    }

    int getTaskCount() {
        return taskCount;
    }

    /** Renders the next unclaimed part, or returns false if there is none. Any number of threads may call this at once. */
    boolean tryRenderPart(ByteWriter writer) {
        Consumer<ByteWriter> task = tasks.poll();
        if (task == null) {
            return false;
        }
        task.accept(writer);
        return true;
    }
}
