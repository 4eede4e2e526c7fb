package io.ruthven.shard.read;

import io.ruthven.protocol.command.MarkRead;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadKey;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.position.RowScan;
import io.ruthven.rows.read.LookupEncoder;
import io.ruthven.rows.read.RowEncoder;
import io.ruthven.rows.section.IdSection;
import io.ruthven.rows.slice.Slice;
import io.ruthven.rows.slice.SliceSnapshot;
import io.ruthven.runtime.Platform;
import io.ruthven.server.read.KeptReads;
import io.ruthven.server.read.ReadLimits;
import io.ruthven.server.read.SliceSource;
import io.ruthven.shard.extension.EventTask;
import io.ruthven.shard.extension.ShardContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Takes snapshots at each {@link MarkRead}, and serves the pages of those that have the replicas' digests. */
final class MarkedReads {
    private static final long IDLE_TIMEOUT_NS = 10_000_000_000L;
    private static final long TIMER_INTERVAL_NS = 50_000_000;

    /** Further markers are skipped while this many reads have snapshots of rows open. Their clients log another. */
    private static final int MAX_SCAN_COUNT = 32;

    private static final int MAX_EARLY_RELEASE_COUNT = 1024;

    private final ShardContext context;
    private final CopyVerifier verifier;
    private final String serverName;
    private final KeptReads reads;
    private final Semaphore scanPermits = new Semaphore(MAX_SCAN_COUNT);

    /** The reads that other copies completed before this server had applied their marker, oldest first. */
    private final Set<ReadKey> earlyReleases = new LinkedHashSet<>();

    /** The reads whose copies are being verified. */
    private final Map<ReadKey, CompletableFuture<?>> verifications = new HashMap<>();

    private boolean isTimerRunning;

    MarkedReads(ShardContext context, CopyVerifier verifier, String serverName) {
        this.verifier = verifier;
        this.serverName = serverName;
        this.context = context;
        Platform platform = context.getClient().getPlatform();
        reads = new KeptReads(
                serverName,
                ReadLimits.fromHeap(IDLE_TIMEOUT_NS),
                platform.startWorkerPool("read", context.getSettings().rowThreadCount()),
                platform.getClock());
    }

    @Nullable
    EventTask startRead(Watermark watermark, MarkRead marker) {
        ReadKey key = new ReadKey(marker.readId(), watermark.position(), marker.selection());
        if (context.isReplaying() || earlyReleases.remove(key) || (key.hasRows() && !scanPermits.tryAcquire())) {
            return null;
        }
        Queue<SliceSource> sources = new ConcurrentLinkedQueue<>();
        Map<Integer, Long> digestsBySlice = new ConcurrentSkipListMap<>();
        BiFunction<Integer, Slice, SliceSource> capturer = prepareCapture(marker.selection());
        return new EventTask() {
            @Override
            public void visitCopy(int slice, Slice copy) {
                sources.add(capturer.apply(slice, copy));
                digestsBySlice.put(slice, copy.getDigest());
            }

            @Override
            public void finishEvent() {
                CompletableFuture<Set<Integer>> verified = verifier.verifyCopies(watermark, digestsBySlice);
                verifications.put(
                        key,
                        verified.whenComplete((slices, error) ->
                                addRead(key, watermark, sources, error == null ? slices : Set.of())));
                var unused = verified.whenComplete(
                        (slices, error) -> context.getClient().getLoop().execute(() -> verifications.remove(key)));
            }
        };
    }

    void answerPages(Query.ReadPages query, Responder responder) {
        boolean isApplied =
                query.key().position() <= context.getAppliedWatermark().position();
        if (!isApplied && query.releasesRead()) {
            earlyReleases.add(query.key());
            if (earlyReleases.size() > MAX_EARLY_RELEASE_COUNT) {
                earlyReleases.remove(earlyReleases.iterator().next());
            }
        }
        if (isApplied || query.slices().isEmpty()) {
            answerVerifiedPages(query, responder);
        } else {
            context.readCopy(
                    query.slices().get(0),
                    query.key().position(),
                    responder,
                    (watermark, copy) ->
                            context.getClient().getLoop().execute(() -> answerVerifiedPages(query, responder)));
        }
    }

    private void answerVerifiedPages(Query.ReadPages query, Responder responder) {
        CompletableFuture<?> verification = verifications.get(query.key());
        if (verification == null) {
            reads.answerPages(query, responder);
            return;
        }
        var unused = verification.whenComplete((slices, error) -> {
            if (error == null) {
                reads.answerPages(query, responder);
            } else {
                responder.fail(
                        ErrorCode.UNAVAILABLE,
                        serverName + " finds that "
                                + RequestFailedException.fromCause(error).getMessage());
            }
        });
    }

    private void addRead(ReadKey key, Watermark watermark, Queue<SliceSource> sources, Set<Integer> verifiedSlices) {
        List<SliceSource> verifiedSources = new ArrayList<>();
        for (SliceSource source : sources) {
            if (verifiedSlices.contains(source.slice())) {
                verifiedSources.add(source);
            } else if (source.rows() != null) {
                source.rows().close();
            }
        }
        reads.addRead(
                key,
                watermark,
                context.getSliceCount(),
                verifiedSources,
                () -> scanPermits.release(key.hasRows() ? 1 : 0));
        if (earlyReleases.remove(key)) {
            reads.answerPages(Query.ReadPages.createRelease(key), (response, onCopied) -> {});
        }
        if (!isTimerRunning) {
            handleTimeouts();
        }
    }

    /** Returns a function of a slice's number and its copy. */
    private static BiFunction<Integer, Slice, SliceSource> prepareCapture(Selection selection) {
        if (selection instanceof Selection.Rows rows) {
            return (slice, copy) -> {
                SliceSnapshot snapshot = copy.takeSnapshot();
                return new SliceSource(
                        slice,
                        () -> new RowEncoder(rows, snapshot.rows(), snapshot::accounts, RowScan::getScales),
                        snapshot.rows());
            };
        }
        Function<IdSection, LookupEncoder> encoderFactory =
                LookupEncoder.prepareSelection((Selection.Accounts) selection);
        return (slice, copy) -> {
            IdSection accounts = copy.getAccounts();
            return new SliceSource(slice, () -> encoderFactory.apply(accounts), null);
        };
    }

    private void handleTimeouts() {
        isTimerRunning = reads.handleTimeouts(
                context.getClient().getPlatform().getClock().getMonotonicNs());
        if (isTimerRunning) {
            context.getClient().getLoop().schedule(TIMER_INTERVAL_NS, this::handleTimeouts);
        }
    }
}
