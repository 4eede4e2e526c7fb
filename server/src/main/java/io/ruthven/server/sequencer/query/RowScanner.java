package io.ruthven.server.sequencer.query;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.feed.ChangeSink;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadKey;
import io.ruthven.protocol.wire.ReferenceFilter;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.rows.cut.SectionCache;
import io.ruthven.rows.position.PositionSnapshot;
import io.ruthven.rows.read.EntryEncoder;
import io.ruthven.rows.read.LookupEncoder;
import io.ruthven.rows.read.RowEncoder;
import io.ruthven.runtime.Clock;
import io.ruthven.server.read.KeptReads;
import io.ruthven.server.read.ReadLimits;
import io.ruthven.server.read.SliceSource;
import io.ruthven.server.sequencer.apply.GrowthThrottle;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.state.catalog.RowScales;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Answers the desk, instrument and name reads of a replica. The sequencer only fixes the position; workers encode. */
public final class RowScanner {
    /** A scan of rows pins a snapshot. */
    private static final int MAX_PENDING_SCANS = 8;

    /** The HTTP server fetches a page only once its client has taken the previous one. */
    private static final long IDLE_TIMEOUT_NS = 30_000_000_000L;

    private static final long TIMER_INTERVAL_NS = 50_000_000;

    private final Semaphore scanPermits = new Semaphore(MAX_PENDING_SCANS);
    private final int replicaId;
    private final SectionCache sections;
    private final GrowthThrottle throttle;
    private final KeptReads keptReads;
    private long lastTimerNs;

    /** {@code sections} are those of the cuts, so the catalogs are encoded once. */
    public RowScanner(int replicaId, SectionCache sections, GrowthThrottle throttle, Executor workers, Clock clock) {
        this.replicaId = replicaId;
        this.sections = sections;
        this.throttle = throttle;
        keptReads = new KeptReads("replica " + replicaId, ReadLimits.fromHeap(IDLE_TIMEOUT_NS), workers, clock);
        lastTimerNs = clock.getMonotonicNs();
    }

    int getPendingScanCount() {
        return MAX_PENDING_SCANS - scanPermits.availablePermits();
    }

    void handleTimeouts(long nowNs) {
        if (nowNs - lastTimerNs >= TIMER_INTERVAL_NS) {
            lastTimerNs = nowNs;
            keptReads.handleTimeouts(nowNs);
        }
    }

    void answerPages(Query.ReadPages query, Responder responder) {
        keptReads.answerPages(query, responder);
    }

    void answerLookup(ReferenceFilter filter, StateMachine state, AnswerChannel channel) {
        ReferenceCatalog reference = state.getReferenceData().copy();
        channel.runOnWorker(() -> {
            EntryEncoder encoder = LookupEncoder.ofFilter(
                    filter,
                    filter.table() == Query.Table.ACCOUNTS
                            ? sections.encodeAccounts(reference.getAccounts(), reference.getAttributes())
                            : sections.encodeInstruments(reference.getInstruments(), reference.getAttributes()));
            ByteWriter entries = new ByteWriter();
            int entryCount = 0;
            while (encoder.writeNextEntry(entries)) {
                entryCount++;
            }
            channel.sendLastFragment(new ByteWriter()
                    .writeVarLong(entryCount)
                    .writeRaw(entries.getArray(), 0, entries.getLength())
                    .toByteArray());
        });
    }

    void answerRows(Query.Rows query, StateMachine state, AnswerChannel channel) {
        Selection.Rows selection = new Selection.Rows(query.desk(), query.instrumentId(), false);
        ReferenceCatalog reference = state.getReferenceData().copy();
        startScan(selection, state, channel, snapshot -> {
            try (snapshot) {
                EntryEncoder encoder = createEncoder(selection, snapshot, reference);
                ByteWriter answer = new ByteWriter();
                for (int rowCount = 1; encoder.writeNextEntry(answer); rowCount++) {
                    Query.Rows.checkRowCount(rowCount);
                }
                Query.Rows.checkDesk(query.desk(), encoder.hasDeskAccount());
                channel.sendLastFragment(answer.toByteArray());
            } finally {
                scanPermits.release();
            }
        });
    }

    void openRead(Query.OpenRead query, StateMachine state, AnswerChannel channel) {
        ReferenceCatalog reference = state.getReferenceData().copy();
        if (query.selection() instanceof Selection.Rows rows) {
            startScan(
                    rows,
                    state,
                    channel,
                    snapshot -> keepRead(
                            query,
                            new SliceSource(0, () -> createEncoder(rows, snapshot, reference), snapshot),
                            scanPermits::release,
                            channel));
        } else if (query.selection() instanceof Selection.Accounts accounts) {
            SliceSource source = new SliceSource(
                    0,
                    () -> LookupEncoder.ofSelection(
                            accounts, sections.encodeAccounts(reference.getAccounts(), reference.getAttributes())),
                    null);
            keepRead(query, source, () -> {}, channel);
        }
    }

    private void keepRead(Query.OpenRead query, SliceSource source, Runnable onEncoded, AnswerChannel channel) {
        ReadKey key = new ReadKey(query.readId(), channel.watermark().position(), query.selection());
        keptReads.addRead(key, channel.watermark(), 1, List.of(source), onEncoded);
        channel.sendLastFragment(new byte[] {(byte) replicaId});
    }

    /** {@code scan} runs on a worker. It must close the snapshot and then release one of {@link #scanPermits}. */
    private void startScan(
            Selection.Rows selection, StateMachine state, AnswerChannel channel, Consumer<PositionSnapshot> scan) {
        Responder responder = channel.responder();
        if (selection.instrumentId() != 0 && !state.getReferenceData().hasInstrument(selection.instrumentId())) {
            responder.fail(ErrorCode.NOT_FOUND, "instrument " + selection.instrumentId() + " is not defined");
        } else if (!throttle.allowsScan(state, getPendingScanCount())) {
            responder.fail(ErrorCode.OVERLOADED, "the heap has no capacity for the snapshot of another scan");
        } else if (!scanPermits.tryAcquire()) {
            responder.fail(ErrorCode.OVERLOADED, "the limit of " + MAX_PENDING_SCANS + " scans is reached");
        } else {
            var unused = state.getPositions()
                    .takeSnapshot()
                    .thenAccept(snapshot -> channel.runOnWorker(() -> scan.accept(snapshot)));
        }
    }

    private EntryEncoder createEncoder(Selection.Rows selection, PositionSnapshot rows, ReferenceCatalog reference) {
        return new RowEncoder(
                selection,
                rows,
                () -> sections.encodeAccounts(reference.getAccounts(), reference.getAttributes()),
                row -> {
                    RowScales scales = reference.getRowScales(RowKey.getInstrumentId(row.getKey()));
                    return ChangeSink.packScales(scales.quantityScale(), scales.cashScale());
                });
    }
}
