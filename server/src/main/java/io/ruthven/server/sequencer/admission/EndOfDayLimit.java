package io.ruthven.server.sequencer.admission;

import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.cut.CutSection;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.storage.file.CorruptFileException;

/** Keeps the leader from logging the pin of an end-of-day cut in format 1 if that format cannot hold it. */
final class EndOfDayLimit {
    /** For the header, sources, exchange rates, and the commands that are admitted but not yet applied. */
    private static final int RESERVED_PART_COUNT = 100;

    private EndOfDayLimit() {}

    /** Gives such a pin, which is always the last command of its batch, an early result. */
    static void rejectOversizedPin(SubmittedBatch batch, StateMachine state, int maxPartCount) {
        int index = batch.commands.getCommandCount() - 1;
        if (batch.namesMarks()
                && !batch.commands.hasEarlyResult(index)
                && batch.commands.getCommand(index) instanceof PinEndOfDay pin
                && pin.formatVersion() == CreateCut.FORMAT_VERSION
                && !state.isSharded()
                && estimatePartCount(state) > maxPartCount
                && !isRepeated(pin, state)) {
            batch.commands.setEarlyResult(index, Result.ofRejected(Reason.CUT_TOO_LARGE));
        }
    }

    private static int estimatePartCount(StateMachine state) {
        ReferenceCatalog reference = state.getReferenceData();
        int instrumentCount = reference.getInstruments().size();
        return RESERVED_PART_COUNT
                + CutSection.ROWS.countParts(state.getPositions().countRows())
                + CutSection.ACCOUNTS.countParts(reference.getAccountIds().getIdCount())
                + CutSection.INSTRUMENTS.countParts(instrumentCount)
                + CutSection.MARKS.countParts(instrumentCount);
    }

    /** A job that pinned its cut while the book was smaller can still finish. */
    private static boolean isRepeated(PinEndOfDay pin, StateMachine state) {
        try {
            return state.getCuts().findCutByRequestId(pin.requestId()) != null
                    || (!pin.restate() && state.getCuts().findEndOfDay(pin.tradeDate()) != null);
        } catch (CorruptFileException e) {
            // An unreadable catalog must not stop the leader.
            return false;
        }
    }
}
