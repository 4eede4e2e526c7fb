package io.ruthven.server.sequencer.query;

import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.DefinedSource;
import io.ruthven.protocol.command.IdBlock;
import io.ruthven.protocol.command.IdRecipe;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.MarksDate;
import io.ruthven.protocol.command.PendingAmendment;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.SummaryAppendix;
import io.ruthven.protocol.cut.AttributeName;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.wire.CheckedAnswers;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.ReferenceFilter;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.UnlistedAction;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.history.HistoryService;
import io.ruthven.server.security.AccountCondition;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.apply.ReadBarriers;
import io.ruthven.state.StateMachine;
import io.ruthven.state.catalog.ActionCatalog;
import io.ruthven.state.catalog.CutCatalog;
import io.ruthven.state.catalog.CutListing;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.state.catalog.RowScales;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.catalog.SliceStatuses;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers queries. The sequencer answers a few small position reads per poll itself, which costs it less than waking a
 * worker. For all other queries it only fixes the log position; shards and workers produce the bytes.
 */
public final class QueryService {
    /** Bounds the reads of one poll of the sequencer to about 0.1 ms. */
    private static final int INLINE_ROWS_PER_POLL = 1024;

    /** What a read counts against that bound, beyond its rows. */
    private static final int READ_COST_IN_ROWS = 12;

    /** The shard encodes this many rows itself, which takes less time than waking another thread. */
    private static final int MAX_SHARD_ENCODED_ROWS = 128;

    private static final int TYPICAL_ROW_BYTES = 32;

    /** Bounds the rows of large accounts between their shard and their connection to about 32 MB. */
    private static final int MAX_PENDING_ROW_COUNT = 500_000;

    private final AtomicLong pendingRowCount = new AtomicLong();
    private final Applier applier;
    private final ReadBarriers barriers;
    private final Executor workers;
    private final HistoryService history;
    private final RowScanner scanner;
    private final LimitedReads limitedReads;
    private final TailWaiters tailWaiters = new TailWaiters();
    private final ReferenceTracker referenceTracker = new ReferenceTracker();
    private int inlineRowBudget = INLINE_ROWS_PER_POLL;

    public QueryService(
            Applier applier,
            ReadBarriers barriers,
            Executor workers,
            HistoryService history,
            RowScanner scanner,
            LimitedRelay relay) {
        limitedReads = new LimitedReads(applier, barriers, history, scanner, relay);
        this.scanner = scanner;
        this.applier = applier;
        this.barriers = barriers;
        this.workers = workers;
        this.history = history;
    }

    /** {@code accounts} is null if the principal may see all, and otherwise requires {@link LimitedReads#canLimit}. */
    public void answerRead(Request.Read read, @Nullable AccountCondition accounts, Responder responder) {
        if (read.query() instanceof Query.Changes changes) {
            barriers.runAfter(
                    read.barrier(),
                    ErrorCode.UNAVAILABLE,
                    () -> awaitChanges(changes, accounts, responder),
                    responder::respond);
        } else if (read.query() instanceof Query.ReadPages pages) {
            scanner.answerPages(pages, responder);
        } else {
            answerAfterBarrier(read, accounts, responder);
        }
    }

    public int getPendingScanCount() {
        return scanner.getPendingScanCount();
    }

    public void handleTimeouts(long nowNs) {
        tailWaiters.handleTimeouts(nowNs);
        scanner.handleTimeouts(nowNs);
    }

    private void awaitChanges(Query.Changes query, @Nullable AccountCondition accounts, Responder responder) {
        Watermark applied = applier.getWatermark();
        if (query.fromPosition() == applied.position() + 1) {
            // The second barrier fails the read if the replica has stopped serving in the meantime.
            Request.Read read = new Request.Read(new ReadBarrier(applied, false), query);
            tailWaiters.addWaiter(applied.position(), () -> answerAfterBarrier(read, accounts, responder));
        } else {
            answerQuery(query, accounts, responder);
        }
    }

    private void answerAfterBarrier(Request.Read read, @Nullable AccountCondition accounts, Responder responder) {
        barriers.runAfter(
                read.barrier(),
                ErrorCode.UNAVAILABLE,
                () -> answerQuery(read.query(), accounts, responder),
                responder::respond);
    }

    /** Answers the reads whose barrier has been reached. Called once per poll of the sequencer. */
    public void releaseReads() {
        barriers.releaseAppliedReads();
        tailWaiters.releaseWaiters(applier);
        inlineRowBudget = INLINE_ROWS_PER_POLL;
    }

    private void answerQuery(Query query, @Nullable AccountCondition accounts, Responder responder) {
        AnswerChannel channel = new AnswerChannel(applier.getWatermark(), responder, workers);
        if (accounts == null || !limitedReads.tryAnswer(query, accounts, channel)) {
            answerWholeQuery(query, channel);
        }
    }

    private void answerWholeQuery(Query query, AnswerChannel channel) {
        Responder responder = channel.responder();
        Consumer<byte[]> onAnswer = channel::sendLastFragment;
        if (query instanceof Query.Lookup lookup
                && lookup.filter().equals(ReferenceFilter.NUMERIC_ACCOUNTS)
                && applier.getState().isSharded()
                && !applier.getState().getReferenceData().mayHaveNumericName()) {
            onAnswer.accept(new ByteWriter().writeVarLong(0).toByteArray());
        } else if (readsRows(query) && applier.getState().isSharded()) {
            responder.fail(
                    ErrorCode.FAILED_PRECONDITION,
                    "the rows are on shard servers; reading them needs a client of release 0.4.0 or later, with the "
                            + "shard.K.address entries in its configuration");
        } else if ((query instanceof Query.SliceMap || query instanceof Query.Migration) && !barriers.hasOwnGenesis()) {
            // The entry of the first Genesis decides whether the cluster is sharded, and replaces the map of a backup.
            responder.fail(ErrorCode.UNAVAILABLE, "the new cluster has not logged its slice map yet");
        } else if (query instanceof Query.SliceStatus request) {
            StateMachine state = applier.getState();
            ShardCatalog shards = state.findCopyCatalog();
            if (shards == null) {
                responder.fail(ErrorCode.FAILED_PRECONDITION, "the cluster has no shard servers");
            } else {
                createValueSender(
                                SliceStatuses.createStatus(
                                        shards,
                                        state.getLog(),
                                        state.getCuts(),
                                        request.shardId(),
                                        request.probedPosition())::encode)
                        .accept(channel);
            }
        } else if (query instanceof Query.SliceDigests request) {
            ByteWriter answer = new ByteWriter();
            answer.writeList(
                    applier.getState().getRecentDigests().findDigests(request.position(), request.slices()),
                    (digest, output) -> output.writeLong(digest));
            responder.respond(CheckedAnswers.createAnswer(applier.getWatermark(), answer));
        } else if (query instanceof Query.Migration) {
            createValueSender(SliceStatuses.describeMigration(applier.getState().findCopyCatalog())::encode)
                    .accept(channel);
        } else if (query instanceof Query.SliceMap) {
            createValueSender(applier.getState().getSliceMap()::encode).accept(channel);
        } else if (query instanceof Query.Positions positions) {
            Response.Failure undefined =
                    ReferenceQueries.checkDefined(positions, applier.getState().getReferenceData());
            if (undefined != null) {
                responder.respond(undefined);
            } else if (positions.accountId() == 0) {
                onAnswer.accept(new byte[0]);
            } else {
                readPositions(positions, channel);
            }
        } else if (query instanceof Query.Lookup lookup) {
            scanner.answerLookup(lookup.filter(), applier.getState(), channel);
        } else if (query instanceof Query.OpenRead open) {
            scanner.openRead(open, applier.getState(), channel);
        } else if (query instanceof Query.LiveMarks) {
            ReferenceQueries.sendLiveMarks(applier.getState(), channel);
        } else if (query instanceof Query.Empty) {
            onAnswer.accept(new byte[0]);
        } else if (query instanceof Query.Recipe request) {
            IdRecipe recipe = applier.getState()
                    .getSources()
                    .getRecipes(request.source())
                    .findRecipe(LocalDate.ofEpochDay(request.epochDay()));
            createValueSender(recipe == null ? writer -> {} : recipe::encode).accept(channel);
        } else if (query instanceof Query.Sources) {
            ByteWriter writer = new ByteWriter();
            writer.writeList(applier.getState().getSummary().sources(), SourceStatistics::encode);
            onAnswer.accept(writer.toByteArray());
        } else if (query instanceof Query.Table table) {
            captureTable(table).accept(channel);
        } else if (query instanceof Query.Rows rows) {
            scanner.answerRows(rows, applier.getState(), channel);
        } else if (query instanceof Query.Cuts page) {
            CutCatalog cuts = applier.getState().getCuts();
            long oldestPosition = applier.getState().getOldestPosition();
            channel.runOnWorker(() -> onAnswer.accept(
                    new CutListing(cuts).readPage(page, oldestPosition).toBytes()));
        } else {
            channel.sendWhenComplete(history.answer(query, applier.getState(), applier.getHistory()));
        }
    }

    /** A read of account 0 only checks that its instrument is defined. */
    private static boolean readsRows(Query query) {
        return (query instanceof Query.Positions positions && positions.accountId() != 0)
                || query instanceof Query.Rows
                || query instanceof Query.OpenRead
                || query == Query.Table.ACCOUNTS
                || (query instanceof Query.Lookup lookup && lookup.filter().table() == Query.Table.ACCOUNTS);
    }

    private void readPositions(Query.Positions query, AnswerChannel channel) {
        StateMachine state = applier.getState();
        ReferenceCatalog reference = state.getReferenceData();
        int lastInstrumentId = query.instrumentId() == 0 ? Integer.MAX_VALUE : query.instrumentId();
        RowBatch inlineRows = inlineRowBudget > 0
                ? state.getPositions()
                        .tryReadRows(query.accountId(), query.instrumentId(), lastInstrumentId, inlineRowBudget)
                : null;
        if (inlineRows != null) {
            inlineRowBudget -= READ_COST_IN_ROWS + inlineRows.getRowCount();
            channel.sendLastFragment(encodeRows(inlineRows, reference));
            return;
        }
        state.getPositions().readRows(query.accountId(), query.instrumentId(), lastInstrumentId, rows -> {
            if (rows.getRowCount() <= MAX_SHARD_ENCODED_ROWS) {
                channel.sendLastFragment(encodeRows(rows, reference));
            } else if (pendingRowCount.get() >= MAX_PENDING_ROW_COUNT) {
                channel.responder()
                        .fail(
                                ErrorCode.OVERLOADED,
                                "the limit of " + MAX_PENDING_ROW_COUNT + " rows in unanswered reads is reached");
            } else {
                pendingRowCount.addAndGet(rows.getRowCount());
                workers.execute(() -> channel.sendLastFragment(
                        encodeRows(rows, reference), () -> pendingRowCount.addAndGet(-rows.getRowCount())));
            }
        });
    }

    private byte[] encodeRows(RowBatch rows, ReferenceCatalog reference) {
        ByteWriter writer = new ByteWriter(rows.getRowCount() * TYPICAL_ROW_BYTES);
        for (int row = 0; row < rows.getRowCount(); row++) {
            RowScales scales = reference.getRowScales(rows.getInstrumentId(row));
            PositionRow.encode(
                    writer,
                    rows.getInstrumentId(row),
                    rows.getQuantity(row),
                    scales.quantityScale(),
                    rows.getCashHigh(row),
                    rows.getCashLow(row),
                    scales.cashScale());
        }
        return writer.toByteArray();
    }

    /** Returns a sender of an immutable view of {@code table}. */
    private Consumer<AnswerChannel> captureTable(Query.Table table) {
        StateMachine state = applier.getState();
        CutCatalog cuts = state.getCuts();
        ActionCatalog actions = state.getReferenceData().getActions();
        return switch (table) {
            case CUTS ->
                new ListAnswer<>(cuts::countRetainedCuts, () -> cuts.streamRetainedCuts(0), CutInfo::encode)::send;
            case PENDING_AMENDMENTS -> createListSender(state.getPendingAmendments(), PendingAmendment::encode);
            case INSTRUMENTS -> createListSender(state.getReferenceData().getInstruments(), Instrument::encode);
            case ACCOUNTS -> createListSender(state.getReferenceData().getAccounts(), Account::encode);
            case ATTRIBUTE_NAMES ->
                createListSender(state.getReferenceData().getAttributes().getNames(), AttributeName::encode);
            case SPLITS -> createListSender(actions.getAllSplits(), BookedAction::encode);
            case REMOVED_SPLITS -> createListSender(actions.getRemovedSplits(), BookedAction::encode);
            case EXPIRIES -> createListSender(actions.getAllExpiries(), BookedAction::encode);
            case UNLISTED_ACTIONS -> {
                ReferenceCatalog reference = state.getReferenceData().copy();
                yield createValueSender(writer ->
                        writer.writeList(ReferenceQueries.findUnlistedActions(reference), UnlistedAction::encode));
            }
            case RETIRED_INSTRUMENTS ->
                createListSender(state.getReferenceData().getRetiredIds(), IdBlock::encode);
            case ACTIVATION_POSITION, VERSION_2_POSITION -> {
                long position = Math.max(
                        state.getActivationPosition(),
                        table == Query.Table.ACTIVATION_POSITION && state.getVersion() >= 3
                                ? actions.findLastInexactSplitPosition()
                                : 0);
                yield createValueSender(writer -> writer.writeVarLong(position));
            }
            case REFERENCE_POSITION -> {
                long position = referenceTracker.observeCatalog(
                        state.getReferenceData(), applier.getWatermark().position());
                yield channel -> channel.sendLastFragment(
                        new ByteWriter().writeVarLong(position).toByteArray());
            }
            case SUMMARY -> {
                LedgerSummary summary = state.getSummary();
                Supplier<List<MarksDate>> marksDates = state.getMarks().captureDates();
                List<DefinedSource> sources = state.getSources().getDefinitions();
                yield createValueSender(writer -> {
                    summary.encode(writer);
                    new SummaryAppendix(marksDates.get(), sources).encode(writer);
                });
            }
        };
    }

    private static Consumer<AnswerChannel> createValueSender(Consumer<ByteWriter> encoder) {
        return channel -> channel.runOnWorker(() -> {
            ByteWriter writer = new ByteWriter();
            encoder.accept(writer);
            channel.sendLastFragment(writer.toByteArray());
        });
    }

    private static <T> Consumer<AnswerChannel> createListSender(
            Collection<T> elements, BiConsumer<T, ByteWriter> encoder) {
        return new ListAnswer<>(elements::size, elements::stream, encoder)::send;
    }
}
