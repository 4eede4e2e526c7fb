package io.ruthven.client.cut;

import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.PartPool;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request.GetCutManifest;
import io.ruthven.protocol.wire.Request.GetCutPart;
import io.ruthven.protocol.wire.Response;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Decides which replica sends which part of one cut of format 1. Thread-safe; hashing happens outside the lock.
 *
 * <p>A replica is first asked for the header and the manifest. Once the header arrives, each of its streams keeps a
 * window of part requests open, so a faster replica sends more and a paused one nothing. A replica that fails or sends
 * a wrong byte is dropped, and the next one is asked. When progress stops, a new round forgets all open requests and
 * asks one more replica than the last round did. Parts are kept across rounds. At the end, an idle stream repeats a
 * request that is still open at another replica, so that the slower link does not determine the time. No request is
 * repeated while the {@link LinkMonitor} finds the client's own link slow.
 */
final class CutDownload implements Download {
    /** Requests per stream: about 1 MB, which covers the bandwidth-delay product of a data center link. */
    private static final int WINDOW = 6;

    private static final long MAX_ROUND_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

    record Replica(int id, List<? extends CutStream> streams) {}

    /** The use of one replica in one round. */
    private static final class Attempt {
        final Replica replica;
        final int[] openCounts;
        final BitSet openIndexes = new BitSet();
        /** The part count in this replica's header; 0 until that arrives. */
        int partCount;

        /** Until a chunk has arrived, the speed of the link is unknown, and an idle stream has only had small parts. */
        boolean hasSentChunk;

        Attempt(Replica replica) {
            this.replica = replica;
            openCounts = new int[replica.streams.size()];
        }
    }

    private final long position;
    private final List<Replica> replicas;
    private final PartPool pool;
    private final long timeoutNs;
    private final ReceivedParts received;
    private final Map<Integer, Attempt> attempts = new LinkedHashMap<>();
    private final Map<Integer, Response.Failure> failures = new TreeMap<>();
    private final BitSet openIndexes = new BitSet();

    /** Unlike {@link #openIndexes}, it includes the requests of earlier rounds. */
    private final BitSet unansweredIndexes = new BitSet();

    private final LinkMonitor link;
    private final BitSet hedgedIndexes = new BitSet();
    private final CompletableFuture<Cut> result = new CompletableFuture<>();
    private Consumer<DownloadProgress> progressListener = progress -> {};
    private int askedCount;
    private int totalPartCount;
    private int firstChunkIndex;
    private int highestReceivedCount;
    private long lastProgressNs;
    private long roundProgressNs;
    private long roundTimeoutNs;

    /** Set at the first tick after the manifest, when an open request waits for its link and not for the render. */
    private boolean mayHedge;

    /** {@code replicas} is in order of preference; {@code timeoutNs} is the longest wait without progress. */
    CutDownload(long position, List<Replica> replicas, PartPool pool, long timeoutNs) {
        this.position = position;
        this.replicas = replicas;
        this.pool = pool;
        this.timeoutNs = timeoutNs;
        received = new ReceivedParts(pool);
        link = new LinkMonitor(
                replicas.stream().flatMap(replica -> replica.streams.stream()).toList());
    }

    synchronized void setKnownParts(KnownParts parts) {
        received.setKnownParts(parts);
    }

    /** Supplies the result of {@link KnownParts#parts}, after the start. */
    void onKnownParts(List<CutPart> parts) {
        handleEvent(new Attempt(replicas.get(0)), () -> received.setAvailableParts(parts));
    }

    @Override
    public CompletableFuture<Cut> getResult() {
        return result;
    }

    synchronized void setProgressListener(Consumer<DownloadProgress> listener) {
        progressListener = new ProgressReporter(listener);
    }

    private void reportProgress() {
        CutManifest manifest = received.getManifest();
        progressListener.accept(new DownloadProgress(
                position, received.getPartCount(), manifest == null ? totalPartCount : manifest.getPartCount()));
    }

    @Override
    public void fail(ErrorCode code, String message) {
        result.completeExceptionally(new CutFailedException(position, code, message));
    }

    synchronized void start(long nowNs, int replicaCount, long firstRoundTimeoutNs) {
        lastProgressNs = nowNs;
        link.pollProgress(nowNs);
        startRound(nowNs, replicaCount, firstRoundTimeoutNs);
    }

    @Override
    public synchronized void onTick(long nowNs) {
        reportProgress();
        if (link.pollProgress(nowNs)) {
            lastProgressNs = nowNs;
        }
        if (link.isSlow() && !attempts.isEmpty()) {
            roundProgressNs = nowNs;
        }
        if (!mayHedge && received.getManifest() != null) {
            mayHedge = true;
            attempts.values().forEach(this::hedgeOpenRequests);
        }
        if (received.countReceived() > highestReceivedCount) {
            highestReceivedCount = received.countReceived();
            lastProgressNs = nowNs;
            roundProgressNs = nowNs;
        } else if (nowNs - lastProgressNs >= timeoutNs) {
            failDownload(
                    ErrorCode.UNAVAILABLE,
                    "made no progress for " + TimeUnit.NANOSECONDS.toMillis(timeoutNs) + " ms"
                            + (received.getManifest() == null ? " and has no confirmed checksum" : ""));
        } else if (nowNs - roundProgressNs >= (attempts.isEmpty() ? RETRY_DELAY_NS : roundTimeoutNs)) {
            startRound(nowNs, askedCount + 1, attempts.isEmpty() ? roundTimeoutNs : 2 * roundTimeoutNs);
        }
    }

    private void startRound(long nowNs, int replicaCount, long nextTimeoutNs) {
        roundProgressNs = nowNs;
        roundTimeoutNs = Math.min(nextTimeoutNs, Math.min(MAX_ROUND_TIMEOUT_NS, timeoutNs / (replicas.size() + 1)));
        attempts.clear();
        openIndexes.clear();
        askedCount = 0;
        for (int count = 0; count < replicaCount; count++) {
            askNextReplica();
        }
    }

    private void askNextReplica() {
        if (askedCount == replicas.size() || result.isDone()) {
            return;
        }
        Attempt attempt = new Attempt(replicas.get(askedCount++));
        attempts.put(attempt.replica.id, attempt);
        requestPart(attempt, 0, CutHeader.PART_INDEX);
        if (received.getManifest() == null) {
            attempt.replica
                    .streams
                    .get(0)
                    .sendRequest(
                            new GetCutManifest(position),
                            response -> handleEvent(attempt, () -> onManifest(attempt, response)));
        }
    }

    private void requestPart(Attempt attempt, int streamIndex, int partIndex) {
        attempt.openCounts[streamIndex]++;
        unansweredIndexes.set(partIndex);
        long requestNs = link.getTickNs();
        attempt.openIndexes.set(partIndex);
        openIndexes.set(partIndex);
        attempt.replica.streams.get(streamIndex).sendRequest(new GetCutPart(position, partIndex), response -> {
            if (response instanceof Response.Data data) {
                CutPart part = pool.copyPart(data.array(), data.offset(), data.length());
                if (!handleEvent(attempt, () -> onPart(attempt, streamIndex, partIndex, part, requestNs))) {
                    pool.recyclePart(part);
                }
            } else {
                handleEvent(attempt, () -> onFailure(attempt, response));
            }
        });
    }

    /** Returns false, without running {@code event}, if the download has ended. */
    private synchronized boolean handleEvent(Attempt attempt, Runnable event) {
        if (result.isDone()) {
            return false;
        }
        try {
            event.run();
            Cut cut = received.assembleCut();
            if (cut != null) {
                reportProgress();
                result.complete(cut);
            }
        } catch (MalformedDataException e) {
            dropReplica(attempt.replica.id, String.valueOf(e.getMessage()));
        }
        fillWindows();
        if (mayHedge) {
            attempts.values().forEach(this::hedgeOpenRequests);
        }
        return true;
    }

    private void onPart(Attempt attempt, int streamIndex, int partIndex, CutPart part, long requestNs) {
        unansweredIndexes.clear(partIndex);
        link.recordPart(part.length(), requestNs);
        if (isCurrent(attempt) && attempt.openIndexes.get(partIndex)) {
            attempt.openCounts[streamIndex]--;
            attempt.openIndexes.clear(partIndex);
            openIndexes.clear(partIndex);
        }
        if (partIndex == CutHeader.PART_INDEX) {
            CutHeader header = CutHeader.decode(part);
            received.deferKnownSections(header);
            attempt.partCount = header.getPartCount();
            totalPartCount = attempt.partCount;
            firstChunkIndex = header.getFirstPartIndex(CutSection.ROWS);
        }
        attempt.hasSentChunk |= partIndex >= firstChunkIndex;
        if (!received.addPart(partIndex, part, attempt.replica.id)) {
            dropReplica(attempt.replica.id, "part " + partIndex + " does not match its checksum");
        }
    }

    private void onManifest(Attempt attempt, Response response) {
        if (!(response instanceof Response.Data data)) {
            onFailure(attempt, response);
        } else if (received.getManifest() == null) {
            CutManifest manifest = CutManifest.decode(data.array(), data.offset(), data.length());
            if (manifest.getPosition() != position) {
                throw new MalformedDataException("the manifest is that of cut " + manifest.getPosition());
            }
            for (int replicaId : received.setManifest(manifest)) {
                dropReplica(replicaId, "a part does not match its checksum");
            }
            // Discarded parts no longer count, so that fetching them again is progress.
            highestReceivedCount = 0;
        }
    }

    private void onFailure(Attempt attempt, Response response) {
        if (!(response instanceof Response.Failure failure)) {
            throw new MalformedDataException("unexpected response " + response);
        }
        if (isFinal(failure)) {
            fail(failure.code(), failure.message());
        } else if (isCurrent(attempt)) {
            dropReplica(attempt.replica.id, failure);
            if (failures.values().stream().filter(CutDownload::isPermanent).count() == replicas.size()) {
                failDownload(failure.code(), "was refused");
            } else if (countHistoryConflicts() > replicas.size() / 2) {
                failDownload(ErrorCode.HISTORY_CONFLICT, "was refused");
            }
        }
    }

    /** Returns whether the log decides {@code failure}: the cut is not retained, or has the other format. */
    static boolean isFinal(Response.Failure failure) {
        return failure.code() == ErrorCode.CUT_NOT_FOUND
                || failure.code() == ErrorCode.CUT_EXPIRED
                || failure.code() == ErrorCode.FAILED_PRECONDITION;
    }

    private long countHistoryConflicts() {
        return failures.values().stream()
                .filter(failure -> failure.code() == ErrorCode.HISTORY_CONFLICT)
                .count();
    }

    /** A missing part is not permanent, because a damaged header may have overstated the part count. */
    private static boolean isPermanent(Response.Failure failure) {
        return !failure.code().isRetryable() && failure.code() != ErrorCode.NOT_FOUND;
    }

    private void dropReplica(int replicaId, String reason) {
        dropReplica(replicaId, new Response.Failure(ErrorCode.UNAVAILABLE, "replica " + replicaId + ": " + reason));
    }

    private void dropReplica(int replicaId, Response.Failure failure) {
        failures.put(replicaId, failure);
        Attempt attempt = attempts.remove(replicaId);
        if (attempt != null) {
            openIndexes.andNot(attempt.openIndexes);
            unansweredIndexes.andNot(attempt.openIndexes);
            askNextReplica();
        }
    }

    /** Deals the lowest missing indexes to the streams in turn, because replicas render in index order. */
    private void fillWindows() {
        int partIndex = findUnrequestedIndex(0);
        for (int depth = 1; depth <= WINDOW; depth++) {
            for (Attempt attempt : attempts.values()) {
                for (int streamIndex = 0; streamIndex < attempt.openCounts.length; streamIndex++) {
                    if (attempt.openCounts[streamIndex] < depth && partIndex < attempt.partCount) {
                        requestPart(attempt, streamIndex, partIndex);
                        partIndex = findUnrequestedIndex(partIndex + 1);
                    }
                }
            }
        }
    }

    /** Gives each idle stream the missing part that another replica will send last. No part is hedged twice. */
    private void hedgeOpenRequests(Attempt attempt) {
        for (int streamIndex = 0; streamIndex < attempt.openCounts.length; streamIndex++) {
            int partIndex = attempt.openCounts[streamIndex] == 0 && attempt.hasSentChunk && !link.isSlow()
                    ? findHedgeIndex(attempt)
                    : -1;
            if (partIndex >= 0) {
                hedgedIndexes.set(partIndex);
                requestPart(attempt, streamIndex, partIndex);
            }
        }
    }

    private int findHedgeIndex(Attempt attempt) {
        int index = openIndexes.previousSetBit(attempt.partCount - 1);
        while (index >= 0 && (attempt.openIndexes.get(index) || hedgedIndexes.get(index) || received.hasPart(index))) {
            index = openIndexes.previousSetBit(index - 1);
        }
        return index;
    }

    private int findUnrequestedIndex(int fromIndex) {
        int index = received.findMissingIndex(fromIndex);
        while (openIndexes.get(index)
                || received.isDeferred(index)
                || (link.isSlow() && unansweredIndexes.get(index))) {
            index = received.findMissingIndex(index + 1);
        }
        return index;
    }

    private boolean isCurrent(Attempt attempt) {
        return attempts.get(attempt.replica.id) == attempt;
    }

    private void failDownload(ErrorCode code, String outcome) {
        String causes = failures.values().stream()
                .map(failure -> "; " + failure.message())
                .collect(Collectors.joining());
        fail(code, "the download of cut " + position + " " + outcome + causes);
    }
}
