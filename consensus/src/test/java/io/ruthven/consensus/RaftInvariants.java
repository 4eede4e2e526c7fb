package io.ruthven.consensus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Checks election safety, leader completeness and state machine safety across all incarnations. */
final class RaftInvariants {
    /** {@code commitTerm} is an upper bound of the term in which the entry was committed. */
    private record Commit(LogEntry entry, long commitTerm) {}

    private final Map<Long, UUID> leadersByTerm = new HashMap<>();
    private final List<Commit> commits = new ArrayList<>();

    long getCommitIndex() {
        return commits.size();
    }

    void checkRole(TestVoter voter) {
        RaftNode node = voter.node;
        if (!node.isLeader()) {
            return;
        }
        UUID previousLeader = leadersByTerm.put(node.getTerm(), node.getIncarnation());
        if (previousLeader != null && !previousLeader.equals(node.getIncarnation())) {
            throw new AssertionError("term " + node.getTerm() + " has two leaders");
        }
        for (Commit commit : commits.subList((int) voter.log.getBaseIndex(), commits.size())) {
            long index = commit.entry().index();
            if (commit.commitTerm() < node.getTerm()
                    && (index > voter.log.getLastIndex()
                            || voter.log.getTermAt(index) != commit.entry().term())) {
                throw new AssertionError("the leader of term " + node.getTerm() + " lacks committed index " + index);
            }
        }
    }

    void checkAppliedEntry(TestVoter voter, LogEntry entry) {
        if (entry.index() == commits.size() + 1L) {
            commits.add(new Commit(entry, voter.node.getTerm()));
        }
        LogEntry expected = commits.get((int) entry.index() - 1).entry();
        if (expected.term() != entry.term() || !Arrays.equals(expected.payload(), entry.payload())) {
            throw new AssertionError("voter " + voter.id + " applied a different entry at index " + entry.index());
        }
    }
}
