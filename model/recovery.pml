/*
 * Raft with untrusted restarts: rules 1 to 7, 10 and 11 of docs/recovery.md. `model/check` runs it.
 * With INITIAL_VOTERS defined, the voter list changes as voter-changes.pml specifies, and VOTERS counts all replicas.
 *
 * Checked: a term has at most one leader, a new leader holds every committed entry, and no index commits twice with
 * different entries. Assumed: at most FAULTS voters at a time have lost data and not yet rejoined.
 *
 * Messages are not queued. A response is recorded at its receiver when it is sent and stays there if the sender
 * restarts, which is the worst case of a delayed response. A leader's last append stays deliverable after the leader
 * is gone, which is the worst case of a delayed request. Every write is durable at once: losing unsynced writes is a
 * special case of an old disk.
 */
#ifndef VOTERS
#define VOTERS 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_ENTRIES
#define MAX_ENTRIES 2
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#ifndef RESTARTING_VOTERS
#define RESTARTING_VOTERS VOTERS
#endif
#define FAULTS (VOTERS / 2)
#define NOBODY VOTERS
#define EARLIER_INCARNATION (VOTERS + 1)

mtype = { NO_RESPONSE, DAMAGED, RECOVERING, RESUMED, ACTIVE, FOLLOWER, CANDIDATE, LEADER };

/* A JOIN names the running process of a voter, the record on its stopped machine, or neither. A command is 0. */
#define CURRENT_JOIN(v) (1 + v)
#define RECORDED_JOIN(v) (1 + v + VOTERS)
#ifdef RESUME
#define OBSOLETE_JOIN(v) (1 + v + 2 * VOTERS)
#else
#define OBSOLETE_JOIN(v) 0
#endif

/* Index 0 is a sentinel with term 0. */
typedef Log {
    byte length; byte term[MAX_ENTRIES + 1]; byte joiner[MAX_ENTRIES + 1]
#ifdef INITIAL_VOTERS
    byte list[MAX_ENTRIES + 1]            /* The voter list in effect at each index. */
#endif
}

typedef Voter {
    byte term; byte votedFor = NOBODY; Log log;
    mtype state; mtype role = FOLLOWER;
    mtype response[VOTERS] = NO_RESPONSE; /* Each voter's state when it granted this vote or stored this whole log. */
    Log sentLog; byte sentCommitIndex;    /* The last append in the network. Its last entry gives its term. */
    bool hasLostData;                     /* Known only to the model. */
    byte baseJoin;                        /* This voter's JOIN in the checkpoint that precedes every log. */
    bool isForced;
    bool isMoved;                         /* The disk names another machine as the location of its record. */
    bool hasStoppedMachine;               /* Another machine holds a record, and the following disk. */
    byte stoppedTerm; byte stoppedVotedFor; Log stoppedLog
}

Voter voter[VOTERS];
Log committed;
byte commitTerm[MAX_ENTRIES + 1];
bool termHasLeader[MAX_TERM + 1];
byte restartCount;
bool bootstrapPending[VOTERS];
hidden byte i, j, activeCount, undamagedCount, responseCount, lossCount, lastJoin;

#define self voter[id]
#define getLastTerm(entries) entries.term[entries.length]
#define isAtLeastAsCurrent(a, b) \
    (getLastTerm(a) > getLastTerm(b) || (getLastTerm(a) == getLastTerm(b) && a.length >= b.length))

#ifdef INITIAL_VOTERS
#include "voter-changes.pml"
#define IF_LIST_CHANGES(statement) statement
#else
#define IF_LIST_CHANGES(statement) skip
#define getLastList(entries) 0
#define getVoterCount(v) VOTERS
#define toleratedLossCount FAULTS
#define isVoterOf(v, owner) true
#define isRecipient(entries) true
#define mayVote(v, candidate) true
#define mayAppendCommand true
#define mayCampaign true
#define mayRestart true
#define mayForce true
#endif

/* Rule 3. */
#define isMajority(count) (count > getVoterCount(id) / 2)
#ifdef BUG_ANY_MAJORITY
#define isQuorum isMajority(responseCount)
#elif defined(BUG_UNDAMAGED_MAJORITY)
#define isQuorum isMajority(undamagedCount)
#elif defined(BUG_HALF_DAMAGED)
#define isQuorum (isMajority(activeCount) || (responseCount == getVoterCount(id) && isMajority(undamagedCount + 1)))
#else
#define isQuorum (isMajority(activeCount) || (responseCount == getVoterCount(id) && isMajority(undamagedCount)))
#endif

inline countResponses() {
    activeCount = 0; undamagedCount = 0; responseCount = 0;
    for (i : 0 .. VOTERS - 1) {
        activeCount = activeCount + (self.response[i] == ACTIVE);
        undamagedCount = undamagedCount + (self.response[i] == ACTIVE || self.response[i] == RECOVERING);
        responseCount = responseCount + (self.response[i] != NO_RESPONSE)
    }
}

inline copyLog(source, target) {
    target.length = source.length;
    for (i : 1 .. MAX_ENTRIES) {
        target.term[i] = source.term[i]; target.joiner[i] = source.joiner[i];
        IF_LIST_CHANGES(target.list[i] = source.list[i])
    }
}

inline truncateLog(entries, newLength) {
    entries.length = newLength;
    for (i : entries.length + 1 .. MAX_ENTRIES) {
        entries.term[i] = 0; entries.joiner[i] = 0;
        IF_LIST_CHANGES(entries.list[i] = 0)
    }
}

inline findLastJoin(entries, lastIndex) {
    lastJoin = self.baseJoin;
    for (j : 1 .. lastIndex) {
        lastJoin = (entries.joiner[j] > 0 && (entries.joiner[j] - 1) % VOTERS == id -> entries.joiner[j] : lastJoin)
    }
    skip
}

/* Rule 10: a RESUMED voter counts as ACTIVE only if its JOIN is the last one of its ID in the receiver's log. */
inline respondTo(receiver) {
#ifdef BUG_RESUME_AFTER_REPLACEMENT
    lastJoin = CURRENT_JOIN(id);
#elif defined(BUG_RESUME_BY_OWN_LOG)
    findLastJoin(self.log, self.log.length);
#elif defined(BUG_RESUME_BY_COMMITTED_JOINS)
    findLastJoin(voter[receiver].log, voter[receiver].sentCommitIndex);
#else
    findLastJoin(voter[receiver].log, voter[receiver].log.length);
#endif
    IF_LIST_CHANGES(earlierResponse = voter[receiver].response[id]);
    voter[receiver].response[id] =
        (self.state != RESUMED -> self.state : (lastJoin == CURRENT_JOIN(id) -> ACTIVE : RECOVERING));
    IF_LIST_CHANGES(adjustResponse(receiver))
}

inline changeRole(newRole) {
    self.role = newRole;
    IF_LIST_CHANGES(lateIds[id] = (newRole == LEADER -> lateIds[id] : 0));
    for (i : 0 .. VOTERS - 1) { self.response[i] = NO_RESPONSE }
    if
    :: newRole != FOLLOWER -> respondTo(id)
    :: else
    fi
}

inline advanceTerm(newTerm) {
    if
    :: newTerm > self.term -> self.term = newTerm; self.votedFor = NOBODY; changeRole(FOLLOWER)
    :: else
    fi
}

inline grantVote(candidate) {
    voter[candidate].role == CANDIDATE && mayVote(id, candidate) && isAtLeastAsCurrent(voter[candidate].log, self.log) &&
        (voter[candidate].term > self.term || (voter[candidate].term == self.term && self.votedFor == NOBODY)) ->
    advanceTerm(voter[candidate].term);
    self.votedFor = candidate;
    respondTo(candidate)
}

inline tryWinElection() {
    countResponses();
    if
    :: isQuorum ->
        assert(!termHasLeader[self.term]);
        termHasLeader[self.term] = true;
        for (i : 1 .. committed.length) { assert(commitTerm[i] > self.term || self.log.term[i] == committed.term[i]) }
        changeRole(LEADER)
    :: else
    fi
}

#define appendEntry(newJoiner) appendEntryWithList(newJoiner, getLastList(self.log))
inline appendEntryWithList(newJoiner, entryList) {
    IF_LIST_CHANGES(self.log.list[self.log.length + 1] = entryList);
    self.log.length++;
    getLastTerm(self.log) = self.term;
    self.log.joiner[self.log.length] = newJoiner;
    if
    :: getLastTerm(self.sentLog) != self.term -> self.sentCommitIndex = 0
    :: else
    fi;
    copyLog(self.log, self.sentLog);
#ifdef BUG_STALE_CONFIRMATION
    for (i : 0 .. VOTERS - 1) { self.response[i] = (self.response[i] == DAMAGED -> DAMAGED : NO_RESPONSE) }
    respondTo(id)
#else
    changeRole(LEADER)
#endif
}

/* Rule 4: a voter becomes ACTIVE once it has stored its own JOIN and knows that it is committed. */
inline activateIfJoined(commitIndex) {
#ifdef BUG_ACTIVE_BEFORE_COMMIT
    for (i : 1 .. self.log.length) {
#else
    for (i : 1 .. commitIndex) {
#endif
        if
        :: self.log.joiner[i] == CURRENT_JOIN(id) && self.state != RESUMED ->
            self.state = ACTIVE; self.hasLostData = false; self.isMoved = false
        :: else
        fi
    }
    skip
}

#define sent voter[leader].sentLog
inline acceptAppend(leader) {
    sent.length > 0 && getLastTerm(sent) >= self.term && isRecipient(sent) ->
    advanceTerm(getLastTerm(sent));
    changeRole(FOLLOWER);
#ifdef TRUNCATED_DISKS
    backUpTruncatedChange(sent);
#elif defined(BUG_LIST_SURVIVES_TRUNCATION)
    truncatedList[id] = (getLastList(sent) == INITIAL_LIST -> getList(id) : 0);
#endif
    if
    :: self.log.term[sent.length] != getLastTerm(sent) -> copyLog(sent, self.log)
    :: else
    fi;
    if
    :: voter[leader].role == LEADER && voter[leader].term == self.term && isVoterOf(id, leader) -> respondTo(leader)
    :: else
    fi;
    activateIfJoined(voter[leader].sentCommitIndex)
}

/* Rule 11: the voter confirms the leader's term, and counts for entries that it does not store. */
inline confirmTerm(leader) {
#ifdef BUG_ANY_VOTER_WITHOUT_ENTRIES
    self.state != ACTIVE &&
#else
    self.state == DAMAGED &&
#endif
        voter[leader].role == LEADER && voter[leader].term >= self.term && isVoterOf(id, leader) ->
    advanceTerm(voter[leader].term);
    changeRole(FOLLOWER);
    respondTo(leader);
#ifdef BUG_PROMOTION_OF_DAMAGED_LEARNER
    voter[leader].response[id] = (isLate(leader) -> earlierResponse : DAMAGED)
#endif
}

inline tryCommit() {
    countResponses();
    if
    :: isQuorum ->
        for (i : 1 .. self.log.length) {
            if
            :: i <= committed.length -> assert(self.log.term[i] == committed.term[i])
            :: else ->
                committed.length = i; committed.term[i] = self.log.term[i]; commitTerm[i] = self.term;
                IF_LIST_CHANGES(committed.list[i] = self.log.list[i]; committedIds = committedIds | self.log.list[i])
            fi
        }
        self.sentCommitIndex = self.log.length;
        activateIfJoined(self.sentCommitIndex)
    :: else
    fi
}

#define renameJoin(entry, oldJoin, newJoin) entry = (entry == oldJoin -> newJoin : entry)
inline renameJoins(oldJoin, newJoin) {
#ifndef BUG_JOIN_WITHOUT_INCARNATION
    for (i : 0 .. VOTERS - 1) {
        for (j : 1 .. MAX_ENTRIES) {
            renameJoin(voter[i].log.joiner[j], oldJoin, newJoin);
            renameJoin(voter[i].sentLog.joiner[j], oldJoin, newJoin);
            renameJoin(voter[i].stoppedLog.joiner[j], oldJoin, newJoin)
        }
    }
#endif
    renameJoin(self.baseJoin, oldJoin, newJoin)
}

/* Rules 1 and 2: a vote for the previous incarnation no longer names this voter. */
inline startProcess(newState) {
    restartCount++;
    self.state = newState;
    self.isForced = false;
    bootstrapPending[id] = false;
    for (i : 0 .. VOTERS - 1) {
        voter[i].votedFor = (voter[i].votedFor == id -> EARLIER_INCARNATION : voter[i].votedFor);
        IF_LIST_CHANGES(lateIds[i] = lateIds[i] | ((voter[i].role != FOLLOWER) << id))
    }
    changeRole(FOLLOWER)
}

#ifdef RESUME
#define hasRecord ((self.state == ACTIVE || self.state == RESUMED) && !self.isForced)
#else
#define hasRecord false
#endif

/* Any start without a record may be on another machine, so the first one keeps its record and its disk. */
inline stopMachine() {
    if
    :: hasRecord && !self.hasStoppedMachine && restartCount + 1 < MAX_RESTARTS ->
        self.hasStoppedMachine = true;
        self.isMoved = true;
        self.stoppedTerm = self.term;
        self.stoppedVotedFor = (self.votedFor == NOBODY -> NOBODY : EARLIER_INCARNATION);
        copyLog(self.log, self.stoppedLog);
        renameJoins(CURRENT_JOIN(id), RECORDED_JOIN(id))
    :: else -> renameJoins(CURRENT_JOIN(id), OBSOLETE_JOIN(id))
    fi
}

inline countLosses() {
    IF_LIST_CHANGES(raiseTolerance());
    lossCount = 0;
    for (i : 0 .. VOTERS - 1) {
#ifdef BUG_REMOVAL_ENDS_LOSS
        lossCount = lossCount + ((voter[i].hasLostData && contains(getLastList(committed), i)) || i == id)
#else
        lossCount = lossCount + (voter[i].hasLostData || i == id)
#endif
    }
}

/* A machine that was replaced cannot know it. Its disk matches its record, and is old. */
inline tryResumeStoppedMachine() {
    countLosses();
    if
    :: lossCount <= toleratedLossCount ->
        self.hasLostData = true;
        self.hasStoppedMachine = false;
        self.isMoved = false;
        self.term = self.stoppedTerm;
        self.votedFor = self.stoppedVotedFor;
        copyLog(self.stoppedLog, self.log);
        self.stoppedTerm = 0; self.stoppedVotedFor = 0;
        truncateLog(self.stoppedLog, 0);
        renameJoins(CURRENT_JOIN(id), OBSOLETE_JOIN(id));
        renameJoins(RECORDED_JOIN(id), CURRENT_JOIN(id));
        startProcess(RESUMED)
    :: else
    fi
}

/* Restarts with the first keptLength entries and the lowest term that they allow, unless too many disks are bad. */
inline tryRestartWithLoss(keptLength, newState) {
    countLosses();
    if
#ifdef ANY_NUMBER_OF_EMPTY_DISKS
    :: newState == DAMAGED ->
#else
    :: lossCount <= toleratedLossCount ->
#endif
#ifndef BUG_RESUME_ON_ANY_DISK
        stopMachine();
#endif
        self.hasLostData = true;
        truncateLog(self.log, keptLength);
        self.term = getLastTerm(self.log);
        self.votedFor = NOBODY;
#ifdef BUG_NO_DAMAGED_FLAG
        startProcess(RECOVERING)
#elif defined(BUG_RESUME_ON_ANY_DISK)
        startProcess(RESUMED)
#else
        startProcess(newState)
#endif
    :: else
    fi
}

#define canRestart (restartCount < MAX_RESTARTS && id < RESTARTING_VOTERS && mayRestart)
#ifdef ONLY_OLDEST_DISKS
#define canRestartOnAnyDisk false
#else
#define canRestartOnAnyDisk canRestart
#endif
#define canAppend (self.role == LEADER && self.log.length < MAX_ENTRIES)
#ifdef BUG_FORCE_OLD_DISK
#define operatorTrustsDisk true
#else
#define operatorTrustsDisk (!self.hasLostData)
#endif
#ifdef BUG_FORCE_MOVED_DISK
#define acceptsForce (self.state == RECOVERING)
#else
#define acceptsForce (self.state == RECOVERING && !self.isMoved)
#endif

#define needsJoin(v) (voter[v].state == RECOVERING || voter[v].state == DAMAGED)

/* The steps of one voter that involve no other. */
proctype runVoter(byte id) {
end:
    do
    :: d_step {
        self.term < MAX_TERM && mayCampaign ->
        IF_LIST_CHANGES(campaignCount++);
        self.term++; self.votedFor = id; changeRole(CANDIDATE)
    }
    :: d_step { self.role == CANDIDATE -> tryWinElection() }
    :: d_step { canAppend && mayAppendCommand -> appendEntry(0) }
    :: d_step { canAppend && needsJoin(id) -> appendEntry(CURRENT_JOIN(id)) }
    :: d_step { self.role == LEADER && getLastTerm(self.log) == self.term -> tryCommit() }
    /* An intact disk, an old disk, and an empty disk. Rule 5: the damaged flag survives a restart. */
    :: d_step { canRestartOnAnyDisk -> stopMachine(); startProcess((self.state == DAMAGED -> DAMAGED : RECOVERING)) }
    :: d_step { canRestart -> tryRestartWithLoss(0, RECOVERING) }
    :: d_step { canRestartOnAnyDisk && self.log.length > 0 -> tryRestartWithLoss(self.log.length, RECOVERING) }
    :: d_step { canRestartOnAnyDisk && self.log.length > 1 -> tryRestartWithLoss(self.log.length - 1, RECOVERING) }
    :: d_step { canRestartOnAnyDisk -> tryRestartWithLoss(0, DAMAGED) }
#ifdef RESUME
    /* Rule 10: a process restarts on its machine, or on one that was replaced, and may then learn of that. */
    :: d_step { canRestart && hasRecord -> startProcess(RESUMED) }
    :: d_step { canRestart && self.hasStoppedMachine -> tryResumeStoppedMachine() }
    :: d_step {
        self.state == RESUMED && self.hasLostData ->
        renameJoins(CURRENT_JOIN(id), OBSOLETE_JOIN(id)); self.state = RECOVERING
    }
#endif
    /* Rule 6: the bootstrap command reaches the voters one by one, and has no effect after a voter's first term. */
    :: d_step { bootstrapPending[id] && self.term == 0 -> bootstrapPending[id] = false; self.state = RECOVERING }
    /* Rule 7: the override reaches the voters one by one, and a voter with a moved disk refuses it. */
    :: d_step { acceptsForce && operatorTrustsDisk && mayForce -> self.state = ACTIVE; self.isForced = hasRecord }
#ifdef INITIAL_VOTERS
    /* A candidate skips a term under rule 12, or because it has seen that term. */
    :: d_step {
        self.term + 2 <= MAX_TERM && mayCampaign ->
        campaignCount++;
        self.term = self.term + 2; self.votedFor = id; changeRole(CANDIDATE)
    }
    :: d_step { mayClearDamagedFlag -> self.state = RECOVERING }
    :: d_step { mayRetire -> retireVoter() }
#ifdef TRUNCATED_DISKS
    :: d_step { canRestart && self.stoppedLog.length > 0 -> tryRestoreBackup() }
#endif
#ifdef CHECK_AVAILABILITY
    :: d_step { id == 0 && restartCount == 0 -> assertElectable() }
#endif
#ifdef BUG_LEADER_REMOVES_ITSELF
    :: d_step { canAppend && mayChangeList && mayRemove(id) -> appendChange(1 << id, 0) }
#endif
#endif
    od
}

/* The steps in which one voter handles a message of another. */
proctype runLink(byte id; byte peer) {
end:
    do
    :: d_step { grantVote(peer) }
    :: d_step { acceptAppend(peer) }
    :: d_step { confirmTerm(peer) }
    :: d_step { canAppend && needsJoin(peer) && isVoterOf(peer, id) -> appendEntry(CURRENT_JOIN(peer)) }
#ifdef INITIAL_VOTERS
    :: d_step { canAppend && mayChangeList && mayAdd(peer) -> tryAddVoter(peer) }
    :: d_step { canAppend && mayChangeList && mayRemove(peer) -> appendChange(1 << peer, 0) }
#ifdef BUG_REPLACEMENT_IN_ONE_ENTRY
    :: d_step { canAppend && mayChangeList && mayAdd(peer) -> appendChange(3 << (peer - 1), CURRENT_JOIN(peer)) }
#endif
#endif
    od
}

init {
    byte id, peer;
    atomic {
        for (id : 0 .. VOTERS - 1) {
#ifdef FROM_EMPTY_DISKS
            self.state = DAMAGED; bootstrapPending[id] = true;
#elif defined(INITIAL_VOTERS)
            initializeReplica();
#else
            self.state = ACTIVE;
#endif
            self.baseJoin = (hasRecord -> CURRENT_JOIN(id) : 0);
            run runVoter(id);
            for (peer : 0 .. VOTERS - 1) {
                if
                :: peer != id -> run runLink(id, peer)
                :: else
                fi
            }
        }
    }
}
