package io.ruthven.simulator.model;

import io.ruthven.protocol.command.MarksChunk;
import io.ruthven.protocol.command.Result;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Which marks versions are committed, loaded and live. The workload's versions have one chunk each. */
final class MarksModel {
    private static final int MAX_LOADED_COUNT = 16;

    private final Book book;
    private final Map<String, Long> stagedPositions = new HashMap<>();
    private final Map<String, Long> commitPositions = new HashMap<>();

    /** Has a key for each loaded version. */
    private final Map<String, Long> lastUsePositions = new HashMap<>();

    private final NavigableMap<Long, String> liveVersionsByPosition = new TreeMap<>(Map.of(0L, ""));
    private boolean hasUndatedVersion;

    MarksModel(Book book) {
        this.book = book;
    }

    /** Returns an empty string before the first version. */
    String getLiveVersionAt(long position) {
        return Objects.requireNonNull(liveVersionsByPosition.floorEntry(position))
                .getValue();
    }

    String getLiveVersion() {
        return getLiveVersionAt(book.position);
    }

    boolean isLoaded(String version) {
        return lastUsePositions.containsKey(version);
    }

    Result stageChunk(MarksChunk chunk) {
        Long committed = findCommitPosition(chunk.version());
        if (committed != null) {
            return Result.ofDuplicate(committed);
        }
        if (chunk.marks().stream().anyMatch(mark -> book.retiredIds.contains(mark.instrumentId()))) {
            return ReferenceModel.REJECTED;
        }
        stagedPositions.put(chunk.version(), book.position);
        return Result.ofApplied(book.position);
    }

    /** The workload's dated versions have one as-of time, before every log time. */
    Result commitVersion(String version, boolean isDated) {
        Long committed = findCommitPosition(version);
        if (committed != null) {
            return Result.ofDuplicate(committed);
        }
        if (stagedPositions.remove(version) == null) {
            return ReferenceModel.REJECTED;
        }
        commitPositions.put(version, book.position);
        if (!isDated || !hasUndatedVersion) {
            liveVersionsByPosition.put(book.position, version);
        }
        hasUndatedVersion |= !isDated;
        loadVersion(version);
        return Result.ofApplied(book.position);
    }

    /** Marks of version 1 count as loaded at the last of {@code endOfDayPositions} before them, or else before any time. */
    void activateVersion3(Collection<Long> endOfDayPositions) {
        long livePosition = commitPositions.getOrDefault(getLiveVersion(), 0L);
        hasUndatedVersion = endOfDayPositions.stream().anyMatch(position -> position < livePosition);
    }

    void recordUse(String version) {
        if (isLoaded(version) && !book.isVersion1()) {
            loadVersion(version);
        }
    }

    void loadVersion(String version) {
        lastUsePositions.put(version, book.position);
        if (!book.isVersion1()) {
            lastUsePositions.entrySet().stream()
                    .filter(entry -> !entry.getKey().equals(getLiveVersion()))
                    .map(Map.Entry::getValue)
                    .sorted(Collections.reverseOrder())
                    .skip(MAX_LOADED_COUNT - 2)
                    .findFirst()
                    .ifPresent(this::unloadVersionsBefore);
        }
    }

    /** The effect of closing a date whose predecessor was pinned at {@code position}. */
    void discardBefore(long position) {
        unloadVersionsBefore(position);
        stagedPositions.values().removeIf(staged -> staged < position && !book.isVersion1());
    }

    private void unloadVersionsBefore(long position) {
        lastUsePositions
                .entrySet()
                .removeIf(
                        entry -> entry.getValue() < position && !entry.getKey().equals(getLiveVersion()));
    }

    /** Version 1 lets a client load an unloaded version again. */
    private @Nullable Long findCommitPosition(String version) {
        return book.isVersion1() && !isLoaded(version) ? null : commitPositions.get(version);
    }
}
