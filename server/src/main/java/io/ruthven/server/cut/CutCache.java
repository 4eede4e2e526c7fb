package io.ruthven.server.cut;

import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.Clock;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts by position. Any thread may look one up; only the sequencer removes. A reader never prevents an eviction. */
final class CutCache {
    /** A cut with rows that is unused for this long gives its arrays to the next one, so periodic cuts allocate nothing. */
    private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    /** Cuts of this total size are cheaper to keep than to rebuild, however long they are idle. */
    private static final long IDLE_RETAINED_BYTES = 8 << 20;

    private final ConcurrentMap<Long, CachedCut> cuts = new ConcurrentSkipListMap<>();
    private final CutSettings settings;
    private final Clock clock;

    CutCache(CutSettings settings, Clock clock) {
        this.settings = settings;
        this.clock = clock;
    }

    /** Returns the entry for {@code position}, and passes it to {@code onCreated} if it is new. */
    CachedCut getOrCreate(long position, Consumer<CachedCut> onCreated) {
        CachedCut cut = cuts.get(position);
        if (cut == null) {
            CachedCut created = new CachedCut(position);
            cut = cuts.putIfAbsent(position, created);
            if (cut == null) {
                cut = created;
                onCreated.accept(created);
            }
        }
        cut.lastUsedNs = clock.getMonotonicNs();
        return cut;
    }

    @Nullable
    CachedCut findCut(long position) {
        return cuts.get(position);
    }

    List<CachedCut> listCutsInProgress() {
        return cuts.values().stream()
                .filter(cut -> cut.renderStarted && !cut.isConfirmed())
                .toList();
    }

    /** Removes {@code cut} and fails the requests that wait for it. */
    void removeCut(CachedCut cut, RequestFailedException cause) {
        if (cuts.remove(cut.position, cut)) {
            cut.rendered.completeExceptionally(cause);
            cut.confirmedResult.completeExceptionally(cause);
            if (!cut.rendered.isCompletedExceptionally()) {
                cut.rendered.join().release();
            }
        }
    }

    /** Evicts confirmed cuts, least recently used first, to leave {@code reservedBytes} for the cuts in progress. */
    void evictCuts(long reservedBytes) {
        long nowNs = clock.getMonotonicNs();
        record Candidate(CachedCut cut, long idleNs) {}
        List<Candidate> candidates = cuts.values().stream()
                .filter(CachedCut::isConfirmed)
                .map(cut -> new Candidate(cut, nowNs - cut.lastUsedNs))
                .sorted(Comparator.comparingLong(Candidate::idleNs).reversed())
                .toList();
        int cutCount = candidates.size();
        long byteCount = candidates.stream()
                .mapToLong(candidate -> candidate.cut.getByteCount())
                .sum();
        for (Candidate candidate : candidates) {
            boolean isIdle =
                    candidate.cut.hasRows() && candidate.idleNs > IDLE_TIMEOUT_NS && byteCount > IDLE_RETAINED_BYTES;
            if (isIdle
                    || cutCount >= settings.maxCachedCuts()
                    || byteCount + reservedBytes > settings.maxCacheBytes()) {
                cutCount--;
                byteCount -= candidate.cut.getByteCount();
                cuts.remove(candidate.cut.position);
                candidate.cut.rendered.join().release();
            }
        }
    }
}
