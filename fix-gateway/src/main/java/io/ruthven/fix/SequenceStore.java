package io.ruthven.fix;

import io.ruthven.client.HistoryToken;
import io.ruthven.fix.SessionState.Phase;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quickfix.MessageStore;
import quickfix.SessionSchedule;
import quickfix.SystemTime;

/**
 * The session's sequence numbers. The inbound number advances in memory and reaches the file only in {@link #commit},
 * so after a crash the session requests every report that was not durable. Whenever the number moves past messages that
 * never arrived, or a report is booked ahead of them, a gap is recorded first. Outbound messages are all session-level,
 * and are not stored.
 */
final class SequenceStore implements MessageStore {
    private static final Logger LOG = LoggerFactory.getLogger(SequenceStore.class);
    private static final long SCHEDULE_STEP_MS = TimeUnit.MINUTES.toMillis(1);

    private static final long END_TIME_TOLERANCE_MS = TimeUnit.SECONDS.toMillis(10);
    private static final int MAX_EARLY_REPORT_COUNT = 65_536;

    private final GatewaySettings settings;
    private final SessionStateFile file;
    private final ReportPipeline pipeline;
    private final GatewayStore store;
    private final Cluster cluster;
    private final SessionSchedule schedule;
    private final AtomicInteger nextInbound;
    private final BlockingQueue<StoredReport> newGaps = new LinkedBlockingQueue<>();
    private volatile Phase phase;
    private volatile boolean hasLogon;
    private boolean hasFailed;

    /** Whether the latest {@link #reset} recorded a gap. */
    private boolean hasResetGap;

    /** The latest connection that has logged on in this sequence, even if it has closed. */
    private volatile ReportFilter.@Nullable Connection connection;

    /** Each missing number below this one is in a gap, so later reports do not wait for it. */
    private int overdueEndNumber;

    SequenceStore(
            GatewaySettings settings,
            SessionStateFile file,
            ReportPipeline pipeline,
            GatewayStore store,
            Cluster cluster,
            SessionSchedule schedule) {
        this.settings = settings;
        this.file = file;
        this.pipeline = pipeline;
        this.store = store;
        this.cluster = cluster;
        this.schedule = schedule;
        SessionState state = file.getState();
        nextInbound = new AtomicInteger(state.nextInbound());
        // Without a schedule, any number of the venue's sessions may have passed while the gateway was down.
        phase = state.phase() == Phase.COMPLETE && schedule.isNonStopSession() ? Phase.OPEN : state.phase();
    }

    /** Requests the whole sequence again if the cluster has lost results. Must precede the first {@link #commit}. */
    synchronized void verifyHistory() {
        HistoryToken history = store.findLostHistory(file.getState().history(), cluster);
        if (history != null) {
            addGap(
                    "messages before the sequence of " + file.getState().creationTime(),
                    "the cluster was restored or rolled back and lacks history " + history
                            + "; only the current sequence is requested again");
            persistGaps();
            store.moveBacklogToUnbooked(
                    "follows reports that a restore or rollback lost; replay it once they are booked again");
            file.replaceState(state -> state.withInbound(phase == Phase.UNUSED ? phase : Phase.OPEN, 1)
                    .withHistory(cluster.getHistoryToken()));
            store.deleteReplayHistory();
            loadInbound();
        }
    }

    /** Persists the current inbound sequence number once the reports and gaps below it are durable. */
    synchronized void commit() {
        commitReports(false);
        if (pipeline.countEarlyReports() > MAX_EARLY_REPORT_COUNT) {
            releaseEarlyReports("they had not arrived after " + MAX_EARLY_REPORT_COUNT + " later reports");
        }
    }

    /** Also makes the reports behind missing numbers durable, because the venue may discard them before the next run. */
    synchronized void commitAll() {
        commitReports(false);
        if (pipeline.countEarlyReports() > 0) {
            releaseEarlyReports("they had not arrived when the gateway stopped");
        }
    }

    /** Returns the inbound number if a later message has arrived, or else 0. */
    synchronized int findAwaitedNumber() {
        ReportFilter.Connection current = connection;
        int number = nextInbound.get();
        return pipeline.countEarlyReports() > 0 || (current != null && current.numbers.findHighest() > number)
                ? number
                : 0;
    }

    /** Records the missing numbers as a gap, and books the reports that wait for them. */
    synchronized void releaseEarlyReports(String cause) {
        ReportFilter.Connection current = connection;
        if (current != null) {
            int first = current.numbers.findFirstMissing(Math.max(nextInbound.get(), overdueEndNumber));
            int last = current.numbers.findLastMissing();
            if (first <= last) {
                recordGap(first, last, cause + "; they are still requested, but later reports are booked first");
                overdueEndNumber = last + 1;
            }
        }
        commitReports(true);
    }

    /** Records a gap for numbers that the session will skip. Returns false if it no longer waits for {@code first}. */
    synchronized boolean tryAbandonRange(ReportFilter.Connection requester, int first, int last) {
        if (!requester.equals(connection) || nextInbound.get() != first) {
            return false;
        }
        if (requester.numbers.findFirstMissing(first) <= last) {
            recordGap(first, last, "the venue did not resend all of them, and they are no longer requested");
        }
        requester.numbers.addRange(first, last);
        return true;
    }

    /** QuickFIX/J resets a sequence that was never used only when the next session starts, after the day's close. */
    synchronized void resetSkippedSession() {
        if (phase == Phase.UNUSED && !schedule.isSessionTime() && hasSkippedSession()) {
            reset();
        }
    }

    private void commitReports(boolean includesEarlyReports) {
        if (hasFailed) {
            throw new IllegalStateException("the sequence number cannot advance past reports that could not be stored");
        }
        // A report or gap is queued before the session counts it, so the batch covers everything below this number.
        Phase currentPhase = phase;
        int sequenceNumber = nextInbound.get();
        hasFailed = true;
        persistGaps();
        pipeline.persistBatch(includesEarlyReports ? Integer.MAX_VALUE : findEndNumber(sequenceNumber));
        file.advanceState(
                state -> state.withInbound(currentPhase, sequenceNumber).withHistory(cluster.getHistoryToken()));
        hasFailed = false;
    }

    /** Returns the first number that is neither received nor in a gap, and that later reports therefore wait for. */
    private int findEndNumber(int sequenceNumber) {
        ReportFilter.Connection current = connection;
        return current == null || overdueEndNumber <= sequenceNumber
                ? sequenceNumber
                : current.numbers.findFirstMissing(overdueEndNumber);
    }

    ReportFilter.@Nullable Connection getConnection() {
        return connection;
    }

    Phase getPhase() {
        return phase;
    }

    synchronized void markOpen(ReportFilter.@Nullable Connection loggedOn) {
        connection = loggedOn;
        phase = Phase.OPEN;
        file.replaceState(state -> state.withInbound(Phase.OPEN, state.nextInbound()));
    }

    /** Records whether the venue has sent a Logon on the current connection. */
    void setLogonReceived(boolean isReceived) {
        hasLogon = isReceived;
    }

    /** Ignores a Logout before the scheduled end, as at a restart of the venue, because more reports may follow it. */
    void markComplete() {
        Calendar now = SystemTime.getUtcCalendar();
        if (!schedule.isSameSession(now, SystemTime.getUtcCalendar(now.getTimeInMillis() + END_TIME_TOLERANCE_MS))) {
            phase = Phase.COMPLETE;
        }
    }

    /** Follows the {@link #reset} for a Logon with ResetSeqNumFlag, which discards reports even of an unused sequence. */
    synchronized void recordAnnouncedReset() {
        if (!hasResetGap && !settings.trustsLogout) {
            addGap(
                    "messages before the sequence of " + file.getState().creationTime(),
                    "the venue's Logon with ResetSeqNumFlag discards any report that it had created; see RuthvenTrustLogout");
            persistGaps();
        }
    }

    void recordGap(int first, int last, String cause) {
        addGap(describeRange(first + " to " + last), cause);
    }

    /** Follows a reset that the venue did not announce: the next connection requests its new sequence from 1. */
    synchronized void rewindInbound(String cause) {
        addGap(describeRange("from " + nextInbound.get()), cause);
        commitReports(true);
        file.replaceState(state -> SessionState.createInitial(state.history()).withOutbound(state.nextOutbound()));
        loadInbound();
    }

    /** Commits first, because reports of the previous sequence cannot be requested again. */
    @Override
    public synchronized void reset() {
        String range = describeRange("from " + nextInbound.get());
        hasResetGap = true;
        if (phase == Phase.OPEN) {
            addGap(range, "the sequence numbers were reset without a final Logout from the venue");
        } else if (hasSkippedSession()) {
            addGap(range, "a scheduled session passed without a Logon");
        } else if (SessionState.mayHaveUnseenReports(phase, settings)) {
            addGap(
                    range,
                    "the reset discards any report that the venue created after its Logout; see RuthvenTrustLogout");
        } else {
            hasResetGap = false;
        }
        commitReports(true);
        file.replaceState(state -> SessionState.createInitial(state.history()));
        loadInbound();
    }

    /** Does nothing, because the file's lock excludes other writers. */
    @Override
    public void refresh() {}

    @Override
    public int getNextTargetMsgSeqNum() {
        return nextInbound.get();
    }

    @Override
    public void setNextTargetMsgSeqNum(int next) {
        nextInbound.set(next);
    }

    @Override
    public void incrNextTargetMsgSeqNum() {
        // A venue that refuses a Logon may use the number of that Logout again, as after a reset or a failover.
        if (hasLogon) {
            nextInbound.incrementAndGet();
        }
    }

    @Override
    public boolean set(int sequenceNumber, String message) {
        return true;
    }

    @Override
    public void get(int first, int last, Collection<String> messages) {}

    @Override
    public int getNextSenderMsgSeqNum() {
        return file.getState().nextOutbound();
    }

    @Override
    public void setNextSenderMsgSeqNum(int next) {
        file.replaceState(state -> state.withOutbound(next));
    }

    @Override
    public void incrNextSenderMsgSeqNum() {
        file.replaceState(state -> state.withOutbound(state.nextOutbound() + 1));
    }

    @Override
    public Date getCreationTime() {
        return Date.from(file.getState().creationTime());
    }

    @Override
    public Calendar getCreationTimeCalendar() {
        return SystemTime.getUtcCalendar(getCreationTime());
    }

    /** Returns whether a session of the schedule has ended, since this sequence began, in which it was not used. */
    private boolean hasSkippedSession() {
        Calendar start = getCreationTimeCalendar();
        Calendar now = SystemTime.getUtcCalendar();
        for (long timeMs = start.getTimeInMillis(); timeMs < now.getTimeInMillis(); timeMs += SCHEDULE_STEP_MS) {
            Calendar time = SystemTime.getUtcCalendar(timeMs);
            boolean isInEndedSession = schedule.isSameSession(time, time) && !schedule.isSameSession(time, now);
            if (isInEndedSession && (phase == Phase.UNUSED || !schedule.isSameSession(time, start))) {
                return true;
            }
        }
        return false;
    }

    private void loadInbound() {
        connection = null;
        overdueEndNumber = 0;
        phase = file.getState().phase();
        nextInbound.set(file.getState().nextInbound());
    }

    private String describeRange(String numbers) {
        return file.getState().describeRange(numbers);
    }

    private void addGap(String range, String cause) {
        LOG.error("reports may have been missed in {}: {}", range, cause);
        newGaps.add(new StoredReport(range, cause));
    }

    private void persistGaps() {
        List<StoredReport> gaps = new ArrayList<>();
        newGaps.drainTo(gaps);
        store.gaps.addReports(gaps);
    }
}
