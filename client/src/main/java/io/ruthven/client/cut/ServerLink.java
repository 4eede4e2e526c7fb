package io.ruthven.client.cut;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The use of one server by one {@link PieceDownload}: its open requests, and the pieces that it may send. Not thread-safe. */
final class ServerLink {
    /** Requests per stream: about 1 MB, which covers the bandwidth-delay product of a data center link. */
    static final int MAX_WINDOW = 8;

    private static final int MIN_WINDOW = 2;

    /**
     * Requests to all shard servers together. More overflow the queue before the receiver, and a fifth of the bytes are
     * then retransmitted; see journal/design/download-window.md.
     */
    private static final int SHARED_WINDOW = 28;

    /** A distant server gets one request per stream for each such part of its round trip. */
    private static final long LATENCY_PER_REQUEST_NS = 2_000_000;

    private final int serverId;
    private final List<? extends CutStream> streams;
    private final int[] openCounts;
    private final Set<PartRequest> openRequests = new LinkedHashSet<>();

    /** The pieces that may have an unrequested part, in the order in which this server renders them. */
    private final NavigableSet<PieceTransfer> candidates;

    private final int minWindow;
    private long latencyNs;
    private int streamCursor;

    /** {@code minWindow} is the number of open requests per stream, unless the server is distant. */
    ServerLink(int serverId, List<? extends CutStream> streams, int minWindow) {
        this.minWindow = minWindow;
        this.serverId = serverId;
        this.streams = streams;
        openCounts = new int[streams.size()];
        candidates = new TreeSet<>(Comparator.comparingInt(
                        (PieceTransfer transfer) -> transfer.getSources().getRank(serverId))
                .thenComparingInt(PieceTransfer::getPieceIndex));
    }

    /** Returns the window of each of {@code streamCount} streams that send to one receiver at the same time. */
    static int divideWindow(int streamCount) {
        return Math.max(MIN_WINDOW, Math.min(MAX_WINDOW, SHARED_WINDOW / Math.max(1, streamCount)));
    }

    int getServerId() {
        return serverId;
    }

    CutStream getStream(int index) {
        return streams.get(index);
    }

    /** Returns each stream in turn, so that a request after a stall avoids the stalled connection. */
    CutStream selectNextStream() {
        return streams.get(streamCursor++ % streams.size());
    }

    /** Returns how long the last part took. */
    long getLatencyNs() {
        return latencyNs;
    }

    void setLatencyNs(long lastLatencyNs) {
        latencyNs = lastLatencyNs;
    }

    /** Returns the open requests, oldest first. */
    Collection<PartRequest> getOpenRequests() {
        return openRequests;
    }

    boolean hasIdleStream() {
        return openCounts[findLeastBusyStream()] == 0;
    }

    boolean hasRequest(PieceTransfer transfer, int partIndex) {
        return openRequests.stream()
                .anyMatch(open -> open.transfer == transfer && open.partIndex == partIndex && open.isCurrent());
    }

    void addCandidate(PieceTransfer transfer) {
        if (transfer.isReady(serverId)) {
            candidates.add(transfer);
        }
    }

    /** Returns the first piece that has an unrequested part, or null if there is none or all windows are full. */
    @Nullable
    PieceTransfer findNextPiece() {
        while (!candidates.isEmpty() && hasRoom(findLeastBusyStream())) {
            PieceTransfer first = candidates.first();
            if (first.isReady(serverId) && first.findUnrequestedIndex(serverId) >= 0) {
                return first;
            }
            candidates.remove(first);
        }
        return null;
    }

    PartRequest openRequest(PieceTransfer transfer, int partIndex, long nowNs) {
        PartRequest request = new PartRequest(transfer, partIndex, findLeastBusyStream(), nowNs);
        openCounts[request.streamIndex]++;
        openRequests.add(request);
        transfer.openRequest(partIndex);
        return request;
    }

    /** Returns false if the request was already answered or given up. */
    boolean closeRequest(PartRequest request) {
        if (!openRequests.remove(request)) {
            return false;
        }
        openCounts[request.streamIndex]--;
        if (request.isCurrent()) {
            request.transfer.closeRequest(request.partIndex);
        }
        return true;
    }

    private boolean hasRoom(int streamIndex) {
        long latencyWindow = streams.get(streamIndex).getMinLatencyNs() / LATENCY_PER_REQUEST_NS;
        return openCounts[streamIndex] < Math.max(minWindow, Math.min(MAX_WINDOW, latencyWindow));
    }

    private int findLeastBusyStream() {
        int best = 0;
        for (int index = 1; index < openCounts.length; index++) {
            best = openCounts[index] < openCounts[best] ? index : best;
        }
        return best;
    }
}
