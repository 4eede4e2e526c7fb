package io.ruthven.server.cut;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.HeaderReport;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutPiece;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.cut.PieceLayout;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.slice.SlicePiece;
import io.ruthven.protocol.slice.SliceSummary;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Request.GetCutManifest;
import io.ruthven.protocol.wire.Request.GetCutPart;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.rows.cut.AttributeTables;
import io.ruthven.rows.cut.CutRenderer;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import io.ruthven.state.catalog.HeaderHashes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CutServiceTest {
    private static final int CHUNK_INDEX = 1;
    private static final long TERM = 3;

    private final Platform platform = new NioPlatform();
    private final EventLoop sequencer = platform.startEventLoop("sequencer", 0);
    private final Map<Long, CutInfo> catalog = new ConcurrentSkipListMap<>();
    private final BlockingQueue<ChecksumReport> reports = new LinkedBlockingQueue<>();
    private final BlockingQueue<ChecksumReport> repeatedReports = new LinkedBlockingQueue<>();
    private final Set<Long> reportedPositions = ConcurrentHashMap.newKeySet();
    private final List<Long> rebuiltPositions = new CopyOnWriteArrayList<>();
    private final ManualClockPlatform clock = new ManualClockPlatform();
    private final CutService service = new CutService(1, CutSettings.createSmall(), clock, sequencer, new Host());
    private final BlockingQueue<HeaderReport> headerReports = new LinkedBlockingQueue<>();
    private final BlockingQueue<HeaderHashes> auditedHashes = new LinkedBlockingQueue<>();
    private final Map<Long, HeaderHashes> confirmedHeaders = new ConcurrentHashMap<>();
    private final Map<Long, CutRoot> roots = new ConcurrentHashMap<>();
    private volatile int formatVersion = 1;
    private volatile boolean isSharded;
    private volatile int rowCount = 10_000;
    private volatile CompletableFuture<Boolean> applyBarrier = CompletableFuture.completedFuture(true);

    @AfterEach
    void closePlatform() {
        platform.close();
    }

    @Test
    void partsStreamEarlyAndTheManifestWaitsForConfirmation() throws InterruptedException {
        applyBarrier = new CompletableFuture<>();
        Reply chunk = requestPart(5, CHUNK_INDEX);
        Reply manifest = requestManifest(5);
        applyCut(5);
        applyBarrier.complete(true);

        ChecksumReport report = reports.take();
        assertThat(chunk.copyBytes()).isNotEmpty();
        assertThat(manifest.response).isNotDone();
        confirmCut(5, report.checksum());

        assertThat(manifest.copyBytes()).isNotEmpty();
        assertThat(rebuiltPositions).isEmpty();
    }

    @Test
    void warmUpEndsAndLeavesNoSnapshotOpen() {
        CutRenderer renderer = new CutRenderer(Runnable::run, 1, new PartPool(0));
        List<CutSource> sources = new ArrayList<>();
        Host host = new Host() {
            @Override
            public CutSource captureState(long minPosition) {
                CutSource source = createSource(new CutInfo(minPosition, new UUID(0, 0), "", 0, 1, "", null, 0, ""));
                sources.add(source);
                return source;
            }
        };
        RenderWarmUp warmUp = new RenderWarmUp(host, CutSettings.createSmall(), renderer::renderCut);

        for (int count = 0; count < 100; count++) {
            warmUp.startNextRender();
        }

        assertThat(sources).hasSizeBetween(2, 99);
        for (CutSource source : sources) {
            assertThatThrownBy(() ->
                            source.positions().toCompletableFuture().join().encodeRows(0, 1, new ByteWriter()))
                    .hasMessageContaining("closed");
        }
        assertThat(reports).isEmpty();
    }

    @Test
    void divergedReplicaWithholdsItsManifest() throws InterruptedException {
        applyCut(5);
        reports.take();
        confirmCut(5, "0".repeat(64));

        assertThat(requestManifest(5).getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void stalledReaderPreventsNoEvictionAndTheRebuiltCutIsIdentical() throws InterruptedException {
        applyAndConfirmCut(1);
        byte[] manifest = requestManifest(1).copyBytes();
        Reply stalled = requestPart(1, CHUNK_INDEX);
        byte[] chunk = requestPart(1, CHUNK_INDEX).copyBytes();
        for (long position = 2; position < 8; position++) {
            applyAndConfirmCut(position);
        }

        assertThat(requestManifest(1).copyBytes()).isEqualTo(manifest);
        assertThat(rebuiltPositions).containsExactly(1L);
        assertThat(stalled.copyBytes()).isEqualTo(chunk);
    }

    @Test
    void releasedCutAndUnknownPartAreRefused() throws InterruptedException {
        applyAndConfirmCut(1);
        assertThat(requestPart(1, 2).getErrorCode()).isEqualTo(ErrorCode.NOT_FOUND);

        catalog.remove(1L);

        assertThat(requestManifest(1).getErrorCode()).isEqualTo(ErrorCode.CUT_EXPIRED);
    }

    @Test
    void lookupThatBeganBeforeACutWasRetainedFailsNoLaterRequest() {
        CompletableFuture<Boolean> earlierLookup = new CompletableFuture<>();
        applyBarrier = earlierLookup;
        requestPart(5, CHUNK_INDEX);
        runOnSequencer(() -> applyBarrier = CompletableFuture.completedFuture(true));
        catalog.put(5L, new CutInfo(5, new UUID(1, 2), "past", 0, 1, "", null, 0, ""));
        Reply later = requestPart(5, CHUNK_INDEX);
        earlierLookup.completeExceptionally(new RequestFailedException(ErrorCode.CUT_EXPIRED, "released"));

        assertThat(later.copyBytes()).isNotEmpty();
    }

    @Test
    void cutsBeyondTheLimitAreSkippedAndReportedLater() throws InterruptedException {
        int limit = CutSettings.createSmall().maxRenderBacklog();
        for (long position = 1; position <= limit + 2; position++) {
            applyCut(position);
        }
        assertThat(CompletableFuture.supplyAsync(service::isSaturated, sequencer)
                        .join())
                .isTrue();

        for (int count = 0; count < limit + 2; count++) {
            ChecksumReport report = reports.take();
            confirmCut(report.position(), report.checksum());
        }

        assertThat(catalog.values()).allMatch(CutInfo::isConfirmed);
        assertThat(rebuiltPositions).containsExactly(limit + 1L, limit + 2L);
    }

    @Test
    void reportsACachedCutAgainWhileItIsUnconfirmed() throws InterruptedException {
        applyCut(5);
        ChecksumReport first = reports.take();

        // The audit forgets the report of a cut that is released, and the cut may then be retained again.
        assertThat(repeatedReports.poll(20, TimeUnit.SECONDS)).isEqualTo(first);
    }

    @Test
    void cutThatNoOtherReplicaConfirmsGivesItsMemoryToTheNext() throws InterruptedException {
        rowCount = 300_000;
        applyCut(1);
        applyCut(2);
        assertThat(reports.take().position()).isEqualTo(1);
        repeatedReports.take();
        repeatedReports.take();
        assertThat(reports).isEmpty();

        clock.nowNs = TimeUnit.MINUTES.toNanos(1);

        assertThat(reports.poll(20, TimeUnit.SECONDS))
                .extracting(ChecksumReport::position)
                .isEqualTo(2L);
    }

    @Test
    void piecesOfFormat2StreamEarlyAndTheRootWaitsForConfirmation() throws InterruptedException {
        formatVersion = 2;
        applyCut(5);
        Reply root = sendRequest(new Request.GetCutRoot(5));
        ChecksumReport report = reports.take();
        Watermark cut = new Watermark(5, TERM);
        byte[] layout = sendRequest(new Request.GetPieceLayout(cut, 2)).copyBytes();
        CutPart part =
                CutPart.of(sendRequest(new Request.GetPiecePart(cut, 2, 0)).copyBytes());
        assertThat(root.response).isNotDone();
        confirmCut(5, report.checksum());

        assertThat(PieceLayout.decode(new ByteReader(layout)).partHashes())
                .containsExactly(Optional.of(PieceHash.ofDigest(part.digest())));
        CutRoot decoded = CutRoot.decode(new ByteReader(root.copyBytes()));
        assertThat(decoded.computeChecksum()).isEqualTo(report.checksum());
        assertThat(decoded.getRowCount()).isEqualTo(report.rowCount()).isEqualTo(rowCount);
        assertThat(decoded.getPieceHash(2)).isEqualTo(new CutPiece(List.of(part)).computeHash());
    }

    @Test
    void requestOfAnotherFormatTermOrSliceIsRefused() throws InterruptedException {
        applyAndConfirmCut(1);
        formatVersion = 2;
        applyAndConfirmCut(2);

        assertThat(List.of(
                        new Request.GetCutRoot(1),
                        new Request.GetPieceLayout(new Watermark(1, 0), 0),
                        new Request.GetPiecePart(new Watermark(1, TERM), 0, 0),
                        new GetCutManifest(2),
                        new GetCutPart(2, 0)))
                .allMatch(request -> sendRequest(request).getErrorCode() == ErrorCode.FAILED_PRECONDITION);
        assertThat(sendRequest(new Request.GetPiecePart(new Watermark(2, TERM + 1), 0, 0))
                        .getErrorCode())
                .isEqualTo(ErrorCode.HISTORY_CONFLICT);
        assertThat(sendRequest(new Request.GetPieceLayout(new Watermark(2, TERM), 3))
                        .getErrorCode())
                .isEqualTo(ErrorCode.NOT_ASSIGNED);
    }

    @Test
    void shardedRootComesFromTheLogAndIsComparedWithTheLocalPieces() throws InterruptedException {
        formatVersion = 2;
        isSharded = true;
        applyCut(5);
        Reply reply = sendRequest(new Request.GetCutRoot(5));
        HeaderReport report = headerReports.take();
        assertThat(sendRequest(new Request.GetPieceLayout(new Watermark(5, 0), 2))
                        .getErrorCode())
                .isEqualTo(ErrorCode.NOT_ASSIGNED);
        assertThat(reply.response).isNotDone();

        CutRoot root = new CutRoot(
                5,
                report.headerHash(),
                report.referenceHash(),
                List.of(new SlicePiece(0, new PieceHash(1, 2, 3, 4), new SliceSummary(5, 6, 7))));
        runOnSequencer(() -> {
            roots.put(5L, root);
            service.onCutConfirmed(root);
        });

        assertThat(reply.copyBytes()).isEqualTo(root.toChecksummedBytes());
        assertThat(sendRequest(new Request.GetCutRoot(5)).copyBytes()).isEqualTo(root.toChecksummedBytes());
        assertThat(auditedHashes.take()).isEqualTo(HeaderHashes.of(report));
        assertThat(reports).isEmpty();
    }

    @Test
    void shardedCutsThatWaitForSlicesBlockNoRenderAndTheirRootTimesOut() throws InterruptedException {
        formatVersion = 2;
        isSharded = true;
        int cutCount = CutSettings.createSmall().maxCutsInProgress();
        for (long position = 1; position <= cutCount; position++) {
            applyCut(position);
        }
        Reply root = sendRequest(new Request.GetCutRoot(1));
        for (int count = 0; count < cutCount; count++) {
            HeaderReport report = headerReports.take();
            confirmedHeaders.put(report.position(), HeaderHashes.of(report));
        }
        auditedHashes.take();

        assertThat(CompletableFuture.supplyAsync(service::isSaturated, sequencer)
                        .join())
                .isFalse();
        assertThat(root.response).isNotDone();
        clock.nowNs = TimeUnit.SECONDS.toNanos(10);
        assertThat(root.getErrorCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void cutTooLargeForFormat1IsRefusedAtOnceAndNamesFormat2() {
        CutInfo info = new CutInfo(5, new UUID(1, 2), "request", 0, 1, "", null, 0, "");
        catalog.put(5L, info);
        List<Account> accounts = Collections.nCopies(2000 * CutManifest.MAX_PART_COUNT, new Account(1, "a", ""));
        CutRenderer headerRenderer = new CutRenderer(Runnable::run, 1, new PartPool(0), () -> {
            throw new CancellationException("the test needs no further part");
        });
        CachedCut cut = new CachedCut(5);
        headerRenderer
                .renderCut(new CutSource(
                        info,
                        0,
                        List.of(),
                        List.of(),
                        accounts,
                        null,
                        createSource(info).positions()))
                .thenAccept(cut.rendered::complete);
        Host host = new Host();
        CutRequests requests = new CutRequests(host, sequencer, new ShardedRoots(host, clock, sequencer), at -> cut);

        for (Request request : List.of(new GetCutPart(5, 0), new GetCutManifest(5))) {
            Reply reply = new Reply();
            requests.tryAnswer(request, reply);

            assertThat(reply.getErrorCode().isRetryable()).isFalse();
            assertThat(((Response.Failure) reply.response.join()).message()).contains("29002 parts", "format 2");
        }
    }

    private void applyCut(long position) {
        CutInfo info = new CutInfo(position, new UUID(1, 2), "request", 0, formatVersion, "", null, 0, "");
        runOnSequencer(() -> {
            catalog.put(position, info);
            service.onCut(createSource(info));
        });
    }

    private void confirmCut(long position, String checksum) {
        runOnSequencer(() -> {
            catalog.put(position, catalog.get(position).withChecksum(0, checksum));
            service.onChecksumConfirmed(position, checksum);
        });
    }

    private void applyAndConfirmCut(long position) throws InterruptedException {
        applyCut(position);
        confirmCut(position, reports.take().checksum());
    }

    private void runOnSequencer(Runnable task) {
        CompletableFuture.runAsync(task, sequencer).join();
    }

    private Reply requestPart(long position, int index) {
        return sendRequest(new GetCutPart(position, index));
    }

    private Reply requestManifest(long position) {
        return sendRequest(new GetCutManifest(position));
    }

    private Reply sendRequest(Request request) {
        Reply reply = new Reply();
        assertThat(service.tryAnswer(request, reply)).isTrue();
        return reply;
    }

    /** The chunk is large enough to be pooled, and differs from cut to cut. */
    private CutSource createSource(CutInfo info) {
        PositionStore store = new PositionStore(PositionSettings.createSmall(2), Runnable::run);
        for (int instrumentId = 1; instrumentId <= rowCount; instrumentId++) {
            store.addDelta(1, instrumentId, 1, info.position(), 0, instrumentId);
        }
        return new CutSource(
                info,
                0,
                List.of(),
                List.of(),
                List.of(),
                AttributeTables.EMPTY,
                null,
                store.takeSnapshot(),
                List::of,
                new long[isSharded ? 1 : 0],
                new long[256]);
    }

    private final class ManualClockPlatform implements Platform, Clock {
        volatile long nowNs;

        @Override
        public Clock getClock() {
            return this;
        }

        @Override
        public long getMonotonicNs() {
            return nowNs;
        }

        @Override
        public long getEpochMicros() {
            return nowNs / 1000;
        }

        @Override
        public void sleepNs(long durationNs) {}

        @Override
        public RandomGenerator getRandom() {
            return platform.getRandom();
        }

        @Override
        public EventLoop startEventLoop(String name, long spinNs) {
            return platform.startEventLoop(name, spinNs);
        }

        @Override
        public Executor startWorkerPool(String name, int threadCount) {
            return platform.startWorkerPool(name, threadCount);
        }

        @Override
        public void close() {}
    }

    private static final class Reply implements Responder {
        final CompletableFuture<Response> response = new CompletableFuture<>();
        private Runnable onCopied;

        @Override
        public void respond(Response sent, Runnable onCopied) {
            this.onCopied = onCopied;
            response.complete(sent);
        }

        byte[] copyBytes() {
            Response.Data data = (Response.Data) response.join();
            byte[] bytes = Arrays.copyOfRange(data.array(), data.offset(), data.offset() + data.length());
            onCopied.run();
            return bytes;
        }

        ErrorCode getErrorCode() {
            return ((Response.Failure) response.join()).code();
        }
    }

    private class Host implements CutHost {
        @Override
        public CutSource captureState(long minPosition) {
            return null;
        }

        @Override
        public boolean isLeader() {
            return true;
        }

        @Override
        public boolean isShardedAt(long position) {
            return isSharded;
        }

        @Override
        public CompletionStage<Long> awaitWatermark(Watermark watermark) {
            return watermark.term() == TERM || watermark.term() == 0
                    ? CompletableFuture.completedFuture(TERM)
                    : CompletableFuture.failedFuture(new RequestFailedException(ErrorCode.HISTORY_CONFLICT, "term"));
        }

        @Override
        public CompletionStage<Optional<CutRoot>> findRoot(long position) {
            return findCut(position).thenApply(cut -> Optional.ofNullable(roots.get(position)));
        }

        @Override
        public CompletionStage<Optional<HeaderHashes>> findConfirmedHeader(long position) {
            return findCut(position).thenApply(cut -> Optional.ofNullable(confirmedHeaders.get(position)));
        }

        @Override
        public void reportHeader(HeaderReport report, CutHeader header, long[] sliceDigests) {
            if (reportedPositions.add(report.position())) {
                headerReports.add(report);
            }
        }

        @Override
        public void auditHeader(HeaderReport own, HeaderHashes confirmed) {
            auditedHashes.add(confirmed);
        }

        @Override
        public CompletionStage<CutInfo> findCut(long position) {
            return applyBarrier.thenApply(unused -> catalog.computeIfAbsent(position, absent -> {
                throw new RequestFailedException(ErrorCode.CUT_EXPIRED, "released");
            }));
        }

        @Override
        public CompletionStage<CutSource> rebuildCut(CutInfo cut) {
            rebuiltPositions.add(cut.position());
            return CompletableFuture.completedFuture(createSource(cut));
        }

        @Override
        public boolean needsArchive(long position) {
            return false;
        }

        @Override
        public List<CutInfo> listUnconfirmedCuts() {
            return catalog.values().stream().filter(cut -> !cut.isConfirmed()).toList();
        }

        @Override
        public void reportChecksum(ChecksumReport report, CutHeader header) {
            if (!reportedPositions.add(report.position())) {
                repeatedReports.add(report);
            } else {
                reports.add(report);
            }
        }
    }
}
