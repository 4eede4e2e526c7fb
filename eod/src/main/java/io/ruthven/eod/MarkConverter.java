package io.ruthven.eod;

import io.ruthven.client.history.HistoryClient;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.UnitRatio;
import io.ruthven.protocol.history.HistoryEntry;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Converts the marks of a cut, which are in the units at its position, to the units without some of its bookings. */
final class MarkConverter {
    private final JobContext context;
    private final Map<FillId, Split> undoneSplits = new HashMap<>();

    /** The originals of the undone reversals, unless they are undone themselves. */
    private final Set<FillId> restoredIds = new HashSet<>();

    private long firstSplitPosition = Long.MAX_VALUE;

    MarkConverter(JobContext context) {
        this.context = context;
    }

    /** Takes back the change of units that {@code entry} made, if any. Entries arrive in log order. */
    void undoEntry(HistoryEntry entry) {
        if (entry.continuation()) {
            return;
        }
        if (entry.command() instanceof Split split) {
            undoneSplits.put(split.id(), split);
            firstSplitPosition = Math.min(firstSplitPosition, entry.position());
        } else if (entry.command() instanceof Reversal reversal && undoneSplits.remove(reversal.originalId()) == null) {
            restoredIds.add(reversal.originalId());
        }
    }

    /** Omits a mark whose units are unknown. */
    List<Mark> convertMarks(List<Mark> marks) {
        Map<Integer, UnitRatio> ratios = new HashMap<>();
        for (Split split : undoneSplits.values()) {
            ratios.put(
                    split.instrumentId(),
                    ratios.getOrDefault(split.instrumentId(), UnitRatio.IDENTITY)
                            .withSplit(split));
        }
        Set<Integer> omittedIds = findRestoredSplitInstruments();
        if (!ratios.isEmpty() && hasVersion1Split()) {
            omittedIds.addAll(ratios.keySet());
        }
        return marks.stream()
                .filter(mark -> !omittedIds.contains(mark.instrumentId()))
                .flatMap(mark -> {
                    UnitRatio ratio = ratios.get(mark.instrumentId());
                    return ratio == null ? Stream.of(mark) : ratio.restoreMark(mark).stream();
                })
                .toList();
    }

    /** A cut does not show on which side of a reversed split its mark was observed. */
    private Set<Integer> findRestoredSplitInstruments() {
        return restoredIds.isEmpty()
                ? new HashSet<>()
                : context.awaiter().await(context.client().listRemovedSplits()).value().stream()
                        .map(BookedAction::action)
                        .filter(split -> restoredIds.contains(split.id()))
                        .map(Split::instrumentId)
                        .collect(Collectors.toCollection(HashSet::new));
    }

    /** State machine version 1 does not convert marks. */
    private boolean hasVersion1Split() {
        HistoryClient history = context.openHistory();
        int activeVersion = history.findActiveVersion()
                .orElseThrow(() -> new EndOfDayException("no replica reports its state machine version"));
        return activeVersion == 1 || history.getActivationPosition() >= firstSplitPosition;
    }
}
