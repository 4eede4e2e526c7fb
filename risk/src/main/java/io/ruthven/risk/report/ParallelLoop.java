package io.ruthven.risk.report;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A parallel loop for iterations of very unequal cost, which the even splits of a parallel stream do not balance. */
final class ParallelLoop {
    private static final int CLAIMS_PER_WORKER = 64;

    /** The common pool also applies the changes of live books, which must not wait for a report. */
    private static final ForkJoinPool POOL = new ForkJoinPool();

    private ParallelLoop() {}

    /** Runs {@code computation} and its parallel streams in the pool of the calling thread, or else in that of reports. */
    static <T> T computeInPool(Supplier<T> computation) {
        return ForkJoinTask.inForkJoinPool() ? computation.get() : POOL.invoke(ForkJoinTask.adapt(computation::get));
    }

    static void forEachIndex(int count, IntConsumer body) {
        forEachIndex(count, () -> body, IntConsumer::accept);
    }

    /** Calls {@code body} for each index below {@code count}, with scratch memory that no other thread uses. */
    static <S> void forEachIndex(int count, Supplier<S> scratchFactory, ObjIntConsumer<S> body) {
        int workerCount = Runtime.getRuntime().availableProcessors();
        int claimSize = Math.max(1, count / workerCount / CLAIMS_PER_WORKER);
        AtomicInteger nextIndex = new AtomicInteger();
        IntConsumer workerBody = worker -> {
            S scratch = scratchFactory.get();
            for (int start = nextIndex.getAndAdd(claimSize); start < count; start = nextIndex.getAndAdd(claimSize)) {
                for (int index = start; index < Math.min(count, start + claimSize); index++) {
                    body.accept(scratch, index);
                }
            }
        };
        computeInPool(() -> {
            IntStream.range(0, Math.min(count, workerCount)).parallel().forEach(workerBody);
            return count;
        });
    }
}
