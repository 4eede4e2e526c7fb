package io.ruthven.server.sequencer;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Reversal;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A filter of the fills that this leader's latest cancels and corrections name. It has false positives only. */
final class RecentAmendments {
    private static final int HASH_BIT_COUNT = 22;
    private static final int GENERATION_SIZE = 1 << 14;
    private static final long UNDECIDED = Long.MAX_VALUE;

    private final UnappliedCommands unapplied = new UnappliedCommands();
    private BitSet current = new BitSet();
    private BitSet previous = new BitSet();
    private int currentCount;

    /** No amendment of {@link #previous} is in a later entry, or above that position. */
    private long previousEntryNumber;

    private long previousPosition;

    /** No forgotten amendment is above this position. */
    private long forgottenPosition;

    /** Records a command that enters the entry with {@code entryNumber}. */
    void addCommand(@Nullable Command command, long entryNumber) {
        if (command instanceof Group group) {
            group.members().forEach(member -> addCommand(member, entryNumber));
        } else if (command instanceof Reversal) {
            unapplied.recordAdmission(entryNumber);
        } else if (command instanceof Amendment amendment) {
            unapplied.recordAdmission(entryNumber);
            current.set(computeBitIndex(amendment.originalId()));
            if (++currentCount >= GENERATION_SIZE && previousPosition != UNDECIDED) {
                startGeneration(entryNumber);
            }
        }
    }

    /** Reports that the entries through {@code entryNumber} have applied at or below {@code position}. */
    void recordDecision(long entryNumber, long position) {
        unapplied.recordDecision(entryNumber, position);
        if (previousPosition == UNDECIDED && entryNumber >= previousEntryNumber) {
            previousPosition = position;
        }
    }

    /** Returns whether any amendment or reversal is undecided, or may be above {@code position}. */
    boolean mayBeMissedAt(long position) {
        return unapplied.mayBeMissedAt(position);
    }

    /** Returns false only for a fill that no amendment names which is undecided or above {@code position}. */
    boolean mayBeAmendedAfter(@Nullable Command command, long position) {
        if (position < forgottenPosition || !(command instanceof Fill fill)) {
            return true;
        }
        int bitIndex = computeBitIndex(fill.id());
        return current.get(bitIndex) || previous.get(bitIndex);
    }

    private void startGeneration(long entryNumber) {
        BitSet reused = previous;
        reused.clear();
        previous = current;
        current = reused;
        currentCount = 0;
        forgottenPosition = previousPosition;
        previousEntryNumber = entryNumber;
        previousPosition = UNDECIDED;
    }

    private static int computeBitIndex(FillId id) {
        return (id.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - HASH_BIT_COUNT);
    }
}
