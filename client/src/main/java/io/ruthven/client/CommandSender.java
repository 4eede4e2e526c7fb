package io.ruthven.client;

import io.ruthven.client.SubmissionRouter.Route;
import io.ruthven.client.transport.RequestConnection;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.ClientSequence;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Failure;
import io.ruthven.protocol.wire.Response.PartialResults;
import io.ruthven.protocol.wire.SubmitHeader;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.Clock;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends numbered commands until each has a result. After any failure it starts a new attempt from the oldest
 * unanswered batch (go-back-N), so commands first apply in submission order.
 */
final class CommandSender {
    private static final long MIN_RETRY_DELAY_NS = 1_000_000;
    private static final long MAX_RETRY_DELAY_NS = 64_000_000;

    /** Bounds how much one merge postpones the timeout of a command. */
    private static final long MAX_MERGE_INTERVAL_NS = 25_000_000;

    private static final long DRAIN_TIMEOUT_NS = 100_000_000;

    private final long clientId;
    private final SubmissionRouter router;
    private final EventLoop loop;
    private final Clock clock;
    private final ClusterSessions sessions;
    private final long timeoutNs;
    private final CommandQueue queue;
    private final FramePacer pacer;

    /** Batches of the current attempt. They precede those in {@link #unsent} in submission order. */
    private final ArrayDeque<CommandBatch> inFlight = new ArrayDeque<>();

    private final ArrayDeque<CommandBatch> unsent = new ArrayDeque<>();
    private final ArrayDeque<SentFrame> spareFrames = new ArrayDeque<>();
    private final SubmitHeader header = new SubmitHeader();
    private final Runnable scheduledSendTask = this::runScheduledSend;

    private @Nullable Route target;
    private boolean isDraining;
    private long attempt;
    private long lastProgressNs;

    /**
     * Until a retry has its first result, only one batch is in flight. That spares an overloaded leader, and after a failover
     * no client's oldest commands queue behind another client's whole backlog.
     */
    private boolean isProbing;

    /** Not zero after a refusal. */
    private long retryDelayNs;

    private boolean isBackingOff;
    private boolean isSendScheduled;
    private long scheduledSendNs;
    private Reason timeoutReason = Reason.TIMEOUT;
    private volatile boolean stopsAtTimeout;

    /** Once set, no command is sent. */
    private @Nullable Reason stopReason;

    CommandSender(Platform platform, EventLoop loop, ClusterSessions sessions, ClientSettings settings) {
        this.clientId = platform.getRandom().nextLong() | 1;
        this.router = sessions.getRouter();
        this.loop = loop;
        this.clock = platform.getClock();
        this.sessions = sessions;
        this.timeoutNs = settings.timeout().toNanos();
        this.lastProgressNs = clock.getMonotonicNs();
        this.pacer = new FramePacer(lastProgressNs);
        Runnable sendTask = this::sendBatches;
        this.queue = new CommandQueue(settings.maxPendingCommands(), loop, () -> loop.execute(sendTask));
    }

    CommandQueue getQueue() {
        return queue;
    }

    void stopAtFirstTimeout() {
        stopsAtTimeout = true;
    }

    void onSessionsChanged() {
        Route route = router.findRoute();
        // Returning from a working follower only after its last result spares the commands a retry.
        isDraining = route != null
                && target != null
                && !inFlight.isEmpty()
                && route.term() == target.term()
                && route.session().isLeader()
                && target.session().canForward()
                && !target.connection().isClosed()
                && clock.getMonotonicNs()
                                - Math.max(lastProgressNs, inFlight.getFirst().getSealedNs())
                        < DRAIN_TIMEOUT_NS;
        if (!isDraining && !Objects.equals(route, target)) {
            target = route;
            pacer.resetRoute();
            retryDelayNs = 0;
            startAttempt();
            sendBatches();
        }
    }

    void checkTimeouts(long nowNs) {
        checkRoute(nowNs);
        long remainingNs = router.getRemainingNs(nowNs);
        if (remainingNs > 0 && remainingNs < RuthvenClient.TICK_INTERVAL_NS) {
            // A change of route takes two timeouts, and waiting for the next tick would lengthen each.
            loop.schedule(remainingNs, () -> checkRoute(clock.getMonotonicNs()));
        }
        onSessionsChanged();
        if (getMaxPacingIntervalNs() == 0 || computePacingDelayNs(nowNs) <= 0) {
            // A command's timeout starts when it is drained.
            queue.drainBatches(unsent, nowNs);
        }
        Failure refusal = sessions.findPermanentFailure();
        if (refusal != null) {
            abandonBatches(toReason(refusal.code()));
        }
        CommandBatch oldest = inFlight.isEmpty() ? unsent.peek() : inFlight.peek();
        if (oldest != null && nowNs - lastProgressNs >= timeoutNs && nowNs - oldest.getSealedNs() >= timeoutNs) {
            // The later commands end too, because they would apply without their predecessors.
            Reason reason = target == null ? Reason.NO_QUORUM : timeoutReason;
            stopReason = stopsAtTimeout ? reason : null;
            abandonBatches(reason);
            // The leader then drops the abandoned commands that it has not admitted, which would delay the next ones.
            startAttempt();
        }
        sendBatches();
    }

    private void checkRoute(long nowNs) {
        router.checkTimeouts(nowNs, (inFlight.isEmpty() || isDraining) ? 0 : queue.getPendingCommandCount());
    }

    void close() {
        abandonBatches(Reason.CLIENT_CLOSED);
    }

    /** Without a leader, commands stay in the queue, where they merge into large batches for the retry burst. */
    private void sendBatches() {
        if (stopReason != null) {
            abandonBatches(stopReason);
            return;
        }
        if (target == null || isDraining || isBackingOff || (isProbing && !inFlight.isEmpty())) {
            return;
        }
        long nowNs = clock.getMonotonicNs();
        long pacingDelayNs = computePacingDelayNs(nowNs);
        if (pacingDelayNs > 0) {
            scheduleSend(nowNs, pacingDelayNs);
            return;
        }
        queue.drainBatches(unsent, nowNs);
        while (!unsent.isEmpty() && (!isProbing || inFlight.isEmpty())) {
            CommandBatch batch = unsent.remove();
            if (batch.wasSent() && retryDelayNs == 0) {
                mergeFollowingBatches(batch);
            }
            inFlight.add(batch);
            if (!batch.isAnswered()) {
                pacer.recordSend(nowNs);
                sendBatch(batch, target);
            }
        }
    }

    private void sendBatch(CommandBatch batch, Route route) {
        header.setAttempt(route.term(), attempt)
                .setWatermark(sessions.getHistory().getWatermark())
                .setSequence(new ClientSequence(
                        clientId, batch.getFirstSequence(), inFlight.getFirst().getFirstSequence()));
        SentFrame frame = spareFrames.isEmpty() ? new SentFrame() : spareFrames.pop();
        frame.batch = batch;
        frame.sentAttempt = attempt;
        frame.answeredCount = 0;
        batch.sendCommands(route, header, frame);
    }

    private long computePacingDelayNs(long nowNs) {
        if (!unsent.isEmpty()) {
            return 0;
        }
        long contentionDelayNs = computeContentionDelayNs(nowNs);
        if (contentionDelayNs > 0 || inFlight.isEmpty()) {
            return contentionDelayNs;
        }
        long newestNs = inFlight.getLast().getSealedNs();
        long spanNs = newestNs - inFlight.getFirst().getSealedNs();
        return FramePacer.computePipelineIntervalNs(spanNs, queue.getPendingCommandCount()) - (nowNs - newestNs);
    }

    private long getMaxPacingIntervalNs() {
        return target == null ? 0 : target.connection().getMaxPacingIntervalNs();
    }

    /** Is positive only while the replica has many submitting sessions. */
    private long computeContentionDelayNs(long nowNs) {
        long maxIntervalNs = getMaxPacingIntervalNs();
        if (maxIntervalNs == 0 || !queue.hasSmallFrame()) {
            return 0;
        }
        long oldestAgeNs = inFlight.isEmpty() ? 0 : nowNs - inFlight.getFirst().getSealedNs();
        return pacer.computeContentionDelayNs(nowNs, maxIntervalNs, oldestAgeNs);
    }

    /** The long timer that a silent leader left behind must not postpone the frames that follow its silence. */
    private void scheduleSend(long nowNs, long delayNs) {
        if (!isSendScheduled || nowNs + delayNs - scheduledSendNs < -FramePacer.MAX_PACING_INTERVAL_NS) {
            isSendScheduled = true;
            scheduledSendNs = nowNs + delayNs;
            loop.schedule(delayNs, scheduledSendTask);
        }
    }

    private void runScheduledSend() {
        isSendScheduled = false;
        sendBatches();
    }

    /** A failover leaves many small batches unanswered, and a frame costs the leader more than a fill. */
    private void mergeFollowingBatches(CommandBatch batch) {
        long firstSealedNs = batch.getSealedNs();
        while (!unsent.isEmpty()
                && batch.canAppend(unsent.element())
                && unsent.element().getSealedNs() - firstSealedNs <= MAX_MERGE_INTERVAL_NS) {
            batch.appendBatch(unsent.remove());
        }
    }

    private void onFailure(CommandBatch batch, Response response) {
        if (response instanceof Failure failure && failure.code().isRetryable()) {
            timeoutReason = toReason(failure.code());
            if (timeoutReason == Reason.NO_QUORUM
                    && target != null
                    && !target.session().isLeader()) {
                router.onForwardingFailed(target.session());
            }
            scheduleRetry();
        } else if (response instanceof Failure failure) {
            Reason reason = toReason(failure.code());
            batch.setAllResults(reason == Reason.FORBIDDEN ? Result.ofRejected(reason) : Result.ofUnknown(reason));
            scheduleRetry();
            deliverResults(true);
        } else {
            Objects.requireNonNull(target).connection().close("unexpected response to a submission");
        }
    }

    private void onResults(CommandBatch batch, int answeredCount, ByteReader fields) {
        try {
            Watermark watermark = Watermark.decode(fields);
            for (int index = 0; index < answeredCount; index++) {
                Result.decode(fields);
            }
            batch.setResults(fields);
            sessions.getHistory().advanceWatermark(watermark);
        } catch (MalformedDataException e) {
            Objects.requireNonNull(target).connection().close("malformed results: " + e.getMessage());
            return;
        }

        router.onResultsReceived();
        lastProgressNs = clock.getMonotonicNs();
        pacer.recordLatency(lastProgressNs - batch.getSealedNs());
        timeoutReason = Reason.TIMEOUT;
        deliverResults(true);
        if (isDraining) {
            onSessionsChanged();
        }
        if (isProbing || isSendScheduled) {
            isProbing = false;
            retryDelayNs = 0;
            sendBatches();
        }
    }

    /** Returns how many commands have left {@code batch}, which stays in flight. */
    private int onPartialResults(CommandBatch batch, PartialResults partial) {
        CommandBatch answered;
        try {
            answered = batch.removeAnsweredCommands(new ByteReader(partial.results()));
        } catch (MalformedDataException e) {
            Objects.requireNonNull(target).connection().close("malformed results: " + e.getMessage());
            return 0;
        }
        ArrayDeque<CommandBatch> earlier = new ArrayDeque<>();
        while (!inFlight.element().equals(batch)) {
            earlier.push(inFlight.remove());
        }
        inFlight.addFirst(answered);
        earlier.forEach(inFlight::addFirst);
        int answeredCount = answered.getCommandCount();
        sessions.getHistory().advanceWatermark(partial.watermark());
        router.onResultsReceived();
        lastProgressNs = clock.getMonotonicNs();
        timeoutReason = Reason.TIMEOUT;
        deliverResults(true);
        return answeredCount;
    }

    private void scheduleRetry() {
        startAttempt();
        isBackingOff = true;
        retryDelayNs = Math.min(Math.max(retryDelayNs * 2, MIN_RETRY_DELAY_NS), MAX_RETRY_DELAY_NS);
        long scheduledAttempt = attempt;
        loop.schedule(retryDelayNs, () -> {
            if (attempt == scheduledAttempt) {
                isBackingOff = false;
                sendBatches();
            }
        });
    }

    private void startAttempt() {
        attempt++;
        isBackingOff = false;
        while (!inFlight.isEmpty()) {
            unsent.addFirst(inFlight.removeLast());
        }
        isProbing = !unsent.isEmpty();
    }

    private void abandonBatches(Reason reason) {
        queue.drainBatches(unsent, clock.getMonotonicNs());
        Stream.concat(inFlight.stream(), unsent.stream())
                .filter(batch -> !batch.isAnswered())
                .forEach(batch -> batch.setAllResults(
                        reason == Reason.FORBIDDEN && !batch.wasSent()
                                ? Result.ofRejected(reason)
                                : Result.ofUnknown(reason)));
        // A response of the current attempt may still arrive and must find its batch answered, not reused.
        deliverResults(false);
    }

    private void deliverResults(boolean mayReuseBatches) {
        while (true) {
            ArrayDeque<CommandBatch> oldest = inFlight.isEmpty() ? unsent : inFlight;
            if (oldest.isEmpty() || !oldest.element().isAnswered()) {
                return;
            }
            CommandBatch batch = oldest.remove();
            queue.releaseCapacity(batch);
            batch.notifyListeners();
            queue.completeBatch(batch, mayReuseBatches);
        }
    }

    private static Reason toReason(ErrorCode code) {
        return switch (code) {
            case NOT_LEADER, UNAVAILABLE -> Reason.NO_QUORUM;
            case OVERLOADED -> Reason.OVERLOADED;
            case DISK_FULL -> Reason.DISK_FULL;
            case MEMORY_FULL -> Reason.MEMORY_FULL;
            case FORBIDDEN -> Reason.FORBIDDEN;
            case HISTORY_CONFLICT -> Reason.HISTORY_CONFLICT;
            default -> Reason.MALFORMED;
        };
    }

    /** Receives the responses to a submitted frame, and is then reused. */
    private final class SentFrame implements RequestConnection.ResultsConsumer {
        @Nullable
        CommandBatch batch;

        long sentAttempt;

        /** The commands of the frame that partial results have removed from the batch. */
        int answeredCount;

        @Override
        public void acceptResults(ByteReader fields) {
            CommandBatch unanswered = releaseBatch();
            if (unanswered != null) {
                onResults(unanswered, answeredCount, fields);
            } else {
                // Otherwise a queue that once exceeded the timeout would expire every later command for as long as it
                // lasts.
                lastProgressNs = clock.getMonotonicNs();
            }
        }

        @Override
        public void accept(Response response) {
            if (response instanceof PartialResults partial) {
                CommandBatch sent = Objects.requireNonNull(batch);
                if (sentAttempt == attempt && !sent.isAnswered()) {
                    answeredCount += onPartialResults(sent, partial);
                } else {
                    lastProgressNs = clock.getMonotonicNs();
                }
                return;
            }
            CommandBatch unanswered = releaseBatch();
            if (unanswered != null) {
                onFailure(unanswered, response);
            }
        }

        /** Returns the batch if it awaits this response. That of an earlier attempt may have been reused for other commands. */
        private @Nullable CommandBatch releaseBatch() {
            CommandBatch sent = Objects.requireNonNull(batch);
            batch = null;
            spareFrames.push(this);
            return sentAttempt == attempt && !sent.isAnswered() ? sent : null;
        }
    }
}
