package io.ruthven.server.staging;

import io.ruthven.consensus.ReplicatedLog;
import io.ruthven.protocol.command.StageChanges;
import io.ruthven.server.sequencer.apply.EntryPayload;
import io.ruthven.state.booking.staging.StagedPlan;
import java.util.ArrayDeque;

/** Proposes the parts of one plan, at a rate and with a backlog that leave the log to other commands. */
final class PartProposer {
    /** 20 MB/s. */
    private static final long NS_PER_BYTE = 50;

    private static final long MAX_BURST_NS = 10_000_000;
    private static final int MAX_UNAPPLIED_PART_COUNT = 16;

    private final ReplicatedLog raft;
    private final StagedPlan plan;
    private final int partBytes;
    private final ArrayDeque<Long> unappliedIndexes = new ArrayDeque<>();
    private long nextPartNs;

    PartProposer(ReplicatedLog raft, StagedPlan plan, int partBytes, long nowNs) {
        this.raft = raft;
        this.plan = plan;
        this.partBytes = partBytes;
        nextPartNs = nowNs - MAX_BURST_NS;
    }

    /** Proposes as many parts as the limits allow. Returns whether none remains. */
    boolean proposeParts(long nowNs) {
        nextPartNs = nowNs - Math.min(nowNs - nextPartNs, MAX_BURST_NS);
        while (plan.hasPart() && countUnappliedParts() < MAX_UNAPPLIED_PART_COUNT && nowNs - nextPartNs >= 0) {
            StageChanges part = plan.takePart(partBytes);
            unappliedIndexes.add(raft.propose(EntryPayload.encodeInternal(part)));
            nextPartNs += NS_PER_BYTE * part.accounts().length;
        }
        return !plan.hasPart();
    }

    int countUnappliedParts() {
        while (!unappliedIndexes.isEmpty() && unappliedIndexes.element() <= raft.getAppliedIndex()) {
            unappliedIndexes.remove();
        }
        return unappliedIndexes.size();
    }
}
