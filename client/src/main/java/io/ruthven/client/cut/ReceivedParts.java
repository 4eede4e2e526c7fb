package io.ruthven.client.cut;

import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.protocol.cut.CutManifest;
import io.ruthven.protocol.cut.CutPart;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.protocol.cut.PartPool;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The parts of one download. Those that arrive before the manifest are checked when it arrives. Not thread-safe. */
final class ReceivedParts {
    private static final int NO_REPLICA = 0;

    private record Entry(CutPart part, int replicaId) {}

    private final PartPool pool;
    private final SortedMap<Integer, Entry> entries = new TreeMap<>();
    private final BitSet presentIndexes = new BitSet();
    private @Nullable CutManifest manifest;
    private KnownParts knownParts = KnownParts.NONE;

    /** The known parts, once they are rendered. */
    private @Nullable List<CutPart> availableParts;

    /** The parts of which only the manifest can tell whether they are known. */
    private final BitSet deferredIndexes = new BitSet();

    ReceivedParts(PartPool pool) {
        this.pool = pool;
    }

    @Nullable
    CutManifest getManifest() {
        return manifest;
    }

    void setKnownParts(KnownParts parts) {
        knownParts = parts;
    }

    void setAvailableParts(List<CutPart> parts) {
        availableParts = parts;
        if (manifest != null) {
            addKnownParts(manifest, parts);
        }
    }

    void deferKnownSections(CutHeader header) {
        for (CutSection section : CutSection.values()) {
            if (knownParts.mayContainSection(section, header)) {
                int firstIndex = header.getFirstPartIndex(section);
                deferredIndexes.set(firstIndex, firstIndex + header.countParts(section));
            }
        }
    }

    boolean isDeferred(int index) {
        return (manifest == null || availableParts == null) && deferredIndexes.get(index);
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
        if (availableParts != null) {
            addKnownParts(confirmed, availableParts);
        }
        return faultyReplicaIds;
    }

    private void addKnownParts(CutManifest confirmed, List<CutPart> parts) {
        Map<ByteBuffer, CutPart> partsByDigest = new HashMap<>();
        parts.forEach(part -> partsByDigest.put(ByteBuffer.wrap(part.digest()), part));
        for (int index = 0; index < confirmed.getPartCount() && !partsByDigest.isEmpty(); index++) {
            CutPart part = partsByDigest.remove(confirmed.getPartDigest(index));
            if (part != null) {
                addPart(index, part, NO_REPLICA);
            }
        }
        partsByDigest.values().forEach(pool::recyclePart);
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
