/*
 * Raft with untrusted restarts: rules 1 to 7 of docs/recovery.md. `model/check` runs it.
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
#define FAULTS (VOTERS / 2)
#define NOBODY VOTERS
#define EARLIER_INCARNATION (VOTERS + 1)

mtype = { NO_RESPONSE, DAMAGED, RECOVERING, ACTIVE, FOLLOWER, CANDIDATE, LEADER };

/* Index 0 is a sentinel with term 0. joiner is 1 + the voter whose current incarnation an entry admits, or 0. */
typedef Log { byte length; byte term[MAX_ENTRIES + 1]; byte joiner[MAX_ENTRIES + 1] }

typedef Voter {
    byte term; byte votedFor = NOBODY; Log log;
    mtype state; mtype role = FOLLOWER;
    mtype response[VOTERS] = NO_RESPONSE; /* Each voter's state when it granted this vote or stored this whole log. */
    Log sentLog; byte sentCommitIndex;    /* The last append in the network. Its last entry gives its term. */
    bool hasLostData                      /* Known only to the model. */
}

Voter voter[VOTERS];
Log committed;
byte commitTerm[MAX_ENTRIES + 1];
bool termHasLeader[MAX_TERM + 1];
byte restartCount;
bool bootstrapPending[VOTERS];
hidden byte i, j, activeCount, undamagedCount, responseCount, lossCount;

#define self voter[id]
#define getLastTerm(entries) entries.term[entries.length]
#define isAtLeastAsCurrent(a, b) \
    (getLastTerm(a) > getLastTerm(b) || (getLastTerm(a) == getLastTerm(b) && a.length >= b.length))

/* Rule 3. */
#ifdef BUG_ANY_MAJORITY
#define isQuorum (responseCount > FAULTS)
#elif defined(BUG_UNDAMAGED_MAJORITY)
#define isQuorum (undamagedCount > FAULTS)
#else
#define isQuorum (activeCount > FAULTS || (responseCount == VOTERS && undamagedCount > FAULTS))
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
    for (i : 1 .. MAX_ENTRIES) { target.term[i] = source.term[i]; target.joiner[i] = source.joiner[i] }
}

inline changeRole(newRole) {
    self.role = newRole;
    for (i : 0 .. VOTERS - 1) { self.response[i] = NO_RESPONSE }
    self.response[id] = (newRole == FOLLOWER -> NO_RESPONSE : self.state)
}

inline advanceTerm(newTerm) {
    if
    :: newTerm > self.term -> self.term = newTerm; self.votedFor = NOBODY; changeRole(FOLLOWER)
    :: else
    fi
}

inline grantVote(candidate) {
    voter[candidate].role == CANDIDATE && isAtLeastAsCurrent(voter[candidate].log, self.log) &&
        (voter[candidate].term > self.term || (voter[candidate].term == self.term && self.votedFor == NOBODY)) ->
    advanceTerm(voter[candidate].term);
    self.votedFor = candidate;
    voter[candidate].response[id] = self.state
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

inline appendEntry(newJoiner) {
    self.log.length++;
    getLastTerm(self.log) = self.term;
    self.log.joiner[self.log.length] = newJoiner;
    if
    :: getLastTerm(self.sentLog) != self.term -> self.sentCommitIndex = 0
    :: else
    fi;
    copyLog(self.log, self.sentLog);
    changeRole(LEADER)
}

/* Rule 4: a voter becomes ACTIVE once it has stored its own JOIN and knows that it is committed. */
inline activateIfJoined(commitIndex) {
#ifdef BUG_ACTIVE_BEFORE_COMMIT
    for (i : 1 .. self.log.length) {
#else
    for (i : 1 .. commitIndex) {
#endif
        if
        :: self.log.joiner[i] == id + 1 -> self.state = ACTIVE; self.hasLostData = false
        :: else
        fi
    }
    skip
}

#define sent voter[leader].sentLog
inline acceptAppend(leader) {
    sent.length > 0 && getLastTerm(sent) >= self.term ->
    advanceTerm(getLastTerm(sent));
    changeRole(FOLLOWER);
    if
    :: self.log.term[sent.length] != getLastTerm(sent) -> copyLog(sent, self.log)
    :: else
    fi;
    if
    :: voter[leader].role == LEADER && voter[leader].term == self.term -> voter[leader].response[id] = self.state
    :: else
    fi;
    activateIfJoined(voter[leader].sentCommitIndex)
}

inline tryCommit() {
    countResponses();
    if
    :: isQuorum ->
        for (i : 1 .. self.log.length) {
            if
            :: i <= committed.length -> assert(self.log.term[i] == committed.term[i])
            :: else -> committed.length = i; committed.term[i] = self.log.term[i]; commitTerm[i] = self.term
            fi
        }
        self.sentCommitIndex = self.log.length;
        activateIfJoined(self.sentCommitIndex)
    :: else
    fi
}

/* Rules 1 and 2: a vote for, or a JOIN of, the previous incarnation no longer names this voter. */
inline restart(newState) {
    restartCount++;
    self.state = newState;
    bootstrapPending[id] = false;
    for (i : 0 .. VOTERS - 1) {
        voter[i].votedFor = (voter[i].votedFor == id -> EARLIER_INCARNATION : voter[i].votedFor);
#ifndef BUG_JOIN_WITHOUT_INCARNATION
        for (j : 1 .. MAX_ENTRIES) {
            voter[i].log.joiner[j] = (voter[i].log.joiner[j] == id + 1 -> 0 : voter[i].log.joiner[j]);
            voter[i].sentLog.joiner[j] = (voter[i].sentLog.joiner[j] == id + 1 -> 0 : voter[i].sentLog.joiner[j])
        }
#endif
    }
    changeRole(FOLLOWER)
}

/* Restarts with the first keptLength entries and the lowest term that they allow, unless too many disks are bad. */
inline tryRestartWithLoss(keptLength, newState) {
    lossCount = 0;
    for (i : 0 .. VOTERS - 1) { lossCount = lossCount + (voter[i].hasLostData || i == id) }
    if
#ifdef ANY_NUMBER_OF_EMPTY_DISKS
    :: newState == DAMAGED ->
#else
    :: lossCount <= FAULTS ->
#endif
        self.hasLostData = true;
        self.log.length = keptLength;
        for (i : self.log.length + 1 .. MAX_ENTRIES) { self.log.term[i] = 0; self.log.joiner[i] = 0 }
        self.term = getLastTerm(self.log);
        self.votedFor = NOBODY;
#ifdef BUG_NO_DAMAGED_FLAG
        restart(RECOVERING)
#else
        restart(newState)
#endif
    :: else
    fi
}

#define canRestart (restartCount < MAX_RESTARTS)
#define canAppend (self.role == LEADER && self.log.length < MAX_ENTRIES)
#ifdef BUG_FORCE_OLD_DISK
#define operatorTrustsDisk true
#else
#define operatorTrustsDisk (!self.hasLostData)
#endif

/* The steps of one voter that involve no other. */
proctype runVoter(byte id) {
end:
    do
    :: d_step { self.role != LEADER && self.term < MAX_TERM -> self.term++; self.votedFor = id; changeRole(CANDIDATE) }
    :: d_step { self.role == CANDIDATE -> tryWinElection() }
    :: d_step { canAppend -> appendEntry(0) }
    :: d_step { canAppend && self.state != ACTIVE -> appendEntry(id + 1) }
    :: d_step { self.role == LEADER && getLastTerm(self.log) == self.term -> tryCommit() }
    /* An intact disk, an old disk, and an empty disk. Rule 5: the damaged flag survives a restart. */
    :: d_step { canRestart -> restart((self.state == DAMAGED -> DAMAGED : RECOVERING)) }
    :: d_step { canRestart -> tryRestartWithLoss(0, RECOVERING) }
    :: d_step { canRestart && self.log.length > 0 -> tryRestartWithLoss(self.log.length, RECOVERING) }
    :: d_step { canRestart && self.log.length > 1 -> tryRestartWithLoss(self.log.length - 1, RECOVERING) }
    :: d_step { canRestart -> tryRestartWithLoss(0, DAMAGED) }
    /* Rule 6: the bootstrap command reaches the voters one by one, and has no effect after a voter's first term. */
    :: d_step { bootstrapPending[id] && self.term == 0 -> bootstrapPending[id] = false; self.state = RECOVERING }
    /* Rule 7: the override reaches the voters one by one. */
    :: d_step { self.state == RECOVERING && operatorTrustsDisk -> self.state = ACTIVE }
    od
}

/* The steps in which one voter handles a message of another. */
proctype runLink(byte id; byte peer) {
end:
    do
    :: d_step { grantVote(peer) }
    :: d_step { acceptAppend(peer) }
    :: d_step { canAppend && voter[peer].state != ACTIVE -> appendEntry(peer + 1) }
    od
}

init {
    byte id, peer;
    atomic {
        for (id : 0 .. VOTERS - 1) {
#ifdef FROM_EMPTY_DISKS
            self.state = DAMAGED; bootstrapPending[id] = true;
#else
            self.state = ACTIVE;
#endif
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
