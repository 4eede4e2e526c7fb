package io.ruthven.state;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.BackOfficeBooking;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.PendingAmendment;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.ResultSink;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.StagingCommand;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.command.WatchCommand;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.feed.FeedEvent;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.booking.Ledger;
import io.ruthven.state.booking.action.StagingRules;
import io.ruthven.state.booking.context.MissingRowException;
import io.ruthven.state.booking.staging.PlanFactory;
import io.ruthven.state.booking.trade.StatelessRules;
import io.ruthven.state.catalog.CatalogReads;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.CheckpointCatalog;
import io.ruthven.state.catalog.CutCatalog;
import io.ruthven.state.catalog.CutReports;
import io.ruthven.state.catalog.HeaderHashes;
import io.ruthven.state.catalog.LogState;
import io.ruthven.state.catalog.MarksCatalog;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.state.catalog.ShardCatalog;
import io.ruthven.state.catalog.SourceCatalog;
import io.ruthven.state.catalog.StoredCatalog;
import io.ruthven.state.client.ClientCatalog;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistorySegment;
import io.ruthven.state.prepare.BatchParser;
import io.ruthven.state.prepare.FillResolver;
import io.ruthven.state.prepare.PreparedBatch;
import io.ruthven.state.prepare.RetryFinder;
import java.io.IOException;
import java.io.InputStream;
import java.time.LocalDate;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies committed commands. Results, history records, cuts and checkpoints depend on the log alone: not on the shard
 * count, on how commands are batched, or on whether the state was restored. One thread owns an instance.
 */
public final class StateMachine {
    /** The newest version of the rules and formats. It takes effect once a {@link Genesis} logs it. */
    public static final int VERSION = 4;

    /** Attaching this many pending amendments takes some tens of milliseconds, after which the host should send its heartbeats. */
    public static final int ATTACHMENTS_PER_ENTRY = 1000;

    private final ReplicatedState state;
    private final Catalogs catalogs;
    private final LogState log;
    private final AdminCommandHandler adminCommands;
    private final ShardRules shardRules;
    private final WatchRules watchRules;
    private final CutRootFinder cutRoots;
    private final RecentDigests recentDigests;
    private final FillHistory history;
    private final BatchParser parser = new BatchParser();
    private final FillResolver resolver;
    private final PreparedBatch inlineBatch = new PreparedBatch();
    private final AtomicLong completedPosition;
    private StateListener listener = StateListener.NONE;

    /**
     * Creates the empty state at position 0.
     *
     * @param requiredReportCount equal reports that confirm a checksum: 2, or 1 in a cluster of one voter
     */
    public StateMachine(FillHistory history, PositionStore emptyPositions, int requiredReportCount) {
        this(new ReplicatedState(new Catalogs(), history, emptyPositions, List.of()), history, requiredReportCount);
    }

    private StateMachine(ReplicatedState state, FillHistory history, int requiredReportCount) {
        this.state = state;
        this.catalogs = state.getCatalogs();
        this.log = catalogs.getLog();
        recentDigests = new RecentDigests(catalogs);
        this.shardRules = new ShardRules(state, requiredReportCount);
        this.adminCommands = new AdminCommandHandler(state, shardRules, requiredReportCount);
        this.watchRules = new WatchRules(state);
        this.cutRoots = new CutRootFinder(history);
        this.history = history;
        this.completedPosition = new AtomicLong(log.getPosition());
        this.resolver = createResolver();
    }

    /**
     * Loads what {@link StateSnapshot#writeTo} wrote.
     *
     * @param onHistoryConfigured runs once {@code history} has its hash seed and closed dates, before the rows are read
     */
    public static StateMachine restore(
            InputStream input,
            FillHistory history,
            PositionStore emptyPositions,
            int requiredReportCount,
            Runnable onHistoryConfigured)
            throws IOException {
        return new StateMachine(
                StateSnapshot.readState(input, history, emptyPositions, onHistoryConfigured),
                history,
                requiredReportCount);
    }

    public void setListener(StateListener listener) {
        this.listener = listener;
    }

    /** Does {@link Ledger#setUnitChangeResults}. */
    public void setUnitChangeResults(Map<Integer, Status> results) {
        state.getLedger().setUnitChangeResults(results);
    }

    /**
     * Releases cuts and deletes history like the logged commands, but also above the archived position, where the segments of open dates remain.
     * Only for a state that starts a new cluster, under version 2 or later. A checkpoint must follow.
     */
    public void forceHistoryDeletion(long position, List<Long> releasedCuts, List<Long> lostSegments) {
        state.abandonMigration();
        lostSegments.forEach(catalogs.getCheckpoints()::removeSegment);
        releasedCuts.forEach(catalogs::releaseCut);
        catalogs.deleteHistory(position);
    }

    /** Sets the term and the leader's time for the commands that follow. */
    public void beginEntry(long term, long timestampMicros) {
        recentDigests.recordEntryEnd();
        watchRules.beginEntry(term);
        log.beginEntry(term, timestampMicros);
    }

    /** Returns a resolver through which another thread takes work from {@link #findDuplicates} and {@link #applyBatch}. */
    public FillResolver createResolver() {
        return new FillResolver(
                history, () -> state.getLedger().getReference(), new StatelessRules(), completedPosition::getAcquire);
    }

    /** Returns a finder through which another thread answers most retries before {@link #findDuplicates}. */
    public RetryFinder createRetryFinder() {
        return new RetryFinder(history, completedPosition::getAcquire, StatelessRules::new);
    }

    /** Does {@link Ledger#findDuplicates} for a parsed batch that is not yet logged. Changes no state. */
    public CompletableFuture<Void> findDuplicates(PreparedBatch batch) {
        resolver.resolveBatch(batch);
        return state.getLedger().findDuplicates(batch);
    }

    /** Counts the pending amendments that a resolved batch will attach. Returns 0 if all of them would fit one entry. */
    public int estimateAttachmentCount(PreparedBatch batch) {
        return getPendingCount() <= ATTACHMENTS_PER_ENTRY
                ? 0
                : state.getLedger().countWaitingAmendments(batch, ATTACHMENTS_PER_ENTRY);
    }

    public int getPendingCount() {
        return catalogs.getPending().getCount();
    }

    /** Does {@link Ledger#explainDuplicate}. */
    public Result explainDuplicate(Command command, long originalPosition) {
        return state.getLedger().explainDuplicate(command, originalPosition);
    }

    /** Does {@link Ledger#preloadChains}. */
    public CompletableFuture<Void> preloadChains(PreparedBatch batch) {
        return state.getLedger().preloadChains(batch);
    }

    /** Returns whether a checkpoint has moved part of the catalogs to a file. */
    public boolean hasCatalogFile() {
        return catalogs.getStored().getPosition() > 0
                || catalogs.getCheckpoints().getFileList().getPosition() > 0;
    }

    /** Returns a task for a worker that caches what applying {@code commands} reads from catalog files, if anything. */
    public Optional<Runnable> createCatalogPreload(List<Command> commands) {
        List<Command> readers = commands.stream()
                .filter(command -> CatalogReads.mayReadFile(catalogs, command))
                .toList();
        if (readers.isEmpty()) {
            return Optional.empty();
        }
        CatalogReads reads = new CatalogReads(catalogs.copy());
        return Optional.of(() -> readers.forEach(reads::readEntries));
    }

    /** Returns false if {@link #createEntryPreload} has no task for any command. */
    public boolean mayNeedEntryPreload() {
        return hasCatalogFile() || log.getVersion() < 3;
    }

    /** Combines {@link #createCatalogPreload} and {@link Ledger#createHistoryPreload} for the next committed entry. */
    public Optional<Runnable> createEntryPreload(List<Command> commands) {
        List<Runnable> tasks = Stream.concat(
                        createCatalogPreload(commands).stream(),
                        commands.stream().flatMap(command -> state.getLedger().createHistoryPreload(command).stream()))
                .toList();
        return tasks.isEmpty() ? Optional.empty() : Optional.of(() -> tasks.forEach(Runnable::run));
    }

    /** Does {@link Ledger#planAhead}. */
    public CompletableFuture<Void> planAhead(BackOfficeBooking booking, Executor workers) {
        return state.getLedger().planAhead(booking, workers);
    }

    /**
     * Applies the commands of a parsed batch that have no early result. Each takes one log position and gets one result,
     * also if malformed.
     *
     * @throws UnsupportedOperationException at a {@link Genesis} with a newer version, whose rules this replica lacks,
     *     or at a change of units under version 2 whose result cannot be determined
     */
    public void applyBatch(PreparedBatch batch, String principal) {
        resolver.resolveBatch(batch);
        state.getLedger().beginBatch(batch, principal);
        batch.setFirstPosition(log.getPosition() + 1);
        int index = applySpan(batch, 0);
        while (index < batch.getCommandCount()) {
            if (!batch.hasEarlyResult(index)) {
                applySingleCommand(batch, index, principal);
            }
            index += 1 + applySpan(batch, index + 1);
        }
        completedPosition.setRelease(log.getPosition());
    }

    /** Takes length-prefixed commands through every stage of the pipeline, on the calling thread. */
    public void apply(byte[] buffer, int offset, int length, String principal, ResultSink results) {
        ByteReader commands = new ByteReader(buffer, offset, length);
        while (commands.hasRemaining()) {
            parser.parseBatch(commands, inlineBatch);
            applyBatch(inlineBatch, principal);
            inlineBatch.emitResults(results);
        }
    }

    /** Makes this instance unusable for anything but the replay. */
    HistoryReplay startReplay() {
        return new HistoryReplay(state, adminCommands);
    }

    /** Returns the position of the last applied command. */
    public long getPosition() {
        return log.getPosition();
    }

    /** Returns the log time of the last applied command. */
    public long getTimestampMicros() {
        return log.getTimestampMicros();
    }

    /** Returns a copy, made in constant time, that any thread may read. */
    public LogState getLog() {
        return log.copy();
    }

    public RecentDigests getRecentDigests() {
        return recentDigests;
    }

    /** Returns the position of the last feed marker that this instance has applied, or 0. */
    public long getLastMarkerPosition() {
        return state.getRecorder().getLastMarkerPosition();
    }

    public long getActivationPosition() {
        return log.getActivationPosition();
    }

    /** Returns the active version, at most {@link #VERSION}. */
    public int getVersion() {
        return log.getVersion();
    }

    /** Returns the term of the entry that holds an applied {@code position}, or 0 for position 0. */
    public long getTermAt(long position) {
        return log.getTermAt(position);
    }

    /** Returns the cluster ID of the latest {@link Genesis}, or null before the first. */
    public @Nullable UUID getClusterId() {
        Genesis genesis = log.getGenesis();
        return genesis == null ? null : genesis.clusterId();
    }

    /** Returns the live catalog, for the owning thread only. */
    public ClientCatalog getClients() {
        return catalogs.getClients();
    }

    public StagingRules getStaging() {
        return state.getLedger().getStaging();
    }

    public PlanFactory createPlanFactory() {
        return state.getLedger().createPlanFactory();
    }

    public WatchRules getWatches() {
        return watchRules;
    }

    /** Returns a copy of the row digests of the buckets. */
    public long[] getBucketDigests() {
        return catalogs.getDigests().toArray();
    }

    /** Returns whether the rows are on shard servers, so that {@link #getPositions} is empty. */
    public boolean isSharded() {
        return catalogs.findShards() != null;
    }

    /** Returns the live catalog, for reads by the owning thread, or null while the voters hold the rows. */
    public @Nullable ShardCatalog findShardCatalog() {
        return catalogs.findShards();
    }

    /** Like {@link #findShardCatalog}, and includes the shard servers of a migration in progress. */
    public @Nullable ShardCatalog findCopyCatalog() {
        return catalogs.findCopies();
    }

    /** Does {@link Catalogs#isShardedAt}. */
    public boolean isShardedAt(long position) {
        return catalogs.isShardedAt(position);
    }

    /** Does {@link MigrationRules#selectOpeningEpochDay}. */
    public int selectOpeningEpochDay() {
        return adminCommands.getMigrationRules().selectOpeningEpochDay();
    }

    public SliceMap getSliceMap() {
        ShardCatalog shards = catalogs.findShards();
        return shards == null ? SliceMap.UNSHARDED : shards.getMap();
    }

    /**
     * Finds the root of the cut at {@code position}. The result is empty unless that is sharded, confirmed and retained.
     * The future is already complete for a recent cut. Otherwise {@code workers} read the disk, and may fail it.
     */
    public CompletableFuture<Optional<CutRoot>> findCutRoot(long position, Executor workers) {
        return cutRoots.findRoot(catalogs, position, workers);
    }

    /** Returns what the voters have confirmed of a sharded cut whose slices are still unconfirmed, and otherwise null. */
    public @Nullable HeaderHashes findConfirmedHeader(long position) {
        CutReports reports = shardRules.findReports(position);
        return reports == null ? null : reports.findConfirmedHeader();
    }

    /** Returns the applied state as a cut of the clients' default format, without changing or logging anything. */
    public CutSource captureUnloggedCut() {
        int formatVersion = isSharded() ? CutRoot.FORMAT_VERSION : CreateCut.FORMAT_VERSION;
        String marksVersion = catalogs.getMarks().resolveName("");
        return state.createCutSource(
                new CutInfo(getPosition(), new UUID(0, 0), "", 0, formatVersion, marksVersion, null, 0, ""));
    }

    /** Returns the position shards, for reads only. */
    public PositionStore getPositions() {
        return state.getPositions();
    }

    /** Returns a copy, made in constant time, that any thread may read. */
    public ReferenceCatalog getReferenceData() {
        return catalogs.getReference().copy();
    }

    /** Returns a copy, made in constant time, that any thread may read. */
    public CutCatalog getCuts() {
        return catalogs.getCuts().copy();
    }

    /** Returns an immutable view in identity order. */
    public Collection<PendingAmendment> getPendingAmendments() {
        return catalogs.getPending().getAll();
    }

    public List<SourceStatistics> getSourceStatistics() {
        return state.getLedger().getSourceStatistics();
    }

    public SourceCatalog getSources() {
        return catalogs.getSources();
    }

    public LedgerSummary getSummary() {
        return getSummary(state.getLedger().getSourceStatistics());
    }

    /** Returns a summary that has only the statistics of {@code sources}, in no particular order. */
    public LedgerSummary getSummary(IntStream sources) {
        return getSummary(sources.boxed()
                .flatMap(source -> state.getLedger().listSourceStatistics(source).stream())
                .toList());
    }

    private LedgerSummary getSummary(List<SourceStatistics> statistics) {
        return new LedgerSummary(
                getPosition(),
                LocalDate.ofEpochDay(catalogs.getClosedDates().firstOpenEpochDay()),
                statistics,
                getPendingAmendments().size(),
                catalogs.getCuts().getRetentionSeconds(),
                catalogs.getMarks().getVersionNames(),
                List.copyOf(catalogs.getCuts().getEndOfDayCuts()));
    }

    /** Returns the confirmed checksum, an empty string while unconfirmed, or null if the subject is not retained. */
    public @Nullable String findChecksum(ChecksumReport.Subject subject, long position) {
        return catalogs.findChecksum(subject, position);
    }

    /** Returns a copy, made in constant time, that any thread may read. */
    public CheckpointCatalog getCheckpoints() {
        return catalogs.getCheckpoints().copy();
    }

    /** Directly after {@link #restore}, equals {@link StateSnapshot#getHotSegments}. */
    public List<HistorySegment> getHotSegments() {
        return catalogs.getHotSegments();
    }

    public StoredCatalog getStoredCatalog() {
        return catalogs.getStored();
    }

    /** Returns the position from which every state can be rebuilt, and after which the history has no gap. */
    public long getOldestPosition() {
        return catalogs.getCheckpoints().getOldestPosition();
    }

    /** Declares that all cut requests until the next call were pending together, so those with the same marks share a cut. */
    public void beginSharedCuts() {
        adminCommands.beginSharedCuts();
    }

    public List<LogState.TimeReset> getTimeResets() {
        return log.getTimeResets();
    }

    public boolean isCheckpointDue() {
        return catalogs.isCheckpointDue();
    }

    /** Returns the marks catalog, for reads only. */
    public MarksCatalog getMarks() {
        return catalogs.getMarks();
    }

    /** Returns the name of the marks version that the history must supply before {@code command} applies, if any. */
    public Optional<String> findMarksToRestore(Command command) {
        return adminCommands.findMarksToRestore(command);
    }

    /** A span may include fills of a deferred client. */
    private int applySpan(PreparedBatch batch, int startIndex) {
        return getClients().getDeferred().isEmpty() ? state.getLedger().applySpan(batch, startIndex) : 0;
    }

    private void applySingleCommand(PreparedBatch batch, int index, String principal) {
        log.advancePosition(1);
        if (!watchRules.trySkipCommand(batch, index, principal)
                && !state.getLedger().tryApplyCopy(batch, index, principal)
                && !state.getLedger().tryApplyFills(batch, index)
                && !state.getLedger().tryApplyPrepared(batch, index, principal)) {
            applyDecodedCommand(batch, index, principal);
        }
    }

    /** Does {@link #applyBatch} by the general rules alone, as the reference for its shortcuts. */
    void applyWithoutFastPaths(PreparedBatch batch, String principal) {
        resolver.resolveBatch(batch);
        state.getLedger().beginBatch(batch, principal);
        for (int index = 0; index < batch.getCommandCount(); index++) {
            log.advancePosition(1);
            if (!watchRules.trySkipCommand(batch, index, principal)) {
                applyDecodedCommand(batch, index, principal);
            }
        }
    }

    private void applyDecodedCommand(PreparedBatch batch, int index, String principal) {
        Command command = batch.getCommand(index);
        Result result;
        try {
            result = applyCommand(command, principal);
        } catch (MissingRowException e) {
            watchRules.deferClient(batch, index, e);
            return;
        }
        batch.setResult(index, result);
        if (command != null) {
            // A checkpoint, which the listener takes, includes the result of its own command.
            catalogs.getClients().recordResult(log.getPosition(), command, result);
            if (result.status() == Status.APPLIED) {
                DurabilityRules.countBulkChanges(catalogs, command);
                notifyListener(command);
            } else if (command instanceof CreatePastCut) {
                listener.onPastCutRequested();
            }
        }
        // The first genesis replaces the hash seed, and a retirement frees the index of its instrument.
        resolver.resolveBatch(batch);
    }

    private Result applyCommand(@Nullable Command command, String principal) {
        if (command == null) {
            listener.onUndecodableCommand(log.getPosition());
            return Result.ofRejected(Reason.MALFORMED);
        }
        if (log.getGenesis() == null && !(command instanceof Genesis)) {
            return Result.ofRejected(Reason.NOT_BOOTSTRAPPED);
        }
        if (command.getMinVersion() > log.getVersion()) {
            return Result.ofRejected(Reason.VERSION_NOT_ACTIVE);
        }
        if (command instanceof Booking || command instanceof Group) {
            return state.getLedger().applyBookings(command, principal);
        }
        if (command instanceof StagingCommand stagingCommand) {
            return getStaging().applyCommand(stagingCommand);
        }
        return command instanceof WatchCommand watchCommand
                ? watchRules.applyCommand(watchCommand, principal)
                : adminCommands.applyAndRecord(command, principal);
    }

    private void notifyListener(Command command) {
        if (FeedEvent.isEventType(command.getType())) {
            recentDigests.recordEvent();
        }
        if (command instanceof Genesis) {
            listener.onVersionActivated(log.getVersion());
        }
        if (command instanceof CreateCut || command instanceof PinEndOfDay) {
            listener.onCut(state.createCutSource());
        }
        if (command.getType().takesCheckpoint()) {
            listener.onCheckpoint(new StateSnapshot(state));
        }
        if (command instanceof ChecksumReport report
                && report.checksum().equals(findChecksum(report.subject(), report.position()))) {
            listener.onChecksumConfirmed(report);
        }
        CutRoot root = shardRules.pollConfirmedRoot();
        if (root != null) {
            cutRoots.cacheRoot(root);
            listener.onCutConfirmed(root);
        }
    }
}
