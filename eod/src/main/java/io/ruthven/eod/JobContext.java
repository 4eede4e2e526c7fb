package io.ruthven.eod;

import io.ruthven.client.Awaiter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutBatches;
import io.ruthven.client.file.OutputFile;
import io.ruthven.client.history.HistoryClient;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.CutPage;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.ClusterHealth.Availability;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What blocking code needs to work with a cluster.
 *
 * @param cutReader downloads slices of the cut at a position
 * @param workers converts and verifies pages of history in parallel
 * @param progressFactory given the unit of a long step, returns the receiver of its growing count
 * @param onWarning receives what the operator should know about a run that succeeds
 * @param sleeper blocks for a duration, during which the job observes whether bookings still arrive
 */
public record JobContext(
        RuthvenClient client,
        CutBatches.Downloader cutReader,
        Executor workers,
        Awaiter awaiter,
        Function<String, LongConsumer> progressFactory,
        Consumer<String> onWarning,
        Consumer<Duration> sleeper) {
    /** Sleeps only with {@link Awaiter#BLOCKING}, because any other {@code awaiter} runs in virtual time. */
    public JobContext(
            RuthvenClient client,
            CutBatches.Downloader cutReader,
            Executor workers,
            Awaiter awaiter,
            Function<String, LongConsumer> progressFactory,
            Consumer<String> onWarning) {
        this(
                client,
                cutReader,
                workers,
                awaiter,
                progressFactory,
                onWarning,
                awaiter.equals(Awaiter.BLOCKING) ? JobContext::sleepFor : duration -> {});
    }

    private static void sleepFor(Duration duration) {
        new CompletableFuture<Boolean>()
                .completeOnTimeout(true, duration.toNanos(), TimeUnit.NANOSECONDS)
                .join();
    }

    /** Returns a context that blocks the calling thread and computes on the common pool. */
    public static JobContext of(
            RuthvenClient client, Function<String, LongConsumer> progressFactory, Consumer<String> onWarning) {
        return new JobContext(
                client,
                (position, slices) ->
                        CutBatches.Downloader.of(client.getCutClient()).downloadSlices(position, slices),
                ForkJoinPool.commonPool(),
                Awaiter.BLOCKING,
                progressFactory,
                onWarning);
    }

    public LedgerSummary readSummary() {
        return awaiter.await(client.getSummary()).value();
    }

    public HistoryClient openHistory() {
        return new HistoryClient(client, workers, awaiter);
    }

    public LongConsumer startProgress(String unit) {
        return progressFactory.apply(unit);
    }

    /** Returns whether the cluster refuses fills for lack of memory or disk space. */
    boolean isAtResourceLimit() {
        return awaiter.await(client.getStatus())
                .findHealth()
                .map(ClusterHealth::availability)
                .filter(availability ->
                        availability == Availability.MEMORY_FULL || availability == Availability.DISK_FULL)
                .isPresent();
    }

    String createRequestId() {
        RandomGenerator random = client.getPlatform().getRandom();
        return "eod-" + new UUID(random.nextLong(), random.nextLong());
    }

    Result submitCommand(Command command) {
        return awaiter.await(client.submit(command));
    }

    /** The summary lacks old dates, and a revision that another run has just superseded. */
    Optional<CutInfo> findCut(long position) {
        Predicate<CutInfo> isAtPosition = cut -> cut.position() == position;
        return readSummary().endOfDayCuts().stream()
                .filter(isAtPosition)
                .findAny()
                .or(() -> {
                    byte[] page = awaiter.await(client.query(new Query.Cuts(position, 1, false)))
                            .value();
                    return CutPage.decode(new ByteReader(page)).cuts().stream()
                            .filter(isAtPosition)
                            .findAny();
                });
    }

    /** Downloads the header and the reference data of a cut, which come with its first slice. */
    Cut downloadFirstSlice(long position) {
        return awaiter.await(cutReader.downloadSlices(position, new SliceRange(0, 0)));
    }

    /** Downloads {@code slices} of a cut, or all, to {@code file} without committing it, and opens them there. */
    Cut downloadCut(long position, @Nullable SliceRange slices, OutputFile file) throws IOException {
        int firstSlice = slices == null ? 0 : slices.first();
        try (Cut first = awaiter.await(cutReader.downloadSlices(position, new SliceRange(firstSlice, firstSlice)));
                OutputStream output = file.openStream()) {
            new CutBatches(cutReader, awaiter)
                    .writeFile(first, slices == null ? SliceRange.ofAll(first.getSliceCount()) : slices, output);
        }
        return CutFile.openSlices(file.getTemporaryPath());
    }

    int getSliceCount() {
        return awaiter.await(client.getSliceMap()).value().getSliceCount();
    }

    /** Rethrows {@code failure} unless the cluster answered with {@code expectedCode}. */
    static void requireErrorCode(CompletionException failure, ErrorCode expectedCode) {
        if (RequestFailedException.fromCause(failure).getCode() != expectedCode) {
            throw failure;
        }
    }
}
