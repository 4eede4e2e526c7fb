package io.ruthven.state;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.FillView;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.state.booking.HistoryRecorder;
import io.ruthven.state.cut.CutSource;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryRecord;
import org.jspecify.annotations.Nullable;

/**
 * Advances a restored checkpoint to a later cut by repeating recorded effects. It needs no index, and maintains only
 * what a cut contains, so the state cannot apply commands afterwards.
 */
final class HistoryReplay {
    private final ReplicatedState state;
    private final Administration administration;
    private final ByteReader reader = new ByteReader(new byte[0]);
    private final FillView fill = new FillView();

    HistoryReplay(ReplicatedState state, Administration administration) {
        this.state = state;
        this.administration = administration;
    }

    CutSource replayToCut(HistoryCursor records, long cutPosition) {
        // Replay does not resolve pending amendments, and a stale one could block an instrument change that succeeded.
        state.getCatalogs().clearPending();
        for (HistoryRecord record = records.readNext(); record != null; record = records.readNext()) {
            if (!tryReplayFill(record)) {
                replayEntry(HistoryRecorder.decodeEntry(record));
            }
        }
        long position = state.getCatalogs().getLog().getPosition();
        if (position != cutPosition) {
            throw new IllegalStateException("replay ended at position " + position + ", expected " + cutPosition);
        }
        return state.createCutSource();
    }

    private boolean tryReplayFill(HistoryRecord record) {
        if (RecordKind.readTag(reader.wrap(record.getBuffer(), record.getValueOffset(), record.getValueLength()))
                != RecordKind.FILL) {
            return false;
        }
        fill.readBody(reader.wrap(
                record.getBuffer(), record.getKeyOffset(), record.getKeyLength() + record.getValueLength()));
        reader.skip(reader.getRemaining() - Long.BYTES);
        return state.getLedger().tryReplayFill(fill, record.getPosition(), reader.readLong());
    }

    private void replayEntry(@Nullable HistoryEntry entry) {
        if (entry == null || entry.result().status() != Status.APPLIED) {
            return;
        }
        state.getCatalogs().getLog().seekCommand(entry.position(), entry.timestampMicros());
        if (entry.command() instanceof Booking booking) {
            state.getLedger().replayBooking(booking, entry);
        } else {
            administration.applyCommand(entry.command());
        }
    }
}
