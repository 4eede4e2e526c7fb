package io.ruthven.simulator.cluster;

import io.ruthven.consensus.HardState;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.RaftLog;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.log.LogExecutors;
import io.ruthven.storage.log.LogSettings;
import io.ruthven.storage.log.SegmentedLog;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Recovers copies of the disks as if every machine lost power at this instant. A response that precedes its write is
 * then found without a real power loss within that fraction of a millisecond.
 */
record DurabilityChecker(VoterRoster roster) {
    void checkCommit(LogEntry entry) {
        long index = entry.index();
        requireMajority(
                "committed index " + index,
                log -> index <= log.getBaseIndex()
                        || (index <= log.getLastIndex() && log.getTermAt(index) == entry.term()));
    }

    void checkElection(long term) {
        requireMajority("the election of term " + term, log -> {
            HardState state = log.getHardState();
            return state != null && state.term() >= term;
        });
    }

    /** A bad disk counts as durable, because it may have lost a write that it confirmed. */
    private void requireMajority(String subject, Predicate<RaftLog> isDurable) {
        if (!roster.hasQuorum(replica -> replica.hasBadDisk() || isDurable.test(recoverLog(replica)))) {
            throw new AssertionError("durability: " + subject + " is not on the disks of a majority of the voters");
        }
    }

    private static RaftLog recoverLog(SimulatedReplica replica) {
        Executor discard = task -> {};
        return SegmentedLog.open(
                replica.getDisk().copyImage(),
                LogSettings.TINY,
                new LogExecutors(discard, discard, discard, discard),
                IoPacer.UNPACED);
    }
}
