package io.ruthven.client.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PieceLayout;
import io.ruthven.protocol.slice.PieceHash;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request.GetCutRoot;
import io.ruthven.protocol.wire.Request.GetPiecePart;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides which server sends which part of one cut of format 2. Thread-safe; hashing happens outside the lock.
 *
 * <p>Replicas are asked for the root, and the copies of each piece for its layout. Every server that has answered keeps a
 * window of part requests open, in the order in which it renders, so parts leave as they are rendered, a faster server sends
 * more and a dead one nothing. Once the root has arrived, two copies have rendered each piece, and an idle server repeats
 * the requests that are overdue at another. When progress stops, a new round asks one more server for each piece. Neither
 * happens while the {@link LinkMonitor} finds the client's own link slow.
 */
final class PieceDownload implements Download {
    /** A request is repeated when it is older than this plus twice the latency of the idle server. */
    private static final long MIN_HEDGE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);

    /** At 50 KB/s, the first 4 KB of a part take 80 ms, and until then the link looks like a stalled server. */
    private static final long FIRST_BYTES_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(170);

    private static final long MAX_ROUND_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /**
     * What to download, and from where.
     *
     * @param knownHash the confirmed hash of the only piece, or null to verify the pieces against the root
     * @param pieceSources creates the sources of a piece, given its index
     * @param relayIds the shard servers that relay the header and reference pieces
     * @param roundTimeoutNs the first wait without progress after which more servers are asked
     * @param timeoutNs the longest wait without progress
     */
    record Plan(
            long position,
            int sliceCount,
            List<Integer> pieceIndexes,
            @Nullable PieceHash knownHash,
            SourceSet rootSources,
            IntFunction<SourceSet> pieceSources,
            List<Integer> relayIds,
            long roundTimeoutNs,
            long timeoutNs) {}

    private final Plan plan;
    private final Watermark watermark;
    private final PartCache cache;
    private final LongSupplier clockNs;
    private final Consumer<DownloadProgress> progressListener;
    private final Map<Integer, ServerLink> links = new LinkedHashMap<>();
    private final Map<Integer, PieceTransfer> transfers = new TreeMap<>();
    private final LinkMonitor linkMonitor;
    private final CompletableFuture<VerifiedPieces> result = new CompletableFuture<>();
    private @Nullable CutRoot root;

    /** Returns the confirmed hash of a piece, given its index. Null until those are known. */
    private @Nullable IntFunction<PieceHash> hashes;

    private int verifiedCount;
    private long rootNs;
    private long lastProgressNs;
    private long roundStartNs;
    private long lastRetryNs;
    private long roundTimeoutNs;

    PieceDownload(
            Plan plan,
            List<CutDownload.Replica> servers,
            PartCache cache,
            LongSupplier clockNs,
            Consumer<DownloadProgress> progressListener) {
        this.plan = plan;
        this.cache = cache;
        this.clockNs = clockNs;
        this.progressListener = new ProgressReporter(progressListener);
        watermark = new Watermark(plan.position, 0); // The root determines every byte, and its source is checked.
        linkMonitor = new LinkMonitor(
                servers.stream().flatMap(server -> server.streams().stream()).toList());
        for (int pieceIndex : plan.pieceIndexes) {
            RelayStripes relays = new RelayStripes(pieceIndex < CutRoot.FIRST_SLICE_PIECE ? plan.relayIds : List.of());
            transfers.put(
                    pieceIndex, new PieceTransfer(pieceIndex, plan.pieceSources.apply(pieceIndex), relays, cache));
        }
        int shardWindow = ServerLink.divideWindow(servers.stream()
                .filter(server -> holdsRequestedSlice(server.id()))
                .mapToInt(server -> server.streams().size())
                .sum());
        for (CutDownload.Replica server : servers) {
            int window = holdsRequestedSlice(server.id()) ? shardWindow : ServerLink.MAX_WINDOW;
            links.put(server.id(), new ServerLink(server.id(), server.streams(), window));
        }
    }

    /** Returns false for a voter. */
    private boolean holdsRequestedSlice(int serverId) {
        return plan.relayIds.contains(serverId)
                && transfers.values().stream()
                        .anyMatch(transfer -> transfer.getSources().getRank(serverId) >= 0);
    }

    @Override
    public CompletableFuture<VerifiedPieces> getResult() {
        return result;
    }

    @Override
    public void fail(ErrorCode code, String message) {
        result.completeExceptionally(new CutFailedException(plan.position, code, message));
    }

    synchronized void start() {
        lastProgressNs = clockNs.getAsLong();
        lastRetryNs = lastProgressNs;
        linkMonitor.pollProgress(lastProgressNs);
        setRoundTimeout(lastProgressNs, plan.roundTimeoutNs);
        PieceHash knownHash = plan.knownHash;
        if (knownHash != null) {
            setHashes(pieceIndex -> knownHash);
        }
        requestRoot();
        // Each server answers first for the pieces that it renders first, which then fill its windows.
        Map<Integer, List<Runnable>> requestsByRank = new TreeMap<>();
        for (PieceTransfer transfer : transfers.values()) {
            for (int serverId : transfer.getSources().activateServers()) {
                requestsByRank
                        .computeIfAbsent(transfer.getSources().getRank(serverId), rank -> new ArrayList<>())
                        .add(() -> requestLayout(getLink(serverId), transfer));
            }
        }
        requestsByRank.values().forEach(requests -> requests.forEach(Runnable::run));
    }

    @Override
    public synchronized void onTick(long nowNs) {
        if (result.isDone()) {
            return;
        }
        reportProgress();
        if (linkMonitor.pollProgress(nowNs) && transfers.values().stream().noneMatch(PieceTransfer::isExhausted)) {
            lastProgressNs = nowNs;
        }
        if (nowNs - lastProgressNs >= plan.timeoutNs) {
            failAsStalled();
            return;
        }
        if (nowNs - Math.max(lastProgressNs, roundStartNs) >= roundTimeoutNs && !linkMonitor.isSlow()) {
            startRound(nowNs);
        } else if (nowNs - lastRetryNs >= RETRY_DELAY_NS) {
            lastRetryNs = nowNs;
            retryExhaustedSources();
        }
        links.values().forEach(this::fillWindows);
    }

    private void setRoundTimeout(long nowNs, long timeoutNs) {
        roundStartNs = nowNs;
        roundTimeoutNs = Math.min(timeoutNs, Math.min(MAX_ROUND_TIMEOUT_NS, plan.timeoutNs / 4));
    }

    /** Before the root, open requests may be waiting for the render. After it, they count as lost. */
    private void startRound(long nowNs) {
        setRoundTimeout(nowNs, 2 * roundTimeoutNs);
        plan.rootSources.startRound(serverId -> true);
        requestRoot();
        if (hashes != null && (linkMonitor.isFast() || nowNs - rootNs >= FIRST_BYTES_TIMEOUT_NS)) {
            for (ServerLink link : links.values()) {
                List.copyOf(link.getOpenRequests()).forEach(link::closeRequest);
            }
        }
        for (PieceTransfer transfer : transfers.values()) {
            if (!transfer.hasAllParts()) {
                transfer.startRound(hashes != null);
                links.values().forEach(link -> link.addCandidate(transfer));
                requestLayouts(transfer);
            }
        }
    }

    /** Starts again where every server has failed. */
    private void retryExhaustedSources() {
        if (!plan.rootSources.hasActiveServer()) {
            plan.rootSources.readmitDroppedServers();
            requestRoot();
        }
        for (PieceTransfer transfer : transfers.values()) {
            if (!transfer.getSources().hasActiveServer()) {
                transfer.getSources().readmitDroppedServers();
                requestLayouts(transfer);
            }
        }
    }

    private void requestRoot() {
        if (hashes == null) {
            for (int serverId : plan.rootSources.activateServers()) {
                getLink(serverId)
                        .selectNextStream()
                        .sendRequest(new GetCutRoot(plan.position), response -> onRoot(serverId, response));
            }
        }
    }

    private synchronized void onRoot(int serverId, Response response) {
        if (root != null || result.isDone()) {
            return;
        }
        CutRoot received;
        try {
            Response.Data data = requireData(response);
            received = CutRoot.fromChecksummedBytes(data.array(), data.offset(), data.length());
            if (received.position() != plan.position) {
                throw new MalformedDataException(
                        "the root is that of cut " + received.position() + ", expected " + plan.position);
            }
        } catch (MalformedDataException e) {
            onRootFailure(serverId, toFailure(serverId, response, e));
            return;
        }
        if (received.slices().size() != plan.sliceCount) {
            result.completeExceptionally(new SliceCountException(received, plan.sliceCount));
            return;
        }
        root = received;
        setHashes(received::getPieceHash);
    }

    private void setHashes(IntFunction<PieceHash> confirmed) {
        hashes = confirmed;
        rootNs = clockNs.getAsLong();
        lastProgressNs = rootNs;
        for (PieceTransfer transfer : transfers.values()) {
            failIfRefused(transfer);
            verifyPiece(transfer);
        }
        if (transfers.isEmpty()) {
            completeDownload();
        }
    }

    private void onRootFailure(int serverId, Failure failure) {
        if (CutDownload.isFinal(failure)) {
            fail(failure.code(), failure.message());
            return;
        }
        plan.rootSources.dropServer(serverId, failure);
        ErrorCode refusal = plan.rootSources.findRefusal();
        if (refusal != null) {
            failDownload(refusal, "was refused" + plan.rootSources.describeFailures());
        } else {
            requestRoot();
        }
    }

    private void requestLayouts(PieceTransfer transfer) {
        if (transfer.hasAllParts() || result.isDone()) {
            return;
        }
        transfer.getSources().activateServers().forEach(serverId -> requestLayout(getLink(serverId), transfer));
    }

    private void requestLayout(ServerLink link, PieceTransfer transfer) {
        int generation = transfer.getGeneration();
        link.selectNextStream()
                .sendRequest(
                        transfer.createLayoutRequest(watermark),
                        response -> onLayout(link, transfer, generation, response));
    }

    private synchronized void onLayout(ServerLink link, PieceTransfer transfer, int generation, Response response) {
        if (result.isDone()
                || transfer.isVerified()
                || generation != transfer.getGeneration()
                || !transfer.getSources().isActive(link.getServerId())) {
            return;
        }
        if (response instanceof Response.Done && transfer.tryReusePrevious()) {
            verifyPiece(transfer);
            return;
        }
        PieceLayout layout;
        try {
            Response.Data data = requireData(response);
            ByteReader reader = new ByteReader(data.array(), data.offset(), data.length());
            layout = PieceLayout.decode(reader);
            reader.requireEnd();
        } catch (MalformedDataException e) {
            dropServer(link, transfer, toFailure(link.getServerId(), response, e));
            return;
        }
        if (!transfer.hasLayout() && generation == 0) {
            lastProgressNs = clockNs.getAsLong();
        }
        transfer.addLayout(link.getServerId(), layout);
        Collection<ServerLink> senders = transfer.usesRelays() ? links.values() : List.of(link);
        senders.forEach(sender -> sender.addCandidate(transfer));
        verifyPiece(transfer);
        requestLayouts(transfer);
        senders.forEach(this::fillWindows);
    }

    private void requestPart(ServerLink link, PieceTransfer transfer, int partIndex) {
        PartRequest request = link.openRequest(transfer, partIndex, clockNs.getAsLong());
        link.getStream(request.streamIndex)
                .sendRequest(new GetPiecePart(watermark, transfer.getPieceIndex(), partIndex), response -> {
                    if (response instanceof Response.Data data && !result.isDone()) {
                        CutPart part = cache.copyPart(data.array(), data.offset(), data.length());
                        if (!onPart(link, request, part)) {
                            cache.getPool().recyclePart(part);
                        }
                    } else {
                        onPartFailure(link, request, response);
                    }
                });
    }

    /** Returns whether the download has taken ownership of {@code part}. */
    private synchronized boolean onPart(ServerLink link, PartRequest request, CutPart part) {
        if (result.isDone()) {
            return false;
        }
        link.closeRequest(request);
        linkMonitor.recordPart(part.length(), request.sendNs);
        long nowNs = clockNs.getAsLong();
        link.setLatencyNs(getAgeNs(request, nowNs));
        boolean isNeeded = request.isNeeded();
        if (isNeeded) {
            lastProgressNs = request.transfer.isExhausted() ? lastProgressNs : nowNs;
            request.transfer.addPart(request.partIndex, part);
            verifyPiece(request.transfer);
        }
        fillWindows(link);
        return isNeeded;
    }

    private synchronized void onPartFailure(ServerLink link, PartRequest request, Response response) {
        if (result.isDone() || !link.closeRequest(request)) {
            return;
        }
        PieceTransfer transfer = request.transfer;
        if (request.isNeeded()) {
            if (transfer.isReady(link.getServerId())) {
                dropServer(link, transfer, toFailure(link.getServerId(), response, createUnexpected(response)));
            }
            links.values().forEach(other -> other.addCandidate(transfer));
        }
        links.values().forEach(this::fillWindows);
    }

    private void dropServer(ServerLink link, PieceTransfer transfer, Failure failure) {
        transfer.dropServer(link.getServerId(), failure);
        failIfRefused(transfer);
        requestLayouts(transfer);
    }

    /** Until the root has arrived, a refusal may come from another history, or the replicas may name a better cause. */
    private void failIfRefused(PieceTransfer transfer) {
        ErrorCode refusal = hashes == null || transfer.hasAllParts()
                ? null
                : transfer.getSources().findRefusal();
        if (refusal != null) {
            failDownload(refusal, "was refused" + describeTransfer(transfer));
        }
    }

    private void verifyPiece(PieceTransfer transfer) {
        IntFunction<PieceHash> confirmed = hashes;
        if (confirmed == null || transfer.isVerified()) {
            return;
        }
        if (!transfer.verifyIfComplete(confirmed.apply(transfer.getPieceIndex()))) {
            requestLayouts(transfer);
        } else if (transfer.isVerified() && ++verifiedCount == transfers.size()) {
            completeDownload();
        }
    }

    private void completeDownload() {
        reportProgress();
        result.complete(new VerifiedPieces(
                root,
                transfers.values().stream().map(PieceTransfer::getVerifiedPiece).toList()));
    }

    private void fillWindows(ServerLink link) {
        if (result.isDone()) {
            return;
        }
        for (PieceTransfer next = link.findNextPiece(); next != null; next = link.findNextPiece()) {
            requestPart(link, next, next.findUnrequestedIndex(link.getServerId()));
        }
        if (hashes != null && link.hasIdleStream() && !linkMonitor.isSlow()) {
            repeatOverdueRequests(link);
        }
    }

    private void repeatOverdueRequests(ServerLink idle) {
        long nowNs = clockNs.getAsLong();
        for (ServerLink other : links.values()) {
            for (PartRequest request : other == idle ? List.<PartRequest>of() : other.getOpenRequests()) {
                if (getAgeNs(request, nowNs) < MIN_HEDGE_DELAY_NS + 2 * idle.getLatencyNs()) {
                    break; // The later requests are younger.
                }
                if (!request.isRepeated
                        && request.isNeeded()
                        && request.transfer.isReady(idle.getServerId())
                        && !idle.hasRequest(request.transfer, request.partIndex)) {
                    request.isRepeated = true;
                    if (request.transfer.tryDropSlowRelay(other.getServerId())) {
                        links.values().forEach(link -> link.addCandidate(request.transfer));
                    }
                    requestPart(idle, request.transfer, request.partIndex);
                    if (!idle.hasIdleStream()) {
                        return;
                    }
                }
            }
        }
    }

    /** Before the root, a request waits for the render and not for its link. */
    private long getAgeNs(PartRequest request, long nowNs) {
        return hashes == null ? 0 : nowNs - Math.max(request.sendNs, rootNs);
    }

    private ServerLink getLink(int serverId) {
        return Objects.requireNonNull(links.get(serverId));
    }

    private void reportProgress() {
        int presentCount = 0;
        int partCount = 0;
        boolean hasAllLayouts = true;
        for (PieceTransfer transfer : transfers.values()) {
            presentCount += transfer.getPresentCount();
            partCount += transfer.getPartCount();
            hasAllLayouts &= transfer.hasLayout();
        }
        progressListener.accept(new DownloadProgress(plan.position, presentCount, hasAllLayouts ? partCount : 0));
    }

    private void failAsStalled() {
        String causes = hashes == null
                ? " and has no confirmed checksum" + plan.rootSources.describeFailures()
                : transfers.values().stream()
                        .filter(transfer -> !transfer.isVerified())
                        .map(PieceDownload::describeTransfer)
                        .findFirst()
                        .orElse("");
        failDownload(
                ErrorCode.UNAVAILABLE,
                "made no progress for " + TimeUnit.NANOSECONDS.toMillis(plan.timeoutNs) + " ms" + causes);
    }

    private static String describeTransfer(PieceTransfer transfer) {
        return " at " + CutRoot.describePiece(transfer.getPieceIndex())
                + transfer.getSources().describeFailures();
    }

    private void failDownload(ErrorCode code, String outcome) {
        fail(code, "the download of cut " + plan.position + " " + outcome);
    }

    private static Response.Data requireData(Response response) {
        if (response instanceof Response.Data data) {
            return data;
        }
        throw createUnexpected(response);
    }

    private static MalformedDataException createUnexpected(Response response) {
        return new MalformedDataException("unexpected response " + response);
    }

    private static Failure toFailure(int serverId, Response response, MalformedDataException cause) {
        return response instanceof Failure failure
                ? failure
                : new Failure(ErrorCode.UNAVAILABLE, "replica " + serverId + ": " + cause.getMessage());
    }
}
