package io.ruthven.server.sequencer.health;

import io.ruthven.consensus.RaftLog;
import io.ruthven.consensus.RaftNode;

/**
 * Finds out whether a leader's commands have stopped, whatever the cause. An overloaded leader still advances, so it is
 * never stalled. Time is counted in ticks, which leaves out a pause of the process.
 */
public final class StallDetector {
    static final long TIMEOUT_MS = 2000;

    /** Where commands have stopped. The ordinal is the wire value. */
    public enum Stall {
        NONE,
        /** No quorum stores them. */
        COMMIT,
        /** The leader itself does not admit or apply them. */
        LEADER
    }

    private final RaftNode raft;
    private final RaftLog log;
    private final long maxTickCount;
    private final Progress commits = new Progress();
    private final Progress applications = new Progress();
    private Stall stall = Stall.NONE;

    public StallDetector(RaftNode raft, RaftLog log, long tickIntervalNs) {
        this.raft = raft;
        this.log = log;
        maxTickCount = TIMEOUT_MS * 1_000_000 / tickIntervalNs;
    }

    public Stall getStall() {
        return stall;
    }

    /** Must be called once per tick interval. */
    public void tick(boolean isAdmissionStalled) {
        boolean isLeading = raft.isLeader() && raft.isServing();
        long commitTickCount = commits.countIdleTicks(raft.getCommitIndex(), isLeading ? log.getLastIndex() : 0);
        long applyTickCount =
                applications.countIdleTicks(raft.getAppliedIndex(), isLeading ? raft.getCommitIndex() : 0);
        if (commitTickCount > maxTickCount) {
            stall = Stall.COMMIT;
        } else {
            stall = applyTickCount > maxTickCount || (isLeading && isAdmissionStalled) ? Stall.LEADER : Stall.NONE;
        }
    }

    private static final class Progress {
        private long lastIndex;
        private long idleTickCount;

        /** Returns for how many ticks {@code index} has stood still below {@code targetIndex}. */
        long countIdleTicks(long index, long targetIndex) {
            idleTickCount = index == lastIndex && index < targetIndex ? idleTickCount + 1 : 0;
            lastIndex = index;
            return idleTickCount;
        }
    }
}
