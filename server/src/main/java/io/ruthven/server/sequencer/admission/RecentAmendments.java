package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.Trade;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** This leader's latest cancels, corrections and reversals, which a lookup in the applied state may have missed. */
final class RecentAmendments {
    private static final int MAX_DECIDED_COUNT = 1 << 14;

    private static final class Entry {
        final FillId originalId;
        final long entryNumber;

        /** The amendment is at or below this log position. */
        long maxPosition = Long.MAX_VALUE;

        Entry(FillId originalId, long entryNumber) {
            this.originalId = originalId;
            this.entryNumber = entryNumber;
        }
    }

    private final UnappliedCommands amendments = new UnappliedCommands();
    private final UnappliedCommands reversals = new UnappliedCommands();
    private final ArrayDeque<Entry> undecided = new ArrayDeque<>();
    private final ArrayDeque<Entry> decided = new ArrayDeque<>();
    private final Map<FillId, Entry> latestByOriginalId = new HashMap<>();

    /** No forgotten amendment is above this position. */
    private long forgottenPosition;

    /** Records a command that enters the entry with {@code entryNumber}. */
    void addCommand(@Nullable Command command, long entryNumber) {
        if (command instanceof Group group) {
            group.members().forEach(member -> addCommand(member, entryNumber));
        } else if (command instanceof Reversal) {
            reversals.recordAdmission(entryNumber);
        } else if (command instanceof Amendment amendment) {
            amendments.recordAdmission(entryNumber);
            Entry entry = new Entry(amendment.originalId(), entryNumber);
            undecided.add(entry);
            latestByOriginalId.put(entry.originalId, entry);
        }
    }

    /** Reports that the entries through {@code entryNumber} have applied at or below {@code position}. */
    void recordDecision(long entryNumber, long position) {
        amendments.recordDecision(entryNumber, position);
        reversals.recordDecision(entryNumber, position);
        while (!undecided.isEmpty() && undecided.element().entryNumber <= entryNumber) {
            undecided.element().maxPosition = position;
            decided.add(undecided.remove());
        }
        while (decided.size() > MAX_DECIDED_COUNT) {
            Entry oldest = decided.remove();
            latestByOriginalId.remove(oldest.originalId, oldest);
            forgottenPosition = oldest.maxPosition;
        }
    }

    /** Returns whether any amendment or reversal is undecided, or may be above {@code position}. */
    boolean mayBeMissedAt(long position) {
        return amendments.mayBeMissedAt(position) || reversals.mayBeMissedAt(position);
    }

    /** Returns whether a command that is undecided or above {@code position} may change the reason of the duplicate {@code command}. */
    boolean mayChangeReasonAfter(@Nullable Command command, long position) {
        if (command instanceof Group group) {
            return group.members().stream().anyMatch(member -> mayChangeReasonAfter(member, position));
        }
        // A cancel may name any correction of a fill.
        return (command instanceof Trade ? amendments : reversals).mayBeMissedAt(position);
    }

    /** Returns false only for fills that no amendment names which is undecided or above {@code position}. */
    boolean mayBeAmendedAfter(@Nullable Command command, long position) {
        if (command instanceof Group group) {
            return group.members().stream().anyMatch(member -> mayBeAmendedAfter(member, position));
        }
        if (position < forgottenPosition || !(command instanceof Fill fill)) {
            return true;
        }
        Entry entry = latestByOriginalId.get(fill.id());
        return entry != null && position < entry.maxPosition;
    }
}
