package io.ruthven.server.sequencer;

import io.ruthven.client.transport.RequestConnection;
import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.RaftHost;
import io.ruthven.protocol.command.ChecksumReport;
import io.ruthven.protocol.command.ChecksumReport.Subject;
import io.ruthven.protocol.command.CreatePastCut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Responder;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Response.LeaderNotice;
import io.ruthven.rows.cut.CutSource;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.Connection;
import io.ruthven.runtime.ConnectionHandler;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.server.cut.CutService;
import io.ruthven.server.feed.FeedService;
import io.ruthven.server.history.HistoryService;
import io.ruthven.server.learner.LogFeed;
import io.ruthven.server.security.AccountCondition;
import io.ruthven.server.security.ClusterMembership;
import io.ruthven.server.sequencer.admission.Admission;
import io.ruthven.server.sequencer.admission.InternalCommandProposer;
import io.ruthven.server.sequencer.admission.MarksRestorer;
import io.ruthven.server.sequencer.admission.MigrationSteps;
import io.ruthven.server.sequencer.admission.Proposals;
import io.ruthven.server.sequencer.admission.ShardPressure;
import io.ruthven.server.sequencer.admission.ShardedCutLimit;
import io.ruthven.server.sequencer.admission.SubmissionCodec;
import io.ruthven.server.sequencer.admission.SubmittedBatch;
import io.ruthven.server.sequencer.apply.Applier;
import io.ruthven.server.sequencer.apply.ChecksumAudit;
import io.ruthven.server.sequencer.apply.EntryPreparer;
import io.ruthven.server.sequencer.apply.GrowthThrottle;
import io.ruthven.server.sequencer.apply.HeapBudget;
import io.ruthven.server.sequencer.apply.ReadBarriers;
import io.ruthven.server.sequencer.context.ReplicaActivity;
import io.ruthven.server.sequencer.context.SequencerEnvironment;
import io.ruthven.server.sequencer.health.ClockStatus;
import io.ruthven.server.sequencer.health.ResourcePressure;
import io.ruthven.server.sequencer.placement.ShardMonitor;
import io.ruthven.server.sequencer.query.CutLookup;
import io.ruthven.server.sequencer.query.LimitedRelay;
import io.ruthven.server.sequencer.query.QueryService;
import io.ruthven.server.sequencer.query.RowScanner;
import io.ruthven.server.settings.ReplicaSettings;
import io.ruthven.server.staging.StagingEnvironment;
import io.ruthven.server.store.LoadedState;
import io.ruthven.server.store.StateStore;
import io.ruthven.server.store.StoreHost;
import io.ruthven.state.StateListener;
import io.ruthven.state.StateMachine;
import io.ruthven.state.StateSnapshot;
import io.ruthven.state.legacy.UnknownResultException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects Raft, the state machine and their storage, and drives them from one event loop. */
public final class Sequencer {
    private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);

    /** Limits the writes that a learner's credential can cause on the voters. */
    private static final long LEARNER_CHECKPOINT_INTERVAL_NS = 10_000_000_000L;

    private record Subscriber(Outbox outbox, Consumer<Response> onNotice) {}

    private final SequencerEnvironment environment;
    private final Clock clock;
    private final ReplicaNode raft;
    private final StateStore store;
    private final RaftMembership membership;
    private final DirectoryPublisher directory;
    private final LogFeed feed;
    private final FeedService sliceFeed;
    private final Proposals proposals;
    private final GrowthThrottle throttle;
    private final Applier applier;
    private final ReadBarriers barriers;
    private final Admission admission;
    private final InternalCommandProposer internalCommands;
    private final ChecksumAudit audit;
    private final CutService cuts;
    private final MarksRestorer marksRestorer;
    private final QueryService queries;
    private final ControlService control;
    private final List<Subscriber> subscribers = new ArrayList<>();
    private LeaderNotice notice = new LeaderNotice(0, 0, false);

    private boolean isVersion2Active;
    private long nextLearnerCheckpointNs;
    private volatile ReplicaActivity activity = ReplicaActivity.STARTING;
    private volatile ClockStatus clockStatus = new ClockStatus(0, 0);
    private volatile boolean isMemoryLow;
    private volatile long nextCutBytes;

    public Sequencer(SequencerEnvironment environment) {
        this.environment = environment;
        Platform platform = environment.platform();
        ReplicaSettings settings = environment.settings();
        Callbacks callbacks = new Callbacks();
        clock = platform.getClock();
        nextLearnerCheckpointNs = clock.getMonotonicNs();
        raft = new ReplicaNode(environment, callbacks);
        directory = new DirectoryPublisher(environment.config(), raft);
        membership = new RaftMembership(environment, raft);
        store = environment.storeFactory().apply(callbacks);
        raft.createRole(this::measurePressure, store);
        proposals = new Proposals(
                raft,
                clock,
                () -> raft.getRole().advanceTime(),
                environment.listener(),
                settings.sequencer().pipelineIntervalNs());
        throttle = new GrowthThrottle(raft, this::isReadingSnapshot);
        applier = new Applier(
                raft,
                proposals,
                environment.listener(),
                new EntryPreparer.Environment(
                        environment.log(),
                        environment.loop(),
                        platform.startWorkerPool("prepare", 3),
                        settings.sequencer().prepareBatchBytes()),
                store::getUnwrittenCheckpointCount,
                throttle);
        barriers = new ReadBarriers(raft, applier, clock);
        admission = new Admission(
                raft,
                applier,
                barriers,
                proposals,
                this::checkResources,
                settings.cuts().maxEndOfDayPartCount(),
                new StagingEnvironment(
                        platform, environment.loop(), settings.sequencer().maxInlineRowCount()));
        Executor queryWorkers = platform.startWorkerPool("query", 2);
        internalCommands = new InternalCommandProposer(
                raft,
                environment.log(),
                applier,
                proposals,
                settings.sequencer(),
                environment.getShardTopology(),
                new ShardMonitor(environment),
                new MigrationSteps(environment, store, queryWorkers),
                admission.getStager(),
                platform);
        audit = new ChecksumAudit(raft, applier, environment.loop(), store::confirmCheckpoint);

        marksRestorer = new MarksRestorer(raft, applier, proposals, store, environment.loop());
        cuts = new CutService(
                environment.replicaId(),
                settings.cuts(),
                platform,
                environment.loop(),
                new CutLookup(raft, applier, barriers, store, audit, environment.loop(), queryWorkers));
        queries = new QueryService(
                applier,
                barriers,
                queryWorkers,
                new HistoryService(platform, environment.loop()),
                new RowScanner(environment.replicaId(), cuts.getSections(), throttle, queryWorkers, clock),
                new LimitedRelay(platform, environment.config(), environment.loop()));

        control = new ControlService(
                raft, applier, proposals.getResends(), internalCommands, store, environment.listener());
        feed = new LogFeed(
                environment.toLearnerEnvironment(),
                raft,
                barriers::runAfterReadIndex,
                () -> raft.getRole().listPathIds());
        sliceFeed = new FeedService(settings.feed(), platform, environment.loop(), raft, applier, barriers);
    }

    /**
     * Registers a session loop, before {@link #start}. {@code onNotice} runs on the loop, and the loop flushes {@code
     * toSequencer}.
     */
    public SubmissionCodec addSessionLoop(EventLoop sessionLoop, Outbox toSequencer, Consumer<Response> onNotice) {
        Outbox outbox = new Outbox(sessionLoop);
        subscribers.add(new Subscriber(outbox, onNotice));
        return admission.addCodec(
                environment.settings().sequencer().maxPreparedBytes(), clock, sessionLoop, outbox, toSequencer);
    }

    public void start() {
        environment.loop().execute(() -> {
            environment.loop().addAgent(this::poll);
            raft.getRole().start();
            tickPeriodically();
        });
    }

    public int getReplicaId() {
        return environment.replicaId();
    }

    /** Opens a session with a peer. Must be called on {@code loop}, which may be any. */
    public RequestConnection connectSession(EventLoop loop, int peerId) {
        return new RequestConnection(environment.dialer(), loop, peerId, Purpose.SESSION, membership.getClusterId());
    }

    public EventLoop getLoop() {
        return environment.loop();
    }

    public CutService getCutService() {
        return cuts;
    }

    public FeedService getSliceFeed() {
        return sliceFeed;
    }

    public LogFeed getLogFeed() {
        return feed;
    }

    /** Returns the replica that feeds this learner; 0 without one, and on a voter. Thread-safe. */
    public int getSourceId() {
        return raft.getSourceId();
    }

    public StateStore getStore() {
        return store;
    }

    public ClusterMembership getMembership() {
        return membership;
    }

    /** Thread-safe. */
    public ReplicaActivity getActivity() {
        return activity;
    }

    /** Thread-safe. */
    public ClockStatus getClockStatus() {
        return clockStatus;
    }

    /** Thread-safe. */
    public void setMemoryLow(boolean isLow) {
        isMemoryLow = isLow;
    }

    /** Thread-safe. */
    public void setHeapBudget(HeapBudget budget) {
        throttle.setBudget(budget);
    }

    /** Returns the size of the rows of a cut, as of the last tick. Thread-safe. */
    public long getNextCutBytes() {
        return nextCutBytes;
    }

    public ConnectionHandler acceptPeer(int peerId, Connection connection) {
        return raft.acceptPeer(peerId, connection);
    }

    public void answerRead(Request.Read read, @Nullable AccountCondition accounts, Responder responder) {
        queries.answerRead(read, accounts, responder);
    }

    /** Answers a request for the status, or an operator's request to Raft. */
    public void answerControlRequest(Request request, Responder responder) {
        if (request instanceof Request.RequestCheckpoint) {
            if (clock.getMonotonicNs() - nextLearnerCheckpointNs >= 0) {
                nextLearnerCheckpointNs = clock.getMonotonicNs() + LEARNER_CHECKPOINT_INTERVAL_NS;
                raft.getRole().requestCheckpoint();
            }
            responder.respond(new Response.Done());
        } else {
            responder.respond(control.answerRequest(request));
        }
    }

    private boolean poll() {
        long nowNs = clock.getMonotonicNs();
        boolean madeProgress = applyCommittedEntries();
        publishDirectory();
        publishLeaderChange();
        if (store.getUnwrittenCheckpointCount() > 0 && internalCommands.isCheckpointWriteLate()) {
            store.expediteCheckpoints();
        }
        madeProgress |= admission.admitBatches(nowNs);
        if (raft.canPropose()) {
            proposals.proposeIfDue(nowNs);
        }
        proposals.completeDecided(applier.getWatermark());
        long commitIndex = raft.getCommitIndex();
        raft.tick(nowNs);
        // The next entry leaves before anything else happens, because its round trip is the critical path.
        raft.getRole().flush();
        for (int index = 0; index < subscribers.size(); index++) {
            subscribers.get(index).outbox.flush();
        }
        sliceFeed.publishPosition();
        queries.releaseReads();
        feed.sendPages(nowNs);
        return madeProgress || raft.getCommitIndex() > commitIndex || hasLeaderChanged() || proposals.hasDecidedEntry();
    }

    /** Skips an entry whose result this replica cannot derive, with a checkpoint of the voters that have applied it. */
    private boolean applyCommittedEntries() {
        try {
            return applier.applyCommittedEntries();
        } catch (UnknownResultException e) {
            if (raft.getMembership().voterIds().equals(List.of(environment.replicaId()))) {
                throw e;
            }
            LOG.warn("Requesting a checkpoint of the other voters, because {}", e.getMessage());
            store.requirePeerCheckpoint(raft.getAppliedIndex(), String.valueOf(e.getMessage()));
            raft.reloadCheckpoint();
            return true;
        }
    }

    /** Also ensures that an idle loop polls often enough for Raft's timeouts. */
    private void tickPeriodically() {
        barriers.handleTimeouts(clock.getMonotonicNs());
        queries.handleTimeouts(clock.getMonotonicNs());
        long agreedMicros = raft.getRole().advanceTime();
        raft.getRole()
                .tick(
                        clock.getMonotonicNs(),
                        isVersion2Active,
                        admission.advanceWaits(environment.settings().raft().getTickIntervalNs()),
                        internalCommands);
        nextCutBytes = applier.isLoaded() ? applier.getState().getPositions().getEncodedBytes() : 0;
        // The pages of the rows that a migration has dropped are never used again.
        if (applier.isLoaded()
                && (isMemoryLow
                        || (applier.getState().isSharded()
                                && applier.getState().getPositions().hasFreeSlabs()))) {
            applier.getState().getPositions().releaseFreeSlabs();
        }
        activity = new ReplicaActivity(
                raft.isServing(),
                raft.isLeader(),
                raft.getRole().isConnectedToAllPeers(),
                admission.getSubmissionCount(),
                raft.getCommitIndex());
        clockStatus = new ClockStatus(
                raft.getRole().getSkewMicros(),
                applier.isLoaded() && raft.isLeader()
                        ? Math.max(0, applier.getState().getTimestampMicros() - agreedMicros)
                        : 0);
        environment.loop().schedule(environment.settings().raft().getTickIntervalNs(), this::tickPeriodically);
    }

    private boolean hasLeaderChanged() {
        return notice.term() != raft.getTerm()
                || notice.leaderId() != Math.max(0, raft.getLeaderId())
                || notice.isServing() != raft.isServing();
    }

    private void publishDirectory() {
        Response changed = directory.pollChange();
        if (changed != null) {
            subscribers.forEach(subscriber -> subscriber.outbox.execute(() -> subscriber.onNotice.accept(changed)));
        }
    }

    private void publishLeaderChange() {

        // Unlike the state, the log knows the cluster's version also during a load.
        boolean tracksClients = environment.log().getFormatVersion() > 1;
        if (!hasLeaderChanged()
                && tracksClients == notice.tracksClients()
                && raft.getRole().isSlow() == notice.isSlow()) {
            return;
        }
        LeaderNotice current = new LeaderNotice(
                raft.getTerm(),
                Math.max(0, raft.getLeaderId()),
                raft.isServing(),
                tracksClients,
                raft.getRole().isSlow());
        subscribers.forEach(subscriber -> subscriber.outbox.execute(() -> subscriber.onNotice.accept(current)));
        if (hasLeaderChanged()) {
            proposals.failAll(new Failure(ErrorCode.NOT_LEADER, "this replica no longer leads term " + notice.term()));
        }
        if (current.isServing() != notice.isServing()) {
            raft.getRole().onServingChanged();
            LOG.info(
                    "{} serving at position {}",
                    current.isServing() ? "Started" : "Stopped",
                    applier.getWatermark().position());
        }
        notice = current;
    }

    private boolean isReadingSnapshot() {
        return store.getUnwrittenCheckpointCount() > 0
                || cuts.isRenderingLiveRows()
                || admission.getStager().isReadingSnapshot()
                || queries.getPendingScanCount() > 0;
    }

    private ResourcePressure measurePressure() {
        // Two checkpoints may be in progress, and are written even while fills are refused.
        if (store.getFreeBytes() - 2 * store.getCheckpointBytes()
                < environment.settings().sequencer().diskReserveBytes()) {
            return ResourcePressure.DISK;
        }
        return isMemoryLow ? ResourcePressure.MEMORY : ResourcePressure.NONE;
    }

    /** End of day and the release of cuts are never refused: they are how an operator frees resources. */
    private @Nullable Failure checkResources(SubmittedBatch batch) {
        if (batch.hasCut() && (cuts.isSaturated() || hasTooManyShardedCuts())) {
            return new Failure(
                    ErrorCode.OVERLOADED,
                    environment.settings().cuts().maxCutsInProgress() + " cuts are in progress, which is the limit");
        }
        int maxPastCutCount = environment.settings().cuts().maxCutsInProgress() / 2;
        if (batch.hasPastCut() && applier.isLoaded() && countCompetingCuts(batch) >= maxPastCutCount) {
            return new Failure(
                    ErrorCode.OVERLOADED, maxPastCutCount + " cuts are unconfirmed, which is the limit for a past cut");
        }
        Failure refusal = batch.addsData() ? raft.getRole().findRefusal() : null;
        if (refusal == null && batch.addsData() && applier.isLoaded()) {
            refusal = ShardPressure.findRefusal(applier.getState().findShardCatalog());
        }
        return refusal != null || batch.hasOnlyTrades() ? refusal : marksRestorer.findRefusal(batch.commands);
    }

    private boolean hasTooManyShardedCuts() {
        return applier.isLoaded()
                && applier.getState().isSharded()
                && ShardedCutLimit.isReached(
                        applier.getState().getCuts().getUnconfirmedCuts(),
                        raft.getRole().advanceTime(),
                        environment.settings().cuts().maxCutsInProgress());
    }

    /** Counts the unconfirmed cuts that need the archive if the past cut at the end of {@code batch} does, and else the others. */
    private long countCompetingCuts(SubmittedBatch batch) {
        boolean needsArchive =
                batch.commands.getCommand(batch.commands.getCommandCount() - 1) instanceof CreatePastCut request
                        && store.needsArchive(request.position());
        return applier.getState().getCuts().getUnconfirmedCuts().stream()
                .filter(cut -> store.needsArchive(cut.position()) == needsArchive)
                .count();
    }

    private void reportCheckpoint(long position, String checksum) {
        internalCommands.recordDurableCheckpoint(position, store.getCheckpointBytes());
        audit.reportChecksum(
                new ChecksumReport(Subject.CHECKPOINT, position, environment.replicaId(), 0, checksum), null);
    }

    /** Routes the events of Raft, the store and the state machine to each other. */
    private final class Callbacks implements RaftHost, StoreHost, StateListener {
        private static final long PEER_CHECKPOINT_TIMEOUT_NS = 10_000_000_000L;

        private long loadCount;

        @Override
        public void send(int peerId, byte[] frame, int offset, int length) {
            raft.getRole().getLink(peerId).sendRaftFrame(frame, offset, length);
        }

        @Override
        public void loadCheckpoint(long minIndex) {
            loadCount++;
            isVersion2Active = false;
            applier.discardState();
            store.load(minIndex, this::onStateLoaded);
        }

        /** Prefers a peer's checkpoint to replaying applied entries, unless no peer is able to write one. */
        @Override
        public void lowerCheckpointIndex(long minIndex) {
            store.lowerMinIndex(Math.max(minIndex, raft.getAppliedIndex()));
            long loadNumber = loadCount;
            environment.loop().schedule(PEER_CHECKPOINT_TIMEOUT_NS, () -> {
                if (loadCount == loadNumber) {
                    store.lowerMinIndex(minIndex);
                }
            });
        }

        private void onStateLoaded(LoadedState state) {
            if (state.metadata().index() < environment.log().getBaseIndex()) {
                // A checkpoint has replaced the log and was then found corrupt. The log requests another load.
                raft.onCheckpointLoaded(state.metadata());
                return;
            }
            state.stateMachine().setListener(this);
            onVersionActivated(state.stateMachine().getVersion());
            LOG.info("Loaded the state at position {}", state.stateMachine().getPosition());
            applier.installState(state);
            internalCommands.recordCheckpoint();
            if (!state.checksum().isEmpty()) {
                reportCheckpoint(state.stateMachine().getPosition(), state.checksum());
            }
        }

        @Override
        public void onStatusChanged(String description) {
            LOG.info("{}", description);
            membership.publishClusterId();
            environment.listener().onStatusChanged(raft.getStatus(), description);
        }

        @Override
        public void onFileDamaged(String name) {
            environment.listener().onFileDamaged(name);
        }

        @Override
        public void onCheckpointInstalled(CheckpointMetadata checkpoint) {
            raft.onCheckpointInstalled(checkpoint);
        }

        @Override
        public void reloadState() {
            raft.reloadCheckpoint();
        }

        @Override
        public boolean isBusy() {
            return raft.getRole().isLastChoiceForDownloads();
        }

        @Override
        public void requestCheckpoint() {
            raft.getRole().requestCheckpoint();
        }

        @Override
        public void checkVersion(int version) {
            int maxVersion = environment.settings().maxStateMachineVersion();
            if (version > maxVersion) {
                throw new UnsupportedOperationException("the cluster has activated state machine version " + version
                        + ", but server.max_state_machine_version is " + maxVersion);
            }
        }

        @Override
        public void onVersionActivated(int version) {
            checkVersion(version);
            isVersion2Active = version > 1;
            proposals.setCutSharingEnabled(isVersion2Active);
            LOG.info("State machine version {} is active", version);
            environment.log().raiseFormatVersion(version);
        }

        @Override
        public void onUndecodableCommand(long position) {
            throw new UnsupportedOperationException("cannot decode the committed command at position " + position
                    + "; it needs a release with a state machine version above " + StateMachine.VERSION);
        }

        @Override
        public void onCut(CutSource cut) {
            cuts.onCut(cut);
        }

        @Override
        public void onCutConfirmed(CutRoot root) {
            cuts.onCutConfirmed(root);
        }

        @Override
        public void onPastCutRequested() {
            cuts.rebuildUnconfirmedCuts();
        }

        @Override
        public void onCheckpoint(StateSnapshot snapshot) {
            long position = snapshot.getPosition();
            internalCommands.recordCheckpoint();
            store.writeCheckpoint(
                    snapshot, raft.getCheckpointMetadata(), checksum -> reportCheckpoint(position, checksum));
        }

        @Override
        public void onChecksumConfirmed(ChecksumReport report) {
            audit.onChecksumConfirmed();
            if (report.subject() == Subject.CUT) {
                cuts.onChecksumConfirmed(report.position(), report.checksum());
            }
        }
    }
}
