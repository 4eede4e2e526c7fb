package io.ruthven.state;

import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.ReleaseRows;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.ResumeClient;
import io.ruthven.protocol.command.RowValues;
import io.ruthven.protocol.command.WatchCommand;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.state.booking.ReadPredictor;
import io.ruthven.state.booking.context.MissingRowException;
import io.ruthven.state.booking.context.RemoteRows;
import io.ruthven.state.catalog.LogState;
import io.ruthven.state.catalog.RowCatalog;
import io.ruthven.state.client.ClientCatalog;
import io.ruthven.state.prepare.PreparedBatch;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the commands of watches, and defers a client whose command needs a missing row. The public methods serve the
 * leader, and require a sharded cluster.
 */
public final class WatchRules {
    /** Marks a skipped command in its batch. No client receives it, because the leader logs the command again. */
    public static final Result SKIPPED = Result.ofUnknown(Reason.ROWS_ON_SHARD_SERVERS);

    private final ReplicatedState state;
    private final LogState log;
    private final ClientCatalog clients;
    /** The digests at the marker of each watch that this instance has added. No result depends on them. */
    private final Map<Long, long[]> sliceDigestsByWatchId = new HashMap<>();

    private List<WatchTarget> missingTargets = List.of();
    private long missingPosition;
    private long lastWatchId;
    private LongConsumer skipListener = position -> {};

    WatchRules(ReplicatedState state) {
        this.state = state;
        log = state.getCatalogs().getLog();
        clients = state.getCatalogs().getClients();
    }

    /** {@code listener} receives the position of each skipped command. Works in every topology. */
    public void setSkipListener(LongConsumer listener) {
        skipListener = listener;
    }

    /** Returns the live catalog, for reads only. */
    public RowCatalog getCatalog() {
        return Objects.requireNonNull(state.getCatalogs().findShards()).getRows();
    }

    /** Returns the ID of the last watch that this instance has added, or 0. */
    public long getLastWatchId() {
        return lastWatchId;
    }

    /** Returns by slice the expected {@link RowReport.Part#sliceDigest}, or null for a watch from a checkpoint. */
    public long @Nullable [] findSliceDigests(long watchId) {
        return sliceDigestsByWatchId.get(watchId);
    }

    /** Returns what the command at {@code position} lacked if it is the last that deferred its client, and else nothing. */
    public List<WatchTarget> getMissingTargets(long position) {
        return position == missingPosition ? missingTargets : List.of();
    }

    /** Does {@link ReadPredictor#predictReads}. */
    public void predictReads(Command command, boolean includesChanges, Collection<WatchTarget> targets) {
        new ReadPredictor(state.getLedger(), targets).predictReads(command, includesChanges);
    }

    /** No watch or deferral outlives the leader that would end it. */
    void beginEntry(long term) {
        RemoteRows rows = state.getLedger().findRemoteRows();
        if (rows != null && term != log.getTermAt(log.getPosition() + 1)) {
            rows.getResidentRows().releaseAllWatches();
            sliceDigestsByWatchId.clear();
            clients.getDeferred().resumeAllClients();
        }
    }

    /** Only a marker has a history record, because no reader needs the others. */
    Result applyCommand(WatchCommand command, String principal) {
        RemoteRows rows = state.getLedger().findRemoteRows();
        if (rows == null) {
            return Result.ofRejected(Reason.NOT_SHARDED);
        }
        Result result = Result.ofApplied(log.getPosition());
        if (command instanceof WatchRows scope) {
            lastWatchId = log.getPosition();
            rows.getResidentRows().addWatch(lastWatchId, scope);
            sliceDigestsByWatchId.put(lastWatchId, computeSliceDigests());
            state.getRecorder().recordCommand(command, result, principal);
        } else if (command instanceof RowValues values) {
            rows.getResidentRows().loadValues(values);
        } else if (command instanceof ReleaseRows release) {
            rows.getResidentRows().releaseWatch(release.watchId());
            sliceDigestsByWatchId.remove(release.watchId());
        } else if (command instanceof ResumeClient resumption) {
            clients.getDeferred().resumeClient(resumption.clientId());
        }
        return result;
    }

    /** Skips the command at the current position if its client is deferred. Only a replica omits the principal of a command other than a fill. */
    boolean trySkipCommand(PreparedBatch batch, int index, String principal) {
        boolean isSkipped = !clients.getDeferred().isEmpty()
                && (!principal.isEmpty() || batch.hasOnlyFills(index))
                && clients.isSkipped(log.getPosition());
        if (isSkipped) {
            skipCommand(batch, index);
        }
        return isSkipped;
    }

    /** Skips the command at the current position, which has thrown {@code exception}, and its client's later ones. */
    void deferClient(PreparedBatch batch, int index, MissingRowException exception) {
        state.getRecorder().discardBuffer();
        missingTargets = exception.getTargets();
        missingPosition = log.getPosition();
        clients.deferClientAt(missingPosition);
        skipCommand(batch, index);
    }

    private long[] computeSliceDigests() {
        long[] digests = new long[getCatalog().getSliceCount()];
        RecentDigests.computeDigests(
                state.getCatalogs(), Objects.requireNonNull(state.getCatalogs().findShards()), digests);
        return digests;
    }

    private void skipCommand(PreparedBatch batch, int index) {
        batch.setResult(index, SKIPPED);
        skipListener.accept(log.getPosition());
    }
}
