package io.ruthven.simulator;

import io.ruthven.simulator.fault.Fault;
import io.ruthven.simulator.fault.ShardFault;
import io.ruthven.simulator.trace.Counter;
import io.ruthven.simulator.trace.MigrationCounter;
import io.ruthven.simulator.trace.ShardCounter;
import io.ruthven.simulator.trace.Trace;
import io.ruthven.simulator.trace.VoterCounter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Runs a range of seeds on several threads and sums their counters. */
public final class SeedSweep {
    private final Map<String, Long> counts = new LinkedHashMap<>();
    private final BiConsumer<Long, Throwable> failureHandler;
    private final LongFunction<Trace> simulation;
    private long failureCount;

    /** {@code failureHandler} receives each failed seed, one at a time. */
    public SeedSweep(BiConsumer<Long, Throwable> failureHandler) {
        this(false, failureHandler);
    }

    /** Runs {@link ShardedSimulation}s if {@code isSharded}. */
    public SeedSweep(boolean isSharded, BiConsumer<Long, Throwable> failureHandler) {
        this(
                seed -> isSharded ? new ShardedSimulation(seed).run() : new Simulation(seed).run(),
                isSharded
                        ? Stream.<Enum<?>>concat(Stream.of(ShardFault.values()), Stream.of(ShardCounter.values()))
                        : Stream.<Enum<?>>concat(Stream.of(Fault.values()), Stream.of(Counter.values())),
                failureHandler);
    }

    private SeedSweep(
            LongFunction<Trace> simulation, Stream<Enum<?>> events, BiConsumer<Long, Throwable> failureHandler) {
        this.simulation = simulation;
        this.failureHandler = failureHandler;
        events.forEach(event -> counts.put(event.name(), 0L));
    }

    /** Runs {@link VoterChangeSimulation}s. */
    public static SeedSweep ofVoterChanges(BiConsumer<Long, Throwable> failureHandler) {
        return new SeedSweep(
                seed -> new VoterChangeSimulation(seed).run(),
                Stream.<Enum<?>>concat(Stream.of(VoterCounter.values()), Stream.of(Counter.MINORITY_REFUSED)),
                failureHandler);
    }

    /** Runs {@link MigrationSimulation}s. */
    public static SeedSweep ofMigrations(BiConsumer<Long, Throwable> failureHandler) {
        return new SeedSweep(
                seed -> new MigrationSimulation(seed).run(),
                Stream.<Enum<?>>concat(
                        Stream.of(MigrationCounter.values()),
                        Stream.of(ShardCounter.COMMAND_SKIPPED, ShardCounter.PARTIAL_CUT_VERIFIED)),
                failureHandler);
    }

    public static void main(String[] arguments) throws InterruptedException {
        if (arguments.length != 3 || !Stream.of(arguments).allMatch(argument -> argument.matches("\\d{1,9}"))) {
            System.err.println(
                    "expected the arguments FIRST_SEED SEED_COUNT THREAD_COUNT, found " + List.of(arguments));
            System.exit(2);
        }
        BiConsumer<Long, Throwable> printer = (seed, failure) -> {
            System.out.print("seed " + seed + " failed: ");
            failure.printStackTrace(System.out);
        };
        SeedSweep sweep = Boolean.getBoolean("simulator.voters")
                ? ofVoterChanges(printer)
                : Boolean.getBoolean("simulator.migration")
                        ? ofMigrations(printer)
                        : new SeedSweep(Boolean.getBoolean("simulator.sharded"), printer);
        long startNs = System.nanoTime();
        sweep.runSeeds(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]), Integer.parseInt(arguments[2]))
                .forEach((name, count) -> System.out.printf(Locale.ROOT, "%-32s %,14d%n", name, count));
        System.out.printf(
                Locale.ROOT,
                "%d of %s seeds failed in %.1f s%n",
                sweep.failureCount,
                arguments[1],
                (System.nanoTime() - startNs) / 1e9);
        System.exit(sweep.failureCount == 0 ? 0 : 1);
    }

    /** Returns how often each fault and each {@link Counter} occurred in the seeds that passed. */
    public Map<String, Long> runSeeds(long firstSeed, long seedCount, int threadCount) throws InterruptedException {
        ExecutorService pool = Executors.newFixedThreadPool(threadCount);
        LongStream.range(firstSeed, firstSeed + seedCount).forEach(seed -> pool.execute(() -> runSeed(seed)));
        pool.shutdown();
        pool.awaitTermination(Long.MAX_VALUE, TimeUnit.NANOSECONDS);
        return counts;
    }

    private void runSeed(long seed) {
        try {
            addCounts(simulation.apply(seed).getCounts());
        } catch (RuntimeException | Error failure) {
            reportFailure(seed, failure);
        }
    }

    private synchronized void addCounts(Map<String, Long> seedCounts) {
        seedCounts.forEach((name, count) -> counts.merge(name, count, Long::sum));
    }

    private synchronized void reportFailure(long seed, Throwable failure) {
        failureCount++;
        failureHandler.accept(seed, failure);
    }
}
