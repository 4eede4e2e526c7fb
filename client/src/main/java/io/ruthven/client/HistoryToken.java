package io.ruthven.client;

import io.ruthven.protocol.wire.Watermark;
import java.util.UUID;

/**
 * Identifies a history: all commands of one cluster up to one log position. A cluster contains that history unless a
 * restore or a rollback has replaced it. Store {@link #toString} with any state that was derived from the cluster.
 *
 * @param clusterId changes with each restore
 * @param position the last log position of the history
 * @param term the election term that logged {@code position}, which no other history of the cluster reuses
 * @see RuthvenClient#getHistoryToken
 * @see RuthvenClient#verifyHistory
 */
public record HistoryToken(UUID clusterId, long position, long term) {
    public HistoryToken {
        if (position < 0 || term < 0 || (position == 0) != (term == 0)) {
            throw new IllegalArgumentException(
                    "position " + position + " and term " + term + " must both be positive or both be 0");
        }
    }

    /**
     * Parses the result of {@link #toString}.
     *
     * @throws IllegalArgumentException if {@code text} has another format
     */
    public static HistoryToken parse(String text) {
        String[] fields = text.strip().split(":", -1);
        String message = "history token '" + text + "' does not have the format CLUSTER_ID:POSITION:TERM";
        if (fields.length != 3) {
            throw new IllegalArgumentException(message);
        }
        try {
            return new HistoryToken(UUID.fromString(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(message, e);
        }
    }

    Watermark toWatermark() {
        return new Watermark(position, term);
    }

    /** Returns {@code CLUSTER_ID:POSITION:TERM}, at most 76 ASCII characters. */
    @Override
    public String toString() {
        return clusterId + ":" + position + ":" + term;
    }
}
