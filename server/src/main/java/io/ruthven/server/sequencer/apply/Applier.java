package io.ruthven.server.sequencer.apply;

import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.sequencer.context.ReplicaListener;
import io.ruthven.server.store.LoadedState;
import io.ruthven.state.StateMachine;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.prepare.PreparedBatch;
import io.ruthven.storage.file.CorruptFileException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the state machine, if one is loaded, and applies committed entries to it. */
public final class Applier {
    private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

    /** Bounds one poll to about 0.2 ms, so that a follower with a backlog still acknowledges entries promptly. */
    private static final int MAX_FOLLOWER_BYTES_PER_POLL = 32 << 10;

    /** Exceeds what {@link Admission} takes in one poll, so that after a pause the oldest commands are answered first. */
    private static final int MAX_LEADER_BYTES_PER_POLL = 128 << 10;

    /** Each pins a snapshot. {@link Admission} stays below this, so only a replica with a slower disk waits. */
    private static final int MAX_UNWRITTEN_CHECKPOINT_COUNT = 4;

    /** History reads for an own batch, whose entry is not below {@code minIndex}. */
    private record Preload(long minIndex, CompletableFuture<Void> reads) {}

    private final ArrayDeque<Preload> preloads = new ArrayDeque<>();
    private final ReplicatedLog raft;
    private final ProposedEntries proposals;
    private final ReplicaListener listener;
    private final EntryPreparer.Environment preparation;
    private final Predicate<LogEntry> entryCheck;
    private final CatalogPreloader catalogPreloader;
    private final IntSupplier unwrittenCheckpointCount;
    private final GrowthThrottle throttle;
    private @Nullable LoadedState loaded;
    private @Nullable EntryPreparer preparer;
    private long appliedTerm;
    private Watermark watermark = Watermark.NONE;

    public Applier(
            ReplicatedLog raft,
            ProposedEntries proposals,
            ReplicaListener listener,
            EntryPreparer.Environment preparation,
            IntSupplier unwrittenCheckpointCount,
            GrowthThrottle throttle) {
        this.throttle = throttle;
        this.unwrittenCheckpointCount = unwrittenCheckpointCount;
        this.raft = raft;
        this.proposals = proposals;
        this.listener = listener;
        this.preparation = preparation;
        catalogPreloader = new CatalogPreloader(preparation);
        entryCheck = entry -> unwrittenCheckpointCount.getAsInt() < MAX_UNWRITTEN_CHECKPOINT_COUNT
                && arePreloadsDone(entry.index())
                && throttle.allowsApply(getState(), entry)
                && getPreparer().checkEntry(entry)
                && (proposals.isOwnEntry(entry) || catalogPreloader.checkEntry(getState(), entry));
    }

    public void discardState() {
        loaded = null;
        preparer = null;
        preloads.clear();
        proposals.failAll(new Failure(ErrorCode.UNAVAILABLE, "the replica is loading a checkpoint"));
    }

    public void installState(LoadedState state) {
        loaded = state;
        preparer = new EntryPreparer(preparation, state.stateMachine());
        state.stateMachine().getWatches().setSkipListener(listener::onCommandSkipped);
        appliedTerm = state.metadata().term();
        updateWatermark();
        listener.onCheckpointLoaded(state.metadata());
        raft.onCheckpointLoaded(state.metadata());
    }

    /** Reads the originals of the retries in a batch that has just been admitted, so that apply does not block for them. */
    public void preloadRetries(PreparedBatch commands) {
        preloads.add(new Preload(raft.getStatus().lastIndex(), getState().preloadChains(commands)));
    }

    /** A failed read is left to apply, which repeats it. */
    private boolean arePreloadsDone(long index) {
        while (!preloads.isEmpty() && preloads.element().reads.isDone()) {
            preloads.remove();
        }
        return preloads.isEmpty() || preloads.element().minIndex > index;
    }

    public CatalogPreloader getCatalogPreloader() {
        return catalogPreloader;
    }

    /** Returns whether a client's checkpoint would leave capacity for one that the leader proposes itself. */
    public boolean hasCapacityForCheckpoint() {
        return unwrittenCheckpointCount.getAsInt() < MAX_UNWRITTEN_CHECKPOINT_COUNT - 2;
    }

    /** Returns whether the heap has capacity for more data than the admitted commands may add. */
    public boolean hasCapacityForData() {
        return loaded == null || throttle.allowsAdmission(getState(), proposals.getUnappliedBytes());
    }

    /** Does {@link HeapBudget#getFreeBytes}. */
    public long getFreeHeapBytes(boolean includesAllowance) {
        return throttle.getBudget().getFreeBytes(includesAllowance);
    }

    /** Does {@link GrowthThrottle#allowsStagedPlan}. */
    public boolean hasCapacityForStagedPlan() {
        return throttle.allowsStagedPlan(getState());
    }

    public boolean isLoaded() {
        return loaded != null;
    }

    /** Requires {@link #isLoaded}, which {@link ReplicatedLog#isServing} implies. */
    public StateMachine getState() {
        return Objects.requireNonNull(loaded).stateMachine();
    }

    public FillHistory getHistory() {
        return Objects.requireNonNull(loaded).history();
    }

    /** Returns the position and term of the last applied command. */
    public Watermark getWatermark() {
        return watermark;
    }

    /** Returns whether this replica leads and has applied every entry of earlier terms. */
    public boolean isCurrentLeader() {
        return raft.canPropose() && raft.isServing() && appliedTerm == raft.getTerm();
    }

    /** Returns whether the log also holds this cluster's genesis, which must precede every client command. */
    public boolean isReadyToLead() {
        return isCurrentLeader() && Objects.equals(getState().getClusterId(), raft.getClusterId());
    }

    /** Returns whether it applied any entry. */
    public boolean applyCommittedEntries() {
        long startIndex = raft.getAppliedIndex();
        int maxBytes = proposals.hasOutstandingEntries() ? MAX_LEADER_BYTES_PER_POLL : MAX_FOLLOWER_BYTES_PER_POLL;
        int byteCount = 0;
        int minPendingCount = loaded == null ? 0 : getState().getPendingCount() - StateMachine.ATTACHMENTS_PER_ENTRY;
        while (loaded != null
                && !loaded.history().isBacklogged()
                && byteCount < maxBytes
                && getState().getPendingCount() > minPendingCount) {
            LogEntry entry = pollPreparedEntry();
            if (entry == null) {
                break;
            }
            try {
                applyEntry(entry);
            } catch (CorruptFileException e) {
                LOG.error("Cannot apply log index {}: {}. Reloading the state", entry.index(), e.getMessage());
                raft.reloadCheckpoint();
            }
            byteCount += entry.payload().length;
        }
        return raft.getAppliedIndex() != startIndex;
    }

    private @Nullable LogEntry pollPreparedEntry() {
        // The session loops have already prepared the entries that this leader proposed.
        if (!proposals.hasOutstandingEntries()) {
            getPreparer().prepareEntries(raft.getAppliedIndex(), raft.getCommitIndex());
        }
        return raft.pollCommittedEntry(entryCheck);
    }

    private void applyEntry(LogEntry entry) {
        appliedTerm = entry.term();
        if (entry.type() == EntryType.COMMAND) {
            EntryPayload.beginEntry(getState(), entry);
        }
        if (!proposals.tryApplyOwnEntry(entry, getState())) {
            getPreparer().applyEntry(entry);
        }
        updateWatermark();
        proposals.completeDecided(watermark);
        listener.onEntryApplied(entry, watermark.position());
    }

    private EntryPreparer getPreparer() {
        return Objects.requireNonNull(preparer);
    }

    private void updateWatermark() {
        long position = getState().getPosition();
        watermark = new Watermark(position, getState().getTermAt(position));
    }
}
