package io.ruthven.kafka;

import io.ruthven.client.HistoryToken;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.ClusterIds;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletionException;

/** Compares stored progress with the history that a cluster has now. */
public final class HistoryCheck {
    /** An offline backup appends a checkpoint in the last term of the log. The old history has another command there. */
    private static final int APPENDED_POSITION_COUNT = 1;

    private HistoryCheck() {}

    /** Returns the last log position. Fails with {@link ErrorCode#HISTORY_CONFLICT} after a restore. */
    public static long fetchLastPosition(RuthvenClient client) {
        return client.query(new Query.Empty()).join().position();
    }

    /** Requires an earlier answer to {@code client}. */
    public static HistoryToken getToken(RuthvenClient client) {
        return Objects.requireNonNull(client.getHistoryToken());
    }

    /** Returns a token that covers {@code position}, which the client has seen, and no more if its term is the latest. */
    public static HistoryToken findTokenAt(RuthvenClient client, long position) {
        HistoryToken latest = getToken(client);
        return position < latest.position() && hasPosition(client, latest.clusterId(), position, latest.term())
                ? new HistoryToken(latest.clusterId(), position, latest.term())
                : latest;
    }

    /** Returns {@code progress} without the points that the cluster does not provably have. */
    public static Progress removeLostPoints(RuthvenClient client, Progress progress) {
        UUID clusterId = getToken(client).clusterId();
        List<ResumePoint> points = progress.points();
        int keptCount = 1;
        long uncertainEnd = 0;
        if (ClusterIds.haveSameLineage(clusterId, progress.clusterId())) {
            int margin = clusterId.equals(progress.clusterId()) ? 0 : APPENDED_POSITION_COUNT;
            keptCount = points.size();
            for (; keptCount > 1; keptCount--) {
                ResumePoint point = points.get(keptCount - 1);
                if (hasPosition(client, clusterId, point.position() + margin, point.term())) {
                    break;
                }
            }
            uncertainEnd = Math.max(
                    progress.uncertainEnd(),
                    keptCount < points.size() ? points.get(keptCount).offset() : 0);
        }
        return new Progress(progress.topicId(), clusterId, uncertainEnd, points.subList(0, keptCount));
    }

    private static boolean hasPosition(RuthvenClient client, UUID clusterId, long position, long term) {
        try {
            client.verifyHistory(new HistoryToken(clusterId, position, term)).join();
            return true;
        } catch (CompletionException e) {
            if (RequestFailedException.fromCause(e).getCode() != ErrorCode.HISTORY_CONFLICT) {
                throw e;
            }
            // Throws if the conflict is the client's own, because the cluster was replaced during this check.
            fetchLastPosition(client);
            return false;
        }
    }
}
