package io.ruthven.client.cut;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.cut.PieceLayout;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request.GetCutRoot;
import io.ruthven.protocol.wire.Request.GetPieceLayout;
import io.ruthven.protocol.wire.Request.GetPiecePart;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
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
 * window of part requests open, for its lowest pieces first, so parts leave as they are rendered, a faster server sends
 * more and a dead one nothing. Once the root has arrived, two copies have rendered each piece, and an idle server repeats
 * the requests that are overdue at another. When progress stops, a new round asks one more server for each piece.
 */
final class PieceDownload implements Download {
    /** Requests per stream: about 1 MB, which covers the bandwidth-delay product of a data center link. */
    private static final int WINDOW = 8;

    /** A request is repeated when it is older than this plus twice the latency of the idle server. */
    private static final long MIN_HEDGE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long MAX_ROUND_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /**
     * What to download, and from where.
     *
     * @param pieceSources creates the sources of a piece, given its index
     * @param roundTimeoutNs the first wait without progress after which more servers are asked
     * @param timeoutNs the longest wait without progress
     */
    record Plan(
            long position,
            int sliceCount,
            SliceRange slices,
            SourceSet rootSources,
            IntFunction<SourceSet> pieceSources,
            long roundTimeoutNs,
            long timeoutNs) {}

    /** The use of one server. */
    private static final class Link {
        final int serverId;
        final List<? extends CutStream> streams;
        final int[] openCounts;
        final Set<PartRequest> openRequests = new LinkedHashSet<>();

        /** The pieces of which this server may be able to send an unrequested part. */
        final BitSet candidateIndexes = new BitSet();

        long latencyNs;
        int layoutCount;

        Link(int serverId, List<? extends CutStream> streams) {
            this.serverId = serverId;
            this.streams = streams;
            openCounts = new int[streams.size()];
        }

        int findLeastBusyStream() {
            int best = 0;
            for (int index = 1; index < openCounts.length; index++) {
                best = openCounts[index] < openCounts[best] ? index : best;
            }
            return best;
        }
    }

    private static final class PartRequest {
        final PieceTransfer transfer;
        final int generation;
        final int partIndex;
        final int streamIndex;
        final long sendNs;

        /** A server has been asked for the same part later, and that request is repeated instead of this one. */
        boolean isRepeated;

        PartRequest(PieceTransfer transfer, int partIndex, int streamIndex, long sendNs) {
            this.transfer = transfer;
            this.generation = transfer.getGeneration();
            this.partIndex = partIndex;
            this.streamIndex = streamIndex;
            this.sendNs = sendNs;
        }

        boolean isCurrent() {
            return generation == transfer.getGeneration();
        }

        boolean isNeeded() {
            return isCurrent() && transfer.isMissing(partIndex);
        }
    }

    private final Plan plan;
    private final Watermark watermark;
    private final PartCache cache;
    private final LongSupplier clockNs;
    private final Consumer<DownloadProgress> progressListener;
    private final Map<Integer, Link> links = new LinkedHashMap<>();
    private final Map<Integer, PieceTransfer> transfers = new TreeMap<>();
    private final LinkMonitor linkMonitor;
    private final CompletableFuture<Cut> result = new CompletableFuture<>();
    private @Nullable CutRoot root;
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
        servers.forEach(server -> links.put(server.id(), new Link(server.id(), server.streams())));
        linkMonitor = new LinkMonitor(
                servers.stream().flatMap(server -> server.streams().stream()).toList());
        for (int pieceIndex : CutRoot.listPieceIndexes(plan.slices)) {
            transfers.put(pieceIndex, new PieceTransfer(pieceIndex, plan.pieceSources.apply(pieceIndex), cache));
        }
    }

    @Override
    public CompletableFuture<Cut> getResult() {
        return result;
    }

    @Override
    public void fail(ErrorCode code, String message) {
        result.completeExceptionally(new CutFailedException(plan.position, code, message));
    }

    synchronized void start() {
        lastProgressNs = clockNs.getAsLong();
        lastRetryNs = lastProgressNs;
        setRoundTimeout(lastProgressNs, plan.roundTimeoutNs);
        requestRoot();
        transfers.values().forEach(this::requestLayouts);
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
        if (root != null) {
            for (Link link : links.values()) {
                List.copyOf(link.openRequests).forEach(request -> closeRequest(link, request));
                transfers.keySet().forEach(link.candidateIndexes::set);
            }
        }
        for (PieceTransfer transfer : transfers.values()) {
            if (!transfer.hasAllParts()) {
                transfer.startRound(root != null);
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
        if (root == null) {
            for (int serverId : plan.rootSources.activateServers()) {
                getLink(serverId)
                        .streams
                        .get(0)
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
            if (received.position() != plan.position || received.slices().size() != plan.sliceCount) {
                throw new MalformedDataException("the root is that of cut " + received.position() + " with "
                        + received.slices().size() + " slices, expected " + plan.sliceCount);
            }
        } catch (MalformedDataException e) {
            onRootFailure(serverId, toFailure(serverId, response, e));
            return;
        }
        root = received;
        rootNs = clockNs.getAsLong();
        lastProgressNs = rootNs;
        for (PieceTransfer transfer : transfers.values()) {
            failIfRefused(transfer);
            verifyPiece(transfer);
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
        int generation = transfer.getGeneration();
        for (int serverId : transfer.getSources().activateServers()) {
            Link link = getLink(serverId);
            link.streams
                    .get(link.layoutCount++ % link.streams.size())
                    .sendRequest(
                            new GetPieceLayout(watermark, transfer.getPieceIndex()),
                            response -> onLayout(link, transfer, generation, response));
        }
    }

    private synchronized void onLayout(Link link, PieceTransfer transfer, int generation, Response response) {
        if (result.isDone()
                || transfer.isVerified()
                || generation != transfer.getGeneration()
                || !transfer.getSources().isActive(link.serverId)) {
            return;
        }
        PieceLayout layout;
        try {
            Response.Data data = requireData(response);
            ByteReader reader = new ByteReader(data.array(), data.offset(), data.length());
            layout = PieceLayout.decode(reader);
            reader.requireEnd();
        } catch (MalformedDataException e) {
            dropServer(link, transfer, toFailure(link.serverId, response, e));
            return;
        }
        if (!transfer.hasLayout() && generation == 0) {
            lastProgressNs = clockNs.getAsLong();
        }
        transfer.addLayout(link.serverId, layout);
        link.candidateIndexes.set(transfer.getPieceIndex());
        verifyPiece(transfer);
        requestLayouts(transfer);
        fillWindows(link);
    }

    private void requestPart(Link link, PieceTransfer transfer, int partIndex) {
        PartRequest request = new PartRequest(transfer, partIndex, link.findLeastBusyStream(), clockNs.getAsLong());
        link.openCounts[request.streamIndex]++;
        link.openRequests.add(request);
        transfer.openRequest(partIndex);
        link.streams
                .get(request.streamIndex)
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
    private synchronized boolean onPart(Link link, PartRequest request, CutPart part) {
        if (result.isDone()) {
            return false;
        }
        closeRequest(link, request);
        linkMonitor.recordPart(part.length(), request.sendNs);
        long nowNs = clockNs.getAsLong();
        link.latencyNs = getAgeNs(request, nowNs);
        boolean isNeeded = request.isNeeded();
        if (isNeeded) {
            lastProgressNs = request.transfer.isExhausted() ? lastProgressNs : nowNs;
            request.transfer.addPart(request.partIndex, part);
            verifyPiece(request.transfer);
        }
        fillWindows(link);
        return isNeeded;
    }

    private synchronized void onPartFailure(Link link, PartRequest request, Response response) {
        if (result.isDone() || !closeRequest(link, request)) {
            return;
        }
        PieceTransfer transfer = request.transfer;
        if (request.isNeeded()) {
            links.values().forEach(other -> other.candidateIndexes.set(transfer.getPieceIndex()));
            if (transfer.isReady(link.serverId)) {
                dropServer(link, transfer, toFailure(link.serverId, response, createUnexpected(response)));
            }
        }
        links.values().forEach(this::fillWindows);
    }

    /** Returns false if the request was already answered or given up. */
    private boolean closeRequest(Link link, PartRequest request) {
        if (!link.openRequests.remove(request)) {
            return false;
        }
        link.openCounts[request.streamIndex]--;
        if (request.isCurrent()) {
            request.transfer.closeRequest(request.partIndex);
        }
        return true;
    }

    private void dropServer(Link link, PieceTransfer transfer, Failure failure) {
        transfer.dropServer(link.serverId, failure);
        failIfRefused(transfer);
        requestLayouts(transfer);
    }

    /** Until the root has arrived, a refusal may come from another history, or the replicas may name a better cause. */
    private void failIfRefused(PieceTransfer transfer) {
        ErrorCode refusal = root == null || transfer.hasAllParts()
                ? null
                : transfer.getSources().findRefusal();
        if (refusal != null) {
            failDownload(refusal, "was refused" + describeTransfer(transfer));
        }
    }

    private void verifyPiece(PieceTransfer transfer) {
        CutRoot confirmed = root;
        if (confirmed == null || transfer.isVerified()) {
            return;
        }
        if (!transfer.verifyIfComplete(confirmed)) {
            requestLayouts(transfer);
        } else if (transfer.isVerified() && ++verifiedCount == transfers.size()) {
            completeCut(confirmed);
        }
    }

    private void completeCut(CutRoot confirmed) {
        Cut cut;
        try {
            cut = new Cut(
                    confirmed,
                    plan.slices,
                    transfers.values().stream()
                            .map(PieceTransfer::getVerifiedPiece)
                            .toList(),
                    cache.getPool());
        } catch (MalformedDataException e) {
            failDownload(ErrorCode.MALFORMED_REQUEST, "matches its root, but is malformed: " + e.getMessage());
            return;
        }
        reportProgress();
        result.complete(cut);
    }

    private void fillWindows(Link link) {
        int pieceIndex = link.candidateIndexes.nextSetBit(0);
        while (pieceIndex >= 0 && link.openCounts[link.findLeastBusyStream()] < WINDOW && !result.isDone()) {
            PieceTransfer transfer = Objects.requireNonNull(transfers.get(pieceIndex));
            int partIndex = transfer.isReady(link.serverId) ? transfer.findUnrequestedIndex() : -1;
            if (partIndex >= 0) {
                requestPart(link, transfer, partIndex);
            } else {
                link.candidateIndexes.clear(pieceIndex);
                pieceIndex = link.candidateIndexes.nextSetBit(pieceIndex);
            }
        }
        if (root != null && !result.isDone() && link.openCounts[link.findLeastBusyStream()] == 0) {
            repeatOverdueRequests(link);
        }
    }

    private void repeatOverdueRequests(Link idle) {
        long nowNs = clockNs.getAsLong();
        for (Link other : links.values()) {
            for (PartRequest request : other == idle ? List.<PartRequest>of() : other.openRequests) {
                if (getAgeNs(request, nowNs) < MIN_HEDGE_DELAY_NS + 2 * idle.latencyNs) {
                    break; // The later requests are younger.
                }
                if (!request.isRepeated
                        && request.isNeeded()
                        && request.transfer.isReady(idle.serverId)
                        && !hasRequest(idle, request)) {
                    request.isRepeated = true;
                    requestPart(idle, request.transfer, request.partIndex);
                    if (idle.openCounts[idle.findLeastBusyStream()] > 0) {
                        return;
                    }
                }
            }
        }
    }

    private static boolean hasRequest(Link link, PartRequest original) {
        return link.openRequests.stream()
                .anyMatch(open ->
                        open.transfer == original.transfer && open.partIndex == original.partIndex && open.isCurrent());
    }

    /** Before the root, a request waits for the render and not for its link. */
    private long getAgeNs(PartRequest request, long nowNs) {
        return root == null ? 0 : nowNs - Math.max(request.sendNs, rootNs);
    }

    private Link getLink(int serverId) {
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
        String causes = root == null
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
