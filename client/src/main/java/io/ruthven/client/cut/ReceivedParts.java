package io.ruthven.client.cut;

import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.PartPool;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The parts of one download. Those that arrive before the manifest are checked when it arrives. Not thread-safe. */
final class ReceivedParts {
    private static final int NO_REPLICA = 0;

    private record Entry(CutPart part, int replicaId) {}

    private final PartPool pool;
    private final SortedMap<Integer, Entry> entries = new TreeMap<>();
    private final BitSet presentIndexes = new BitSet();
    private @Nullable CutManifest manifest;
    private Map<Integer, List<CutPart>> knownPartsByLength = Map.of();

    ReceivedParts(PartPool pool) {
        this.pool = pool;
    }

    @Nullable
    CutManifest getManifest() {
        return manifest;
    }

    /** Sets parts that the client already holds, of which the cut may contain any. */
    void setKnownParts(List<CutPart> parts) {
        knownPartsByLength = parts.stream().collect(Collectors.groupingBy(CutPart::length));
    }

    /** Returns whether only the manifest can tell which parts are missing. */
    boolean needsManifest() {
        return manifest == null && !knownPartsByLength.isEmpty();
    }

    /** Counts the parts and the manifest. */
    int countReceived() {
        return entries.size() + (manifest == null ? 0 : 1);
    }

    int getPartCount() {
        return entries.size();
    }

    boolean hasPart(int index) {
        return presentIndexes.get(index);
    }

    int findMissingIndex(int fromIndex) {
        return presentIndexes.nextClearBit(fromIndex);
    }

    /** Takes ownership of {@code part}, and returns false if it contradicts the manifest. */
    boolean addPart(int index, CutPart part, int replicaId) {
        boolean isValid = manifest == null || manifest.matchesPart(index, part);
        if (isValid && entries.putIfAbsent(index, new Entry(part, replicaId)) == null) {
            presentIndexes.set(index);
        } else {
            pool.recyclePart(part);
        }
        return isValid;
    }

    /** Discards the parts that contradict {@code confirmed}, and returns the replicas that sent them. */
    List<Integer> setManifest(CutManifest confirmed) {
        manifest = confirmed;
        SortedMap<Integer, Entry> unchecked = new TreeMap<>(entries);
        entries.clear();
        presentIndexes.clear();
        List<Integer> faultyReplicaIds = new ArrayList<>();
        unchecked.forEach((index, entry) -> {
            if (!addPart(index, entry.part, entry.replicaId)) {
                faultyReplicaIds.add(entry.replicaId);
            }
        });
        for (int index = 0; index < confirmed.getPartCount(); index++) {
            for (CutPart part : knownPartsByLength.getOrDefault(confirmed.getPartLength(index), List.of())) {
                addPart(index, part, NO_REPLICA);
            }
        }
        return faultyReplicaIds;
    }

    /** Returns the verified cut, which then owns the parts, or null if anything is missing. */
    @Nullable
    Cut assembleCut() {
        if (manifest == null || entries.size() < manifest.getPartCount()) {
            return null;
        }
        return new Cut(manifest, entries.values().stream().map(Entry::part).toList(), pool);
    }
}
