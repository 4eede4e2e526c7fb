package io.ruthven.risk.report;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A parallel loop for iterations of very unequal cost, which the even splits of a parallel stream do not balance. */
final class ParallelLoop {
    private static final int CLAIMS_PER_WORKER = 64;

    private ParallelLoop() {}

    static void forEachIndex(int count, IntConsumer body) {
        forEachIndex(count, () -> body, IntConsumer::accept);
    }

    /** Calls {@code body} for each index below {@code count}, with scratch memory that no other thread uses. */
    static <S> void forEachIndex(int count, Supplier<S> scratchFactory, ObjIntConsumer<S> body) {
        int workerCount = Runtime.getRuntime().availableProcessors();
        int claimSize = Math.max(1, count / workerCount / CLAIMS_PER_WORKER);
        AtomicInteger nextIndex = new AtomicInteger();
        IntStream.range(0, Math.min(count, workerCount)).parallel().forEach(worker -> {
            S scratch = scratchFactory.get();
            for (int start = nextIndex.getAndAdd(claimSize); start < count; start = nextIndex.getAndAdd(claimSize)) {
                for (int index = start; index < Math.min(count, start + claimSize); index++) {
                    body.accept(scratch, index);
                }
            }
        });
    }
}
