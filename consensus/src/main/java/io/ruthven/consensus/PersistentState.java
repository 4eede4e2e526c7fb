package io.ruthven.consensus;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The working copy of the hard state. Changes accumulate until {@link #saveChanges}, so a term and its vote share a write. */
final class PersistentState {
    private final RaftLog log;
    private final ResumeRecord resumeRecord;
    private HardState current;
    private boolean changed;
    private boolean recorded;

    PersistentState(RaftLog log, int ownId, List<Integer> configuredIds, ResumeRecord resumeRecord) {
        this.log = log;
        this.resumeRecord = resumeRecord;
        HardState saved = log.getHardState();
        if (saved != null && saved.nodeId() != ownId) {
            throw new IllegalArgumentException("the data directory belongs to replica " + saved.nodeId()
                    + ", but the configuration names replica " + ownId);
        }
        current = saved != null ? saved : new HardState(ownId, configuredIds, null, 0, null, true);
        changed = saved == null;
        if (current.clusterId() == null) {
            setBootstrapIds(configuredIds);
        } else if (!current.voterIds().isEmpty() && (current.voterIds().size() == 1) != (configuredIds.size() == 1)) {
            throw new IllegalArgumentException("the data directory belongs to a cluster that began with the voters "
                    + current.voterIds() + ", but the configuration names the voters " + configuredIds
                    + "; only a restore changes between one voter and several");
        }
        advanceTerm(log.getTermAt(log.getLastIndex()));
        // A later write would delay the responses of a voter that already counts.
        if (!hasForeignResumeRecord()) {
            adoptResumeLocation();
        }
    }

    HardState getHardState() {
        return current;
    }

    List<Integer> getBootstrapIds() {
        return current.voterIds();
    }

    void setBootstrapIds(List<Integer> voterIds) {
        if (!voterIds.equals(current.voterIds())) {
            replaceState(current.withVoterIds(voterIds));
        }
    }

    /** Returns false unless {@code committed} is a later list of this cluster. */
    boolean tryRaiseMembership(Membership committed) {
        HardState raised = current.withMembership(committed);
        if (raised.equals(current)) {
            return false;
        }
        replaceState(raised);
        return true;
    }

    long getTerm() {
        return current.term();
    }

    @Nullable
    UUID getClusterId() {
        return current.clusterId();
    }

    boolean isDamaged() {
        return current.damaged();
    }

    /** Returns whether the voter may act on the current state: it is on the disk, and then also in the resume record. */
    boolean isDurable() {
        boolean durable = !changed && log.isHardStateDurable();
        if (durable && !recorded) {
            recorded = true;
            resumeRecord.recordHardState();
        }
        return durable;
    }

    /** Enters {@code term} without a vote, unless the current term is at least as high. */
    void advanceTerm(long term) {
        if (term > current.term()) {
            replaceState(current.withVote(term, null));
        }
    }

    /** Votes for {@code candidate} in the current term. Returns false if another incarnation has this term's vote. */
    boolean tryVote(Incarnation candidate) {
        if (current.votedFor() == null) {
            replaceState(current.withVote(current.term(), candidate));
        }
        return candidate.equals(current.votedFor());
    }

    void setClusterId(UUID clusterId) {
        replaceState(current.withClusterId(clusterId));
    }

    void setDamaged(boolean damaged) {
        if (damaged != current.damaged()) {
            replaceState(current.withDamaged(damaged));
        }
    }

    /** Returns whether another machine or directory may hold a record with which it can resume this voter. */
    boolean hasForeignResumeRecord() {
        return current.resumeLocation() != null && !current.resumeLocation().equals(resumeRecord.getLocation());
    }

    void adoptResumeLocation() {
        if (!Objects.equals(current.resumeLocation(), resumeRecord.getLocation())) {
            replaceState(current.withResumeLocation(resumeRecord.getLocation()));
        }
    }

    void saveChanges() {
        if (changed) {
            changed = false;
            log.saveHardState(current);
        }
    }

    private void replaceState(HardState newState) {
        current = newState;
        recorded = false;
        changed = true;
    }
}
