package io.ruthven.state.booking.trade;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Cancel;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.Correction;
import io.ruthven.protocol.command.Execution;
import io.ruthven.protocol.command.Fill;
import io.ruthven.protocol.command.FillId;
import io.ruthven.state.booking.context.HistoryRecorder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A fill with the combined effect of its amendments. Combining is commutative and idempotent (a logical or, and a
 * maximum), so the outcome does not depend on arrival order.
 */
public final class Chain {
    /** Keeps a state within one history record. */
    private static final int MAX_WAITING_ID_COUNT = 8;

    /** An attached amendment that a pending cancel names. Its link disappears if its date closes before the fill's. */
    record WaitingId(FillId id, int depth) {
        void encode(ByteWriter writer) {
            id.encode(writer);
            writer.writeVarLong(depth);
        }

        static WaitingId decode(ByteReader reader) {
            return new WaitingId(FillId.decode(reader), reader.readVarInt(Integer.MAX_VALUE));
        }
    }

    /**
     * The state that a revision stores. The two lists are empty before version 3.
     *
     * @param winner the deepest and then latest correction, if any
     * @param knowsWinner false if the fill was cancelled before version 3, which discarded {@code winner}
     * @param steps those of the {@link ChainTimeline}
     * @param waitingIds the amendments of the chain that are named by a pending cancel which does not match yet
     */
    record State(
            boolean cancelled,
            int winnerDepth,
            @Nullable Correction winner,
            boolean knowsWinner,
            List<ChainTimeline.Step> steps,
            List<WaitingId> waitingIds) {
        static final State UNAMENDED = new State(false, 0, null);
        static final State CANCELLED = new State(true, 0, null);

        /** Takes the place of the first field of versions 1 and 2, which is 0 or 1. */
        private static final int TIMELINE_TAG = 2;

        /** A timeline that ends with a cancel, followed by {@link #listWinner}. */
        private static final int CANCELLED_TIMELINE_TAG = 3;

        State(boolean cancelled, int winnerDepth, @Nullable Correction winner) {
            this(cancelled, winnerDepth, winner, !cancelled, List.of(), List.of());
        }

        /** Requires at least one step. */
        static State ofSteps(List<ChainTimeline.Step> steps, List<WaitingId> waitingIds) {
            ChainTimeline.Step last = steps.get(steps.size() - 1);
            return last.amendment() instanceof Correction correction
                    ? new State(false, last.depth(), correction, true, steps, waitingIds)
                    : new State(true, 0, null, false, steps, waitingIds);
        }

        /** Returns this state with the highest of {@code corrections}, if any, as its known winner. */
        State withWinner(List<ChainTimeline.Step> corrections) {
            ChainTimeline.Step highest =
                    corrections.isEmpty() ? null : Collections.max(corrections, ChainTimeline.PRECEDENCE);
            return highest == null
                    ? new State(cancelled, 0, null, true, steps, waitingIds)
                    : new State(cancelled, highest.depth(), (Correction) highest.amendment(), true, steps, waitingIds);
        }

        State withWaitingIds(List<WaitingId> ids) {
            return new State(cancelled, winnerDepth, winner, knowsWinner, steps, ids);
        }

        List<ChainTimeline.Step> listWinner() {
            return winner == null ? List.of() : List.of(new ChainTimeline.Step(winner, winnerDepth));
        }

        void encode(ByteWriter writer) {
            if (!steps.isEmpty()) {
                boolean storesWinner = cancelled && knowsWinner;
                writer.writeByte(storesWinner ? CANCELLED_TIMELINE_TAG : TIMELINE_TAG)
                        .writeList(steps, ChainTimeline.Step::encode)
                        .writeList(waitingIds, WaitingId::encode);
                if (storesWinner) {
                    writer.writeList(listWinner(), ChainTimeline.Step::encode);
                }
                return;
            }
            writer.writeBoolean(cancelled).writeVarLong(winnerDepth);
            if (winner != null) {
                winner.encodeBody(writer);
            }
        }

        static State decode(ByteReader reader) {
            int tag = reader.readUnsignedByte();
            if (tag >= TIMELINE_TAG) {
                State state = ofSteps(reader.readList(ChainTimeline.Step::decode), reader.readList(WaitingId::decode));
                return tag == TIMELINE_TAG ? state : state.withWinner(reader.readList(ChainTimeline.Step::decode));
            }
            int depth = reader.readVarInt(Integer.MAX_VALUE);
            return new State(
                    tag == 1, depth, depth == 0 ? null : (Correction) CommandType.CORRECTION.decodeBody(reader));
        }
    }

    private final Fill root;
    private final long rootPosition;
    private final int storedRevision;
    private final State storedState;
    private State state;

    /** From version 3 on, a cancel may also state the contents of the corrections that this transaction has seen. */
    private final List<ChainTimeline.Step> seenCorrections = new ArrayList<>();

    Chain(Fill root, long rootPosition, int storedRevision, State storedState) {
        this.root = root;
        this.rootPosition = rootPosition;
        this.storedRevision = storedRevision;
        this.storedState = storedState;
        this.state = storedState;
    }

    public FillId getRootId() {
        return root.id();
    }

    Execution getFirstContents() {
        return root.execution();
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

    /**
     * Returns false for a cancel whose account, instrument or quantity is neither that first reported nor the current one.
     *
     * @param precedesCancel whether the cancel follows a correction. It may state no contents that such a correction has
     *     superseded, and no quantity that only another correction gave the fill.
     * @param isSuperseded whether a stored correction that precedes the cancel outranks a step
     * @param timeline supplies that of a cancelled fill, or null before version 3. A further cancel changes nothing unless it has an earlier date, so
     *     its quantity then does not matter if it is pending, and nothing does if the last contents are unknown.
     */
    boolean acceptsAmendment(
            Amendment amendment,
            BooleanSupplier isPending,
            Predicate<Correction> precedesCancel,
            Predicate<ChainTimeline.Step> isSuperseded,
            Supplier<@Nullable ChainTimeline> timeline) {
        if (acceptsByFirstContents(amendment)) {
            return true;
        }
        Cancel cancel = (Cancel) amendment;
        List<ChainTimeline.Step> candidates = new ArrayList<>(seenCorrections);
        if (state.cancelled()) {
            ChainTimeline cancelled = timeline.get();
            if (cancelled == null
                    || (!cancelled.endsAfter(cancel)
                            && (!state.knowsWinner() || (isPending.getAsBoolean() && matchesRow(cancel))))) {
                return true;
            }
            if (!state.knowsWinner() && cancelled.steps().size() > 1) {
                candidates.add(cancelled.steps().get(cancelled.steps().size() - 2));
            }
        }
        candidates.addAll(state.listWinner());
        return matchesCorrection(cancel, candidates, precedesCancel, isSuperseded);
    }

    /** Returns whether {@link #acceptsAmendment} is true whatever other amendments the chain has. */
    boolean acceptsByFirstContents(Amendment amendment) {
        return !(amendment instanceof Cancel cancel) || cancel.matchesExecution(root.execution());
    }

    /** Compares the account and instrument of {@code cancel} with the first and the last contents. */
    private boolean matchesRow(Cancel cancel) {
        return Stream.concat(
                        Stream.of(root.execution()),
                        Stream.ofNullable(state.winner()).map(Correction::execution))
                .anyMatch(cancel.downgradeTo(2)::matchesExecution);
    }

    private boolean matchesCorrection(
            Cancel cancel,
            List<ChainTimeline.Step> candidates,
            Predicate<Correction> precedesCancel,
            Predicate<ChainTimeline.Step> isSuperseded) {
        if (candidates.stream()
                .noneMatch(step -> cancel.matchesExecution(((Correction) step.amendment()).execution()))) {
            return false;
        }
        candidates.sort(ChainTimeline.PRECEDENCE.reversed());
        for (ChainTimeline.Step step : candidates) {
            Correction correction = (Correction) step.amendment();
            boolean isMatch = cancel.matchesExecution(correction.execution());
            if ((isMatch && cancel.matchesQuantity(root.execution())) || precedesCancel.test(correction)) {
                return isMatch && (step.equals(candidates.get(0)) || !isSuperseded.test(step));
            }
        }
        return false;
    }

    /** Returns whether the fill still has the {@code previous} contents although {@code correction} states others. */
    boolean ignoresCorrection(Correction correction, @Nullable Execution previous) {
        return previous != null && previous.equals(getContents()) && !previous.hasSameTerms(correction.execution());
    }

    public int getStoredRevision() {
        return storedRevision;
    }

    /**
     * Returns null if the fill was cancelled before version 3 and the history lacks the date of that.
     *
     * @param recordedSteps supplies the amendments that changed rows before version 3, which stored only their outcome
     */
    public @Nullable ChainTimeline getTimeline(Supplier<List<ChainTimeline.Step>> recordedSteps) {
        ChainTimeline timeline = new ChainTimeline(root, state.steps());
        if (!state.steps().isEmpty() || storedRevision == 0) {
            return timeline;
        }
        Correction winner = state.winner();
        ChainTimeline.Step last = winner == null ? null : new ChainTimeline.Step(winner, state.winnerDepth());
        boolean hasCancel = false;
        for (ChainTimeline.Step step : recordedSteps.get()) {
            // Version 1 ordered siblings differently, and an upgrade changes no position.
            if (last == null || ChainTimeline.PRECEDENCE.compare(step, last) < 0) {
                timeline = timeline.withStep(step);
                hasCancel |= step.amendment() instanceof Cancel;
            }
        }
        if (last != null) {
            return timeline.withStep(last);
        }
        return hasCancel ? timeline : null;
    }

    /** Adopts {@code timeline}, which is the current one with {@code added}. */
    void setTimeline(ChainTimeline timeline, ChainTimeline.Step added) {
        if (seenCorrections.isEmpty()) {
            seenCorrections.addAll(state.listWinner());
        }
        if (added.amendment() instanceof Correction) {
            seenCorrections.add(added);
        }
        setTimeline(timeline);
    }

    public void setTimeline(ChainTimeline timeline) {
        State next = State.ofSteps(timeline.steps(), state.waitingIds());
        state = next.cancelled() && state.knowsWinner() ? next.withWinner(seenCorrections) : next;
    }

    /** Returns the members that a pending cancel may name although they are attached. */
    List<WaitingId> getWaitingIds() {
        return Stream.concat(Stream.of(new WaitingId(root.id(), 0)), state.waitingIds().stream())
                .toList();
    }

    /** Replaces the result of {@link #getWaitingIds}. Beyond the limit, a cancel is not tried again. */
    void setWaitingIds(Stream<WaitingId> ids) {
        if (!state.steps().isEmpty()) {
            state = state.withWaitingIds(ids.filter(waiting -> waiting.depth() > 0)
                    .distinct()
                    .limit(MAX_WAITING_ID_COUNT)
                    .toList());
        }
    }

    /** Applies the rules of versions 1 and 2. */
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

    void encodeState(ByteWriter writer) {
        state.encode(writer);
    }

    void recordIfChanged(HistoryRecorder recorder) {
        int revision = storedRevision;
        for (ChainTimeline.Step step : seenCorrections) {
            Correction correction = (Correction) step.amendment();
            if (!correction.equals(state.winner()) && !correction.equals(storedState.winner())) {
                recorder.recordChain(root.id(), ++revision, new State(false, step.depth(), correction)::encode);
            }
        }
        if (revision > storedRevision || !state.equals(storedState)) {
            recorder.recordChain(root.id(), revision + 1, state::encode);
        }
    }
}
