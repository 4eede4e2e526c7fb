package io.ruthven.consensus;

import io.ruthven.consensus.Message.JoinRequest;
import java.util.List;
import java.util.UUID;

/** Takes an incarnation from its untrusted start to ACTIVE, and maintains the damaged flag. */
final class Recovery {
    private final RaftContext context;
    private final PersistentState persistent;
    private final CommittedLog committed;
    private final ReadIndexRequests readIndexRequests;

    private boolean resumptionReported;
    private boolean hasCaughtUpAsLearner;
    private boolean clearingDamagedFlag;
    private long joinRequestTerm;
    private long joinRetryNs;

    Recovery(RaftContext context, ReadIndexRequests readIndexRequests) {
        this.context = context;
        this.readIndexRequests = readIndexRequests;
        persistent = context.persistent;
        committed = context.committed;
    }

    boolean isDamaged() {
        return persistent.isDamaged() || clearingDamagedFlag;
    }

    void tick() {
        context.forcedMembers.tick();
        if (!committed.isLoaded()) {
            committed.requestCheckpoint(context.log.getBaseIndex());
        } else {
            context.lastJoins.continueScan();
            if (context.hasResumed()) {
                verifyResumption();
            }
            continueJoin();
        }
        if (isActive() || hasCaughtUpAsLearner) {
            context.log.clearDroppedBatch();
        }
        if (clearingDamagedFlag && persistent.isDurable() && !persistent.isDamaged()) {
            clearingDamagedFlag = false;
            context.host.onStatusChanged("cleared the damaged flag");
        }
    }

    void bootstrap(UUID clusterId) {
        UUID currentId = persistent.getClusterId();
        if (currentId != null && !currentId.equals(clusterId)) {
            throw new IllegalStateException(describeSelf() + " already belongs to cluster " + currentId);
        }
        if (persistent.getTerm() == 0) {
            if (!context.voters.containsSelf() || context.voters.getCount() % 2 == 0) {
                throw new IllegalStateException("a new cluster needs an odd number of voters that includes "
                        + describeSelf() + ", not " + context.voters.listPresumedIds());
            }
            persistent.setClusterId(clusterId);
            persistent.setDamaged(false);
            context.host.onStatusChanged("bootstrapped as a voter of cluster " + clusterId);
        } else if (currentId == null) {
            throw new IllegalStateException(describeSelf() + " holds the log of an existing cluster");
        }
    }

    void forceQuorum(List<Incarnation> members) {
        Voters voters = context.voters;
        List<Integer> memberIds = members.stream()
                .map(Incarnation::nodeId)
                .distinct()
                .filter(voters::contains)
                .toList();
        if (memberIds.size() < voters.getMajority()) {
            throw new IllegalStateException(
                    "replicas " + memberIds + " are not a majority of voters " + voters.listPresumedIds());
        }
        if (!voters.containsSelf()) {
            throw new IllegalStateException(describeSelf() + " is not a voter according to its own log");
        }
        if (!members.contains(context.self)) {
            throw new IllegalStateException(describeSelf() + " is not listed, or restarted after its status was read");
        }
        if (context.getVoterState() == VoterState.DAMAGED) {
            throw new IllegalStateException(describeSelf() + " is damaged and cannot be part of a forced quorum");
        }
        // A member that refuses can still win the election, with the votes of the others.
        context.forcedMembers.setMembers(memberIds);
        if (context.resumeRecord.hasProvedLoss()) {
            throw new IllegalStateException(
                    describeSelf()
                            + " cannot be part of a forced quorum: its disk lacks entries or a vote that it has acknowledged; start the missing replicas, which may have them");
        }
        if (context.log.hasDroppedBatch()) {
            throw new IllegalStateException(describeSelf()
                    + " cannot be part of a forced quorum: its log ended with a torn or corrupt write, which it may have acknowledged;"
                    + " start the missing replicas, with an empty data directory only if theirs is lost");
        }
        // The voters outside the forced quorum would not learn of the move, and could elect a leader with that machine.
        if (persistent.hasForeignResumeRecord()) {
            throw new IllegalStateException(
                    describeSelf()
                            + " cannot be part of a forced quorum: its data directory comes from another machine or path, or cannot be shown not to,"
                            + " where the replica could still resume; start each missing replica instead, if necessary with an empty data directory");
        }
        context.recordForcedQuorum();
        if (context.hasResumed()) {
            context.cancelResumption();
        }
        if (!isActive()) {
            context.becomeActive("an operator forced a quorum of replicas " + memberIds
                    + "; acknowledged fills are lost if one of their disks is old");
        }
    }

    /** Returns what prevents this voter from serving, or an empty string. */
    String describeWait() {
        if (persistent.getClusterId() == null && !context.messenger.hasHeardOfCluster()) {
            return "a cluster ID: bootstrap a new cluster, or start the other replicas of an existing one";
        }
        if (context.getRole().getLeaderId() == RaftNode.NO_NODE) {
            return describeMissingQuorum();
        }
        if (!committed.isLoaded()) {
            return "a checkpoint at or above log index " + committed.getRequestedCheckpointIndex()
                    + ", from this disk or a peer";
        }
        if (context.isServing()) {
            return "";
        }

        String goal = isActive() || !context.voters.containsSelf() ? "the replay of its log" : "its JOIN entry";
        return goal + ": applied " + committed.getAppliedIndex() + " of " + committed.getCommitIndex()
                + " committed entries";
    }

    private String describeMissingQuorum() {
        if (context.isDiskStalled()) {
            return "its disk, which does not complete log writes";
        }
        Membership voters = Membership.ofBootstrap(context.voters.listPresumedIds());
        return "a leader, which needs " + voters.getMajority() + " ACTIVE voters, or all "
                + voters.voterIds().size()
                + " with at most " + voters.getToleratedCount() + " DAMAGED (" + describeSelf() + " is "
                + context.getVoterState() + "; " + context.messenger.describePeers()
                + ")";
    }

    /** Lets the next process resume, if a committed JOIN has made this one ACTIVE. */
    void startResumeRecord() {
        if (context.resumeRecord.getJoinId() == null && isActive() && !context.wasForced()) {
            persistent.adoptResumeLocation();
            if (persistent.isDurable()) {
                context.resumeRecord.start(context.self.id());
            }
        }
    }

    private void verifyResumption() {
        if (context.getCountedState() == VoterState.ACTIVE) {
            if (!resumptionReported) {
                resumptionReported = true;
                // The record is here and its JOIN is the last, whatever this machine's identity was when the disk named
                // it.
                persistent.adoptResumeLocation();
                context.host.onStatusChanged(
                        "ACTIVE: resumed, because the disk has all that the previous process acknowledged");
            }
        } else if (context.lastJoins.isKnown()) {
            context.cancelResumption();
            context.host.onStatusChanged("cannot resume, because another machine has joined with this replica ID");
        }
    }

    private void continueJoin() {
        long joinIndex = committed.getCommittedJoinIndex();
        if (joinIndex == 0) {
            requestJoin();
        } else if (!isActive() && context.log.getDurableIndex() >= joinIndex) {
            context.becomeActive(
                    "this incarnation's JOIN at or below index " + joinIndex + " is committed and durable");
            context.resumeRecord.erase();
        }
        boolean isCurrentLearner = !context.voters.containsSelf() && committed.isCurrent();
        if (isCurrentLearner && !hasCaughtUpAsLearner) {
            context.host.onStatusChanged("LEARNER: follows the leader without a vote");
        }
        hasCaughtUpAsLearner = isCurrentLearner;
        if ((isActive() || isCurrentLearner) && persistent.isDamaged()) {
            persistent.setDamaged(false);
            clearingDamagedFlag = true;
        }
    }

    private void requestJoin() {
        boolean due = joinRequestTerm != persistent.getTerm() || context.getRunningTimeNs() >= joinRetryNs;
        if (due && context.getRole().getLeaderId() != RaftNode.NO_NODE) {
            if (context.hasResumed()) {
                readIndexRequests.addRead(this::onReadIndex);
            } else {
                requestAdmission();
            }
            joinRequestTerm = persistent.getTerm();
            joinRetryNs = context.getRunningTimeNs() + context.settings.electionTimeoutNs();
        }
    }

    /** A replica that knows no list may be either a voter or a learner. The leader ignores a learner's JOIN. */
    private void requestAdmission() {
        if (context.voters.containsSelf() || context.voters.getCount() == 0) {
            context.trySendToLeader(new JoinRequest());
        }
        if (!context.voters.containsSelf() && !committed.hasLearnerReadIndex()) {
            readIndexRequests.addRead(readIndex -> {
                if (readIndex != RaftNode.NO_INDEX) {
                    committed.recordLearnerReadIndex(readIndex);
                }
            });
        }
    }

    private void onReadIndex(long readIndex) {
        if (readIndex != RaftNode.NO_INDEX && context.hasResumed()) {
            committed.substituteJoinIndex(readIndex);
        }
    }

    private boolean isActive() {
        return context.getVoterState() == VoterState.ACTIVE;
    }

    private String describeSelf() {
        return "replica " + context.voters.getOwnId();
    }
}
