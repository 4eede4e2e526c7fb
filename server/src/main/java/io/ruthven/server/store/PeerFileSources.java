package io.ruthven.server.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** The replicas from which this one downloads files. The sequencer changes them, and any thread may read them. */
public final class PeerFileSources {
    private final int ownId;
    private final Function<Integer, FileSource> connector;
    private final Map<Integer, FileSource> sourcesById = new HashMap<>();
    private final CopyOnWriteArrayList<FileSource> sources = new CopyOnWriteArrayList<>();

    public PeerFileSources(int ownId, Function<Integer, FileSource> connector) {
        this.ownId = ownId;
        this.connector = connector;
    }

    /** Returns a list that follows every change. */
    public List<FileSource> getSources() {
        return sources;
    }

    public Function<Integer, FileSource> getConnector() {
        return connector;
    }

    /** Uses each of {@code replicaIds} except this replica. */
    public void usePeers(List<Integer> replicaIds) {
        useSources(replicaIds.stream()
                .filter(id -> id != ownId)
                .map(id -> sourcesById.computeIfAbsent(id, connector))
                .toList());
    }

    public void useSources(List<FileSource> current) {
        sources.addAllAbsent(current);
        sources.retainAll(current);
    }
}
