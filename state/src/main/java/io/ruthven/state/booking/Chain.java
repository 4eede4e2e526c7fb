package io.ruthven.state.booking;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A fill with the combined effect of its amendments. Combining is commutative and idempotent (a logical or, and a
 * maximum), so the outcome does not depend on arrival order.
 */
final class Chain {
    /** The state that a revision stores. {@code winner} is the deepest and then latest correction, if any. */
    record State(
            boolean cancelled, int winnerDepth, @Nullable Correction winner) {
        static final State UNAMENDED = new State(false, 0, null);
        static final State CANCELLED = new State(true, 0, null);

        void encode(ByteWriter writer) {
            writer.writeBoolean(cancelled).writeVarLong(winnerDepth);
            if (winner != null) {
                winner.encodeBody(writer);
            }
        }

        static State decode(ByteReader reader) {
            boolean cancelled = reader.readBoolean();
            int depth = reader.readVarInt(Integer.MAX_VALUE);
            return new State(
                    cancelled, depth, depth == 0 ? null : (Correction) CommandType.CORRECTION.decodeBody(reader));
        }
    }

    private final Fill root;
    private final long rootPosition;
    private final int storedRevision;
    private final State storedState;
    private State state;

    Chain(Fill root, long rootPosition, int storedRevision, State storedState) {
        this.root = root;
        this.rootPosition = rootPosition;
        this.storedRevision = storedRevision;
        this.storedState = storedState;
        this.state = storedState;
    }

    FillId getRootId() {
        return root.id();
    }

    long getRootPosition() {
        return rootPosition;
    }

    /** Returns the contents that positions reflect, or null if the fill is cancelled. */
    @Nullable
    Execution getContents() {
        if (state.cancelled()) {
            return null;
        }
        Correction winner = state.winner();
        return winner == null ? root.execution() : winner.execution();
    }

    /** Returns the fill's trade date, in whose units all contents are. */
    int getEpochDay() {
        return root.id().getEpochDay();
    }

    /** Returns false for a cancel whose account or instrument is neither that first reported nor the current one. */
    boolean acceptsAmendment(Amendment amendment) {
        Execution contents = getContents();
        return !(amendment instanceof Cancel cancel)
                || contents == null
                || cancel.matchesExecution(contents)
                || cancel.matchesExecution(root.execution());
    }

    void addAmendment(Amendment amendment, int depth, Comparator<Correction> siblingOrder) {
        if (!(amendment instanceof Correction correction)) {
            state = State.CANCELLED;
            return;
        }
        Correction winner = state.winner();
        boolean wins = winner == null
                || depth > state.winnerDepth()
                || (depth == state.winnerDepth() && siblingOrder.compare(correction, winner) > 0);
        if (wins && !state.cancelled()) {
            state = new State(false, depth, correction);
        }
    }

    void recordIfChanged(HistoryRecorder recorder) {
        if (!state.equals(storedState)) {
            recorder.recordChain(root.id(), storedRevision + 1, state::encode);
        }
    }
}
