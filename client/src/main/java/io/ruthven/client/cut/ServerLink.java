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
    private static final int WINDOW = 8;

    private final int serverId;
    private final List<? extends CutStream> streams;
    private final int[] openCounts;
    private final Set<PartRequest> openRequests = new LinkedHashSet<>();

    /** The pieces that may have an unrequested part, in the order in which this server renders them. */
    private final NavigableSet<PieceTransfer> candidates;

    private long latencyNs;
    private int streamCursor;

    ServerLink(int serverId, List<? extends CutStream> streams) {
        this.serverId = serverId;
        this.streams = streams;
        openCounts = new int[streams.size()];
        candidates = new TreeSet<>(Comparator.comparingInt(
                        (PieceTransfer transfer) -> transfer.getSources().getRank(serverId))
                .thenComparingInt(PieceTransfer::getPieceIndex));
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
        while (!candidates.isEmpty() && openCounts[findLeastBusyStream()] < WINDOW) {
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

    private int findLeastBusyStream() {
        int best = 0;
        for (int index = 1; index < openCounts.length; index++) {
            best = openCounts[index] < openCounts[best] ? index : best;
        }
        return best;
    }
}
