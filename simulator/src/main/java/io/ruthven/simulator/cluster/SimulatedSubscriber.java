package io.ruthven.simulator.cluster;

import io.ruthven.client.changes.ChangeBatch;
import io.ruthven.client.changes.ChangeEvent;
import io.ruthven.client.changes.ChangeStream;
import io.ruthven.client.changes.ChangeSubscription;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.simulator.model.Row;
import io.ruthven.simulator.trace.Counter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows a change stream, checks each batch against the model, and sometimes pauses and resumes with a new stream. */
public final class SimulatedSubscriber {
    private static final long MAX_PAUSE_NS = 300_000_000;

    private final SimulatedCluster cluster;
    private final SimulatedClient client;
    private final HistoryFilter filter;
    private long position;

    /** Selects the rows of {@code accountId}, or all for 0, after {@code position}. */
    public SimulatedSubscriber(SimulatedCluster cluster, SimulatedClient client, int accountId, long position) {
        this.cluster = cluster;
        this.client = client;
        this.filter = HistoryFilter.ofRows(accountId, 0, false);
        this.position = position;
    }

    public SimulatedSubscriber start() {
        readBatch(new ChangeStream(
                client.getUncheckedClient(),
                Runnable::run,
                ChangeSubscription.after(position).withRows(filter.accountId(), 0)));
        return this;
    }

    public void awaitLogEnd() {
        long lastPosition = cluster.getModel().getPosition();
        cluster.runUntil("a change stream at position " + lastPosition, () -> position >= lastPosition);
    }

    /** Throws {@link AssertionError} unless {@code batch} continues the stream. */
    public void checkBatch(ChangeBatch batch) {
        if (batch.position() > cluster.getModel().getPosition()) {
            throw new AssertionError("a change stream reached the uncommitted position " + batch.position());
        }
        for (ChangeEvent event : batch.events()) {
            skipTo(event.position() - 1);
            if (!Row.applyChanges(getRowsAt(position), event.changes()).equals(getRowsAt(++position))) {
                throw new AssertionError("a change stream delivered wrong changes: " + event);
            }
            cluster.getTrace().countEvent(Counter.CHANGE_VERIFIED);
        }
        skipTo(batch.position());
    }

    private void skipTo(long targetPosition) {
        if (targetPosition < position) {
            throw new AssertionError("a change stream repeats position " + (targetPosition + 1));
        }
        for (List<Row> rows = getRowsAt(position); position < targetPosition; position++) {
            if (!getRowsAt(position + 1).equals(rows)) {
                throw new AssertionError("a change stream has a gap at position " + (position + 1));
            }
        }
    }

    private List<Row> getRowsAt(long rowsPosition) {
        return cluster.getModel().getRowsAt(rowsPosition).stream()
                .filter(row -> filter.matchesRow(row.accountId(), row.instrumentId()))
                .toList();
    }

    private void readBatch(ChangeStream stream) {
        var unused = stream.readBatch()
                .whenComplete((batch, failure) ->
                        cluster.getScheduler().scheduleEvent(0, () -> onRead(stream, batch, failure)));
    }

    private void onRead(ChangeStream stream, ChangeBatch batch, @Nullable Throwable failure) {
        if (failure == null) {
            checkBatch(batch);
        } else {
            ErrorCode code = RequestFailedException.fromCause(failure).getCode();
            if (code == ErrorCode.NOT_FOUND && position < cluster.getModel().getDeletablePosition()) {
                position = cluster.getModel().getDeletablePosition();
            } else if (!code.isRetryable()) {
                throw new AssertionError("a change stream failed after position " + position, failure);
            }
        }
        if (failure != null || cluster.getRandom().nextInt(10) == 0) {
            cluster.getScheduler().scheduleEvent(cluster.getRandom().nextLong(MAX_PAUSE_NS), this::start);
        } else {
            readBatch(stream);
        }
    }
}
