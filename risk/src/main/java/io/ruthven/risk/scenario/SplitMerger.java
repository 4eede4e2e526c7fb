package io.ruthven.risk.scenario;

import io.ruthven.risk.scenario.SplitHistory.Entry;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Completes the splits of a cut with those that were booked after it, and with a user's list. */
public final class SplitMerger {
    private final SplitHistory cutSplits;
    private final Map<Integer, List<Entry>> splitsByInstrumentId = new TreeMap<>();
    private final Map<Integer, String> retiredSymbols;
    private final Set<Integer> unlistedIds;
    /** The instruments for which two lists may describe either one split or two. */
    private final Set<Integer> ambiguousIds = new HashSet<>();

    private Map<Integer, List<Entry>> laterSplitsByInstrumentId = Map.of();
    private @Nullable LocalDate marksDate;
    private boolean isKnown;
    private boolean hasLaterSplits;

    public SplitMerger(SplitHistory cutSplits) {
        this.cutSplits = cutSplits;
        cutSplits.entries().forEach(split -> getSplits(split.instrumentId()).add(split));
        retiredSymbols = new HashMap<>(cutSplits.retiredSymbols());
        unlistedIds = new HashSet<>(cutSplits.unlistedIds());
        isKnown = cutSplits.isKnown();
        marksDate = cutSplits.marksDate();
    }

    public boolean lacksMarksDate() {
        return marksDate == null;
    }

    public void setMarksDate(@Nullable LocalDate date) {
        marksDate = date;
    }

    /**
     * Call it before {@link #addFile}.
     *
     * @param laterSplits those in force that were booked after the cut
     * @param reversedIds the instruments with a split that the cut has and that was reversed after it
     */
    public void addLaterSplits(List<Entry> laterSplits, Set<Integer> reversedIds) {
        hasLaterSplits = true;
        laterSplitsByInstrumentId = new SplitHistory(true, laterSplits).groupByInstrumentId();
        for (Entry split : laterSplits) {
            List<Entry> splits = getSplits(split.instrumentId());
            if (!hasTerms(splits, split)) {
                splits.add(split.withApplied(false));
                if (reversedIds.contains(split.instrumentId())) {
                    ambiguousIds.add(split.instrumentId());
                }
            }
        }
    }

    public void addFile(SplitHistory.SplitFile file) {
        SplitHistory listed = file.history();
        listed.groupByInstrumentId().forEach((instrumentId, splits) -> {
            if (file.declaredIds().contains(instrumentId) && splits.stream().anyMatch(Entry::isApplied)) {
                replaceSplits(instrumentId, splits);
                ambiguousIds.remove(instrumentId);
            } else if (!cutSplits.isKnown() || unlistedIds.contains(instrumentId)) {
                List<Entry> laterSplits = laterSplitsByInstrumentId.getOrDefault(instrumentId, List.of());
                replaceSplits(
                        instrumentId,
                        splits.stream()
                                .map(split -> split.withApplied(split.isApplied() && !hasExDate(laterSplits, split)))
                                .toList());
            } else {
                addUnbookedSplits(instrumentId, splits);
            }
        });
        // A complete list that omits an instrument states that it had no split.
        unlistedIds.clear();
        unlistedIds.addAll(listed.unlistedIds());
        retiredSymbols.putAll(listed.retiredSymbols());
        isKnown = true;
        hasLaterSplits |= listed.hasLaterSplits();
    }

    public SplitHistory toHistory() {
        Set<Integer> unknownIds = new HashSet<>(unlistedIds);
        unknownIds.addAll(ambiguousIds);
        return new SplitHistory(
                isKnown,
                splitsByInstrumentId.values().stream().flatMap(List::stream).toList(),
                unknownIds,
                retiredSymbols,
                hasLaterSplits,
                marksDate);
    }

    private void replaceSplits(int instrumentId, List<Entry> listed) {
        List<Entry> splits = new ArrayList<>(listed);
        laterSplitsByInstrumentId.getOrDefault(instrumentId, List.of()).stream()
                .filter(split -> !hasExDate(listed, split))
                .forEach(split -> splits.add(split.withApplied(false)));
        splitsByInstrumentId.put(instrumentId, splits);
    }

    /** The bookings decide what the quantities have, so they lack a split that only the file lists. */
    private void addUnbookedSplits(int instrumentId, List<Entry> listed) {
        List<Entry> booked = getSplits(instrumentId);
        boolean omitsBookedSplit = booked.stream().anyMatch(split -> !hasExDate(listed, split));
        for (Entry split : listed) {
            if (!hasExDate(booked, split)) {
                booked.add(split.withApplied(false));
                if (omitsBookedSplit && split.isApplied()) {
                    ambiguousIds.add(instrumentId);
                }
            } else if (!hasTerms(booked, split)) {
                ambiguousIds.add(instrumentId);
            }
        }
    }

    private List<Entry> getSplits(int instrumentId) {
        return splitsByInstrumentId.computeIfAbsent(instrumentId, id -> new ArrayList<>());
    }

    private static boolean hasExDate(List<Entry> splits, Entry split) {
        return splits.stream().anyMatch(other -> other.exDate().equals(split.exDate()));
    }

    private static boolean hasTerms(List<Entry> splits, Entry split) {
        return splits.stream()
                .anyMatch(other -> other.exDate().equals(split.exDate()) && other.getRatio() == split.getRatio());
    }
}
