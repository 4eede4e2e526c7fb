package io.ruthven.simulator.cluster;

import io.ruthven.consensus.CheckpointMetadata;
import io.ruthven.consensus.EntryType;
import io.ruthven.consensus.LogEntry;
import io.ruthven.consensus.RaftRole;
import io.ruthven.consensus.RaftStatus;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommitAction;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.RowValues;
import io.ruthven.protocol.command.StageChanges;
import io.ruthven.protocol.command.WatchRows;
import io.ruthven.protocol.command.WatchTarget;
import io.ruthven.server.sequencer.apply.EntryPayload;
import io.ruthven.simulator.model.ReferenceModel;
import io.ruthven.simulator.trace.Counter;
import io.ruthven.simulator.trace.ShardCounter;
import io.ruthven.simulator.trace.Trace;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** Checks Raft's invariants across all incarnations of all replicas, and feeds the committed log to the model. */
final class LogChecker {
    /** {@code maxCommitTerm} is the term of the replica that first applied the entry. */
    private record Commit(LogEntry entry, long maxCommitTerm, long position, Set<Long> skippedPositions) {}

    /** Recovering the disks costs more than a commit does, so only some indexes are checked. */
    private static final int DURABILITY_CHECK_INTERVAL = 16;

    private final DurabilityChecker durability;
    private final VoterRoster roster;
    private final ReferenceModel model;
    private final Trace trace;
    private final List<Commit> commits = new ArrayList<>();
    private final Map<Long, UUID> leadersByTerm = new HashMap<>();
    private boolean isHeapLimited;

    LogChecker(ReferenceModel model, Trace trace, VoterRoster roster) {
        this.roster = roster;
        durability = new DurabilityChecker(roster);
        this.model = model;
        this.trace = trace;
    }

    /** Accepts {@code action_too_large} from now on. The model takes that result from the log, and cannot check it. */
    void recordHeapLimit() {
        isHeapLimited = true;
    }

    void checkStatus(RaftStatus status) {
        if (status.role() != RaftRole.LEADER) {
            return;
        }
        UUID previousLeader = leadersByTerm.put(status.term(), status.incarnation());
        if (previousLeader == null) {
            trace.countEvent(Counter.LEADER_ELECTED);
            durability.checkElection(status.term());
            // The new leader's last entry is its own first one.
            if (status.lastIndex() <= commits.size()
                    && getCommit(status.lastIndex()).maxCommitTerm() < status.term()) {
                throw new AssertionError(
                        "leader completeness: " + status + " lacks committed index " + status.lastIndex());
            }
        } else if (!previousLeader.equals(status.incarnation())) {
            throw new AssertionError("election safety: term " + status.term() + " has a second leader, " + status);
        }
    }

    /** A learner may apply an entry before any voter does, but only one that a majority of the voters has stored. */
    void checkLearnedEntry(LogEntry entry) {
        if (entry.index() > commits.size()) {
            durability.checkCommit(entry);
        }
    }

    /** The model does not decide which commands of a sharded cluster wait for rows. It takes {@code allSkipped} from the first replica. */
    void checkAppliedEntry(int replicaId, long replicaTerm, LogEntry entry, long position, Set<Long> allSkipped) {
        Set<Long> skippedPositions =
                allSkipped.stream().filter(skipped -> skipped <= position).collect(Collectors.toSet());
        if (entry.index() == commits.size() + 1L) {
            if (entry.type() == EntryType.COMMAND) {
                model.beginEntry(EntryPayload.readTimestampMicros(entry.payload()));
                EntryPayload.readSections(
                        entry.payload(),
                        (buffer, offset, length, principal) ->
                                applyCommands(new ByteReader(buffer, offset, length), skippedPositions));
            }
            roster.onCommitted(entry);
            commits.add(new Commit(entry, replicaTerm, model.getPosition(), skippedPositions));
            if (entry.index() % DURABILITY_CHECK_INTERVAL == 0 || entry.type() == EntryType.VOTERS) {
                durability.checkCommit(entry);
            }
        }
        Commit expected = getCommit(entry.index());
        if (expected.entry().term() != entry.term()
                || !Arrays.equals(expected.entry().payload(), entry.payload())
                || expected.position() != position) {
            throw new AssertionError("state machine safety: at index " + entry.index() + ", replica " + replicaId
                    + " applied term " + entry.term() + " up to position " + position + "; expected term "
                    + expected.entry().term() + ", the same payload and position " + expected.position());
        }
        if (!expected.skippedPositions().equals(skippedPositions)) {
            throw new AssertionError("state machine safety: replica " + replicaId + " skipped the positions "
                    + skippedPositions + "; expected " + expected.skippedPositions());
        }
    }

    /** The model permits skipped commands after any attempt at the drop, but only the one at {@code dropPosition} applied. */
    void checkDrop(long dropPosition) {
        for (Commit commit : commits) {
            if (commit.skippedPositions().stream().anyMatch(skipped -> skipped < dropPosition)) {
                throw new AssertionError(
                        "a replica skipped " + commit.skippedPositions() + " before the drop at " + dropPosition);
            }
        }
    }

    void checkCheckpoint(CheckpointMetadata checkpoint) {
        if (checkpoint.index() > commits.size()
                || getCommit(checkpoint.index()).entry().term() != checkpoint.term()) {
            throw new AssertionError("state machine safety: " + checkpoint + " does not end with a committed entry");
        }
    }

    private void applyCommands(ByteReader commands, Set<Long> skippedPositions) {
        while (commands.hasRemaining()) {
            Command command = Command.decode(commands);
            if (skippedPositions.contains(model.getPosition() + 1)) {
                if (!model.isSharded()) {
                    throw new AssertionError(
                            "an unsharded replica skipped " + command + " at position " + (model.getPosition() + 1));
                }
                model.skipCommand();
                trace.countEvent(ShardCounter.COMMAND_SKIPPED);
                trace.printEvent(() -> "position " + model.getPosition() + ": skipped " + command);
                continue;
            }
            model.applyCommand(command);
            if (command instanceof RowValues) {
                trace.countEvent(ShardCounter.WATCH_LOADED);
            } else if (command instanceof StageChanges) {
                trace.countEvent(Counter.STAGED_PART_LOGGED);
            } else if (command instanceof CommitAction commit) {
                if (commit.result().reason() == Reason.ACTION_TOO_LARGE && !isHeapLimited) {
                    throw new AssertionError("a leader without a heap limit logged " + commit);
                }
                trace.countEvent(
                        model.isSharded() ? ShardCounter.STAGED_PLAN_COMMITTED : Counter.STAGED_PLAN_COMMITTED);
            } else if (command instanceof WatchRows watch
                    && watch.targets().get(0).kind() == WatchTarget.Kind.LARGE_ROWS) {
                trace.countEvent(ShardCounter.ALLOWANCE_RENEWAL_STARTED);
            }
            trace.countEvent(Counter.COMMAND_COMMITTED);
            trace.printEvent(() -> "position " + model.getPosition() + ": " + command);
        }
    }

    private Commit getCommit(long index) {
        return commits.get((int) index - 1);
    }
}
