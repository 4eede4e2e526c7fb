package io.ruthven.state.client;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The clients whose commands are skipped, because one of theirs, or the original of one of their copies, needed a missing row. */
public final class DeferredClients {
    /** Stands for all submissions without a client ID. */
    public static final long ANONYMOUS_CLIENT_ID = 0;

    /** The first skipped position of a client that is not deferred. */
    public static final long NO_POSITION = Long.MAX_VALUE;

    /** By client ID. The value is 0 for a client that an earlier log entry has deferred. */
    private final NavigableMap<Long, Long> firstSkippedPositions = new TreeMap<>();

    public boolean isEmpty() {
        return firstSkippedPositions.isEmpty();
    }

    public List<Long> listClientIds() {
        return List.copyOf(firstSkippedPositions.keySet());
    }

    /** Returns the position from which the commands of the client in the current log entry are skipped. */
    public long getFirstSkippedPosition(long clientId) {
        return isEmpty() ? NO_POSITION : firstSkippedPositions.getOrDefault(clientId, NO_POSITION);
    }

    public void resumeClient(long clientId) {
        firstSkippedPositions.remove(clientId);
    }

    public void resumeAllClients() {
        firstSkippedPositions.clear();
    }

    void beginEntry() {
        if (!isEmpty()) {
            firstSkippedPositions.replaceAll((clientId, position) -> 0L);
        }
    }

    void deferClient(long clientId, long position) {
        firstSkippedPositions.merge(clientId, position, Math::min);
    }

    void copyTo(DeferredClients target) {
        target.firstSkippedPositions.putAll(firstSkippedPositions);
    }

    void encode(ByteWriter writer) {
        writer.writeList(firstSkippedPositions.keySet(), (clientId, output) -> output.writeLong(clientId));
    }

    void decode(ByteReader reader) {
        reader.readList(ByteReader::readLong).forEach(clientId -> deferClient(clientId, 0));
    }
}
