/*
 * Changes of the voter list: rules V1 to V10 of docs/voters.md. recovery.pml includes this file if
 * INITIAL_VOTERS is defined. The replicas from INITIAL_VOTERS to VOTERS - 1 start as learners.
 *
 * Replica 0 starts as the leader of term 1, whose first entry is committed and in every checkpoint. A voter list is a
 * bit mask of replica IDs. A leader may make any change at any time, whether or not the voters are reachable.
 */
#ifndef MAX_CAMPAIGNS
#define MAX_CAMPAIGNS 1
#endif
/* Until this many entries are committed, all entries are changes and no replica campaigns or restarts. */
#ifndef INITIAL_CHANGES
#define INITIAL_CHANGES 0
#endif
/* A bit mask of the replicas that may campaign. */
#ifndef CANDIDATES
#define CANDIDATES 255
#endif
/* SCRIPT=3,2 allows only the addition of replica 3 and then the removal of replica 2. An ID may occur once. */
#ifdef SCRIPT
hidden byte script[7] = { SCRIPT, VOTERS };
#define isScripted(v) (script[countVoters(getList(id) ^ INITIAL_LIST)] == v)
#else
#define isScripted(v) true
#endif
#ifdef BUG_FEWER_THAN_THREE_VOTERS
#define MIN_LIST_SIZE 1
#else
#define MIN_LIST_SIZE 3
#endif
#define INITIAL_LIST ((1 << INITIAL_VOTERS) - 1)

byte campaignCount;
byte toleratedLossCount = (INITIAL_VOTERS - 1) / 2;
byte usedIds = INITIAL_LIST; /* The replicas that have been in any list, committed or not. */
byte committedIds = INITIAL_LIST;
byte retiredIds;
byte lastChangeTerm, lastChangeIndex; /* The most current change that any leader has appended. */
byte lateIds[VOTERS];        /* The replicas that have restarted since this candidate or leader began its election. */
hidden byte k, candidateId, failedId, grantCount, isElectable, isStoredByAll, isPromoted, earlierResponse, newList, formerIds;

#define contains(list, v) (((list) >> (v)) & 1)
#define countVoters(list) \
    (contains(list, 0) + contains(list, 1) + contains(list, 2) + contains(list, 3) + contains(list, 4) + contains(list, 5))
#define getFaultCount(list) ((countVoters(list) - 1) / 2)
#define getLastList(entries) entries.list[entries.length]
#define isRetired(v) contains(retiredIds, v)

/* V1: the last list in a replica's own log decides its quorums. */
#ifdef BUG_ELECTION_BY_INITIAL_LIST
#define getList(v) (voter[v].role == LEADER -> getLastList(voter[v].log) : INITIAL_LIST)
#elif defined(BUG_LIST_SURVIVES_TRUNCATION)
byte truncatedList[VOTERS];
#define getList(v) (truncatedList[v] > 0 -> truncatedList[v] : getLastList(voter[v].log))
#else
#define getList(v) getLastList(voter[v].log)
#endif
#define getVoterCount(v) countVoters(getList(v))
#define isVoterOf(v, owner) (contains(getList(owner), v) && !isRetired(v))
#define mayFail (committed.length >= INITIAL_CHANGES)
#define mayAppendCommand (self.log.length >= INITIAL_CHANGES)
#define mayCampaign (mayFail && campaignCount < MAX_CAMPAIGNS && contains(CANDIDATES, id) && isVoterOf(id, id))
#define mayRestart (mayFail && contains(usedIds, id) && !isRetired(id))
#ifdef FORCE
#define mayForce isVoterOf(id, id)
#else
#define mayForce false
#endif

/* V5: a replica votes whatever its own list says. */
#ifdef BUG_VOTE_BY_OWN_LIST
#define mayVote(v, candidate) (isVoterOf(v, candidate) && isVoterOf(v, v))
#else
#define mayVote(v, candidate) isVoterOf(v, candidate)
#endif

/* V6: a leader sends entries only to the voters of its list. */
#ifdef BUG_APPEND_TO_REMOVED_VOTER
#define isRecipient(entries) contains(getLastList(entries) | INITIAL_LIST, id)
#else
#define isRecipient(entries) (contains(getLastList(entries), id) && !isRetired(id))
#endif

/* V3. */
#define leaderCommitIndex (getLastTerm(self.sentLog) == self.term -> self.sentCommitIndex : 0)
#ifdef BUG_CHANGE_BEFORE_COMMIT_IN_TERM
#define mayChangeList (getLastTerm(self.log) != self.term || self.log.list[leaderCommitIndex] == getList(id))
#elif defined(BUG_CONCURRENT_CHANGES)
#define mayChangeList (self.log.term[leaderCommitIndex] == self.term)
#else
#define mayChangeList (self.log.term[leaderCommitIndex] == self.term && self.log.list[leaderCommitIndex] == getList(id))
#endif

/* V2. Unused learners are interchangeable, so only the lowest one is added. */
#define mayAdd(v) (!contains(getList(id), v) && contains(2 * usedIds + 1, v) && isPromotable(v) && isScripted(v))
#define mayRemove(v) (contains(getList(id), v) && getVoterCount(id) > MIN_LIST_SIZE && isScripted(v))

/* V4: a learner clears its damaged flag once it has caught up, and only then can it be added. */
#define mayClearDamagedFlag (self.state == DAMAGED && !contains(committedIds, id))
#ifdef BUG_PROMOTION_OF_DAMAGED_LEARNER
#define isPromotable(v) true
#define LEARNER_STATE DAMAGED
#else
#define isPromotable(v) (voter[v].state != DAMAGED)
#define LEARNER_STATE RECOVERING
#endif

/* V4: sets isPromoted if an addition in `entries` names the running process of replica v. */
inline findPromotion(entries, v) {
    isPromoted = false;
#ifndef BUG_PROMOTION_AFTER_COMMIT
    for (j : 1 .. entries.length) {
#ifdef BUG_PROMOTION_OF_ANY_INCARNATION
        isPromoted = isPromoted || (contains(entries.list[j], v) && !contains(entries.list[j - 1], v))
#else
        isPromoted = isPromoted || (entries.joiner[j] == CURRENT_JOIN(v) && !contains(entries.list[j - 1], v))
#endif
    }
#endif
    isPromoted = isPromoted && voter[v].state != RESUMED
}

/* V10: an incarnation that started after the election began counts only as ACTIVE, not in the quorum of all voters. */
#ifdef BUG_LATE_INCARNATION_VOTES
#define isLate(receiver) (contains(lateIds[receiver], id) && voter[receiver].role == LEADER)
#elif defined(BUG_LATE_INCARNATION_ACKNOWLEDGES)
#define isLate(receiver) (contains(lateIds[receiver], id) && voter[receiver].role == CANDIDATE)
#else
#define isLate(receiver) contains(lateIds[receiver], id)
#endif

/* Applies V4 and V10 to the response that has just replaced earlierResponse. */
inline adjustResponse(receiver) {
    findPromotion(voter[receiver].log, id);
    if
    :: isPromoted -> voter[receiver].response[id] = ACTIVE
    :: !isPromoted && isLate(receiver) && voter[receiver].response[id] != ACTIVE ->
        voter[receiver].response[id] = earlierResponse
    :: else
    fi
}

#ifdef BUG_TOLERANCE_IGNORES_TRUNCATED_CHANGE
#define hasPassedLastChange(entries) true
#else
#define hasPassedLastChange(entries) \
    (getLastTerm(entries) > lastChangeTerm || (getLastTerm(entries) == lastChangeTerm && entries.length >= lastChangeIndex))
#endif

/* V8: the tolerance rises once every voter has stored or superseded all changes, and every removed voter is retired. */
inline raiseTolerance() {
    isStoredByAll = true;
    for (k : 0 .. VOTERS - 1) {
        if
        :: contains(getLastList(committed), k) ->
#ifndef BUG_TOLERANCE_RISES_AT_COMMIT
            isStoredByAll = isStoredByAll && !voter[k].hasLostData && getList(k) == getLastList(committed) &&
                hasPassedLastChange(voter[k].log)
#else
            skip
#endif
#ifndef BUG_TOLERANCE_RISES_BEFORE_RETIREMENT
        :: !contains(getLastList(committed), k) && contains(committedIds, k) -> isStoredByAll = isStoredByAll && isRetired(k)
#endif
        :: else
        fi
    }
    if
    :: isStoredByAll && getFaultCount(getLastList(committed)) > toleratedLossCount -> toleratedLossCount++
    :: else
    fi
}

/* Adds or removes toggledIds. V8: the tolerance falls when the change is appended. */
inline appendChange(toggledIds, newJoiner) {
    newList = getList(id) ^ (toggledIds);
    raiseTolerance();
#ifndef BUG_TOLERANCE_NEVER_FALLS
    toleratedLossCount = (getFaultCount(newList) < toleratedLossCount -> getFaultCount(newList) : toleratedLossCount);
#endif
    usedIds = usedIds | newList;
    if
    :: self.term >= lastChangeTerm -> lastChangeTerm = self.term; lastChangeIndex = self.log.length + 1
    :: else
    fi;
    appendEntryWithList(newJoiner, newList)
}

/* V7: the leader adds no ID that an earlier list of its log contains. */
inline tryAddVoter(v) {
    formerIds = 0;
    for (k : 0 .. self.log.length) { formerIds = formerIds | self.log.list[k] }
    if
    :: !contains(formerIds, v) -> appendChange(1 << v, CURRENT_JOIN(v))
#ifdef BUG_REUSED_ID
    :: contains(formerIds, v) && isRetired(v) ->
        retiredIds = retiredIds & ~(1 << v);
        appendChange(1 << v, CURRENT_JOIN(v))
#endif
    :: else
    fi
}

/* V9: a replica can be retired once its removal is committed. It never runs again, but its responses may still arrive. */
#define mayRetire (contains(committedIds & ~getLastList(committed) & ~retiredIds, id))
inline retireVoter() {
    retiredIds = retiredIds | (1 << id);
    self.hasLostData = false;
    self.state = RECOVERING; self.term = 1; self.votedFor = NOBODY;
    truncateLog(self.log, 0);
    changeRole(FOLLOWER)
}

/* With TRUNCATED_DISKS, which excludes RESUME, stoppedLog is a backup that holds a change which was truncated since. */
inline backUpTruncatedChange(leaderLog) {
    if
    :: self.log.length > 0 && self.log.term[self.log.length] < getLastTerm(leaderLog) &&
        leaderLog.term[self.log.length] != getLastTerm(self.log) && self.log.list[self.log.length - 1] != getList(id) ->
        copyLog(self.log, self.stoppedLog)
    :: else
    fi
}

inline tryRestoreBackup() {
    countLosses();
    if
    :: lossCount <= toleratedLossCount ->
        self.hasLostData = true;
        renameJoins(CURRENT_JOIN(id), OBSOLETE_JOIN(id));
        copyLog(self.stoppedLog, self.log);
        self.term = getLastTerm(self.log); self.votedFor = NOBODY;
        startProcess(RECOVERING)
    :: else
    fi
}

/* Availability: if no replica has restarted, then whichever one fails, another can win an election. */
inline assertElectable() {
    for (failedId : 0 .. VOTERS - 1) {
        isElectable = false;
        for (candidateId : 0 .. VOTERS - 1) {
            grantCount = 0;
            for (k : 0 .. VOTERS - 1) {
                findPromotion(voter[candidateId].log, k);
                grantCount = grantCount + (k != failedId && mayVote(k, candidateId) &&
                    (voter[k].state == ACTIVE || isPromoted) && isAtLeastAsCurrent(voter[candidateId].log, voter[k].log))
            }
            isElectable = isElectable || (candidateId != failedId && isVoterOf(candidateId, candidateId) &&
                grantCount > getVoterCount(candidateId) / 2)
        }
        assert(isElectable)
    }
    skip
}

inline initializeReplica() {
    self.term = 1;
    self.state = (id < INITIAL_VOTERS -> ACTIVE : LEARNER_STATE);
    self.log.term[0] = 1; self.sentLog.term[0] = 1;
    self.log.list[0] = INITIAL_LIST; committed.list[0] = INITIAL_LIST;
    self.role = (id == 0 -> LEADER : FOLLOWER)
}
