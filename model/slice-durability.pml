/*
 * Slice checkpoints, held and stable positions, deletion of history and changes of the map, for one slice.
 * journal/design/slice-durability.md specifies the rules. `model/check` runs it.
 *
 * Checked in every state: the rows and every retained checkpoint can be rebuilt from confirmed files and hot history; the
 * checkpoint at which the remaining history starts has a file, so every cut after it can be rebuilt; the stable position
 * never decreases; RemoveCopy relies on no disk that was lost before the last AssignCopy.
 * Assumed: the copies that have lost data and are neither repaired nor removed are at most two, or share one failure domain.
 * The number of faults, restarts and map changes is unbounded.
 *
 * The log is one atomic state, which recovery.pml justifies. Checkpoints have the positions 1 to MAX_CHECKPOINTS; position
 * 0 is the empty slice and needs no file. Reports are not queued: a delayed report of a running process is a later report
 * of a lower position, and a process whose disk is lost may report any position until the log refuses it, which also covers
 * the original of a cloned disk. A refused report changes no state, so only the BUG_ variants that accept one represent it.
 */
#ifndef SERVERS
#define SERVERS 3
#endif
#ifndef MAX_CHECKPOINTS
#define MAX_CHECKPOINTS 2
#endif
/* Servers below this index share a failure domain. Each other server has its own. */
#ifndef SHARED_DOMAIN_SIZE
#define SHARED_DOMAIN_SIZE 1
#endif
/* A copy may delete a file once it has this many newer ones. 1 includes every behaviour of higher values. */
#ifndef KEPT_FILES
#define KEPT_FILES 1
#endif
/* With 1, the search starts after the first checkpoint has become stable. */
#ifndef INITIAL_CHECKPOINTS
#define INITIAL_CHECKPOINTS 0
#endif
/* A mask of checkpoints whose reports never arrive. It shortens the search for one counterexample. */
#ifndef NEVER_CONFIRMED
#define NEVER_CONFIRMED 0
#endif

/* Sets of servers and of checkpoints are bit masks. */
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define UP_TO(p) ((2 << (p)) - 2)
#define IS_ONE_DOMAIN(servers) ((servers) < BIT(SHARED_DOMAIN_SIZE))

/* UNREGISTERED and SILENT have lost their disk, after and before the last AssignCopy. REPAIRING has registered since. */
mtype = { INTACT, UNREGISTERED, SILENT, REPAIRING };

/* Replicated state. */
byte checkpointCount, retained, confirmed, stablePosition, historyStart, assigned;
byte heldPosition[SERVERS];
byte correctReporters[MAX_CHECKPOINTS + 1], wrongReporters[MAX_CHECKPOINTS + 1];

/* Disks. `files` are correct; `wrongFiles` match the digest but differ in what it does not cover. */
byte files[SERVERS], wrongFiles[SERVERS], unsyncedFiles[SERVERS];

/* Known only to the model. */
mtype disk[SERVERS] = INTACT;
byte lateReport[SERVERS];
byte replacedServers, removedServers;
bool isStarted;

/* Functions of the state, which check_invariants computes. */
byte sourceFiles, faultyServers, silentServers;
byte holders[MAX_CHECKPOINTS + 1];
byte i, j;

#define IS_RUNNING(s) (HAS(assigned, s) && (disk[s] == INTACT || disk[s] == REPAIRING))
#define CAN_BUILD(p, start) ((start) == 0 || (sourceFiles & UP_TO(p)) >= BIT(start))

#ifdef BUG_TWO_HOLDERS
#define IS_QUORUM(servers) (SIZE(servers) >= 2 && !IS_ONE_DOMAIN(servers))
#elif defined(BUG_ONE_DOMAIN)
#define IS_QUORUM(servers) (SIZE(servers) >= 3)
#else
#define IS_QUORUM(servers) (SIZE(servers) >= 3 && !IS_ONE_DOMAIN(servers))
#endif

#ifdef BUG_HELD_WITHOUT_RETAINED_FILES
#define REQUIRED_FILES(p) BIT(p)
#elif defined(BUG_HELD_SKIPS_UNCONFIRMED_FILE)
#define REQUIRED_FILES(p) (BIT(p) | (retained & confirmed & UP_TO(p)))
#else
#define REQUIRED_FILES(p) (BIT(p) | (retained & UP_TO(p)))
#endif
#ifdef BUG_HELD_WITHOUT_VERIFICATION
#define VERIFIED_FILES(s) ((files[s] | wrongFiles[s]) & confirmed)
#else
#define VERIFIED_FILES(s) (files[s] & confirmed)
#endif
#define COVERS(fileSet, p) ((REQUIRED_FILES(p) & ~(fileSet)) == 0)
#define COVERS_LATER(fileSet, p, later) ((later) > (p) && COVERS(fileSet, later))
#define HOLDS_LATER(s, p) (COVERS_LATER(VERIFIED_FILES(s), p, 2) || COVERS_LATER(VERIFIED_FILES(s), p, 3) || \
                           COVERS_LATER(VERIFIED_FILES(s), p, 4))

#ifdef BUG_ANY_CURRENT_COPY_SUFFICES
#define MAY_FAIL(s) ((holders[stablePosition] & ~faultyServers & ~BIT(s)) != 0)
#else
#define MAY_FAIL(s) (SIZE(faultyServers | BIT(s)) <= 2 || IS_ONE_DOMAIN(faultyServers | BIT(s)))
#endif

inline check_invariants() {
    sourceFiles = 0; faultyServers = 0; silentServers = 0;
    for (j : 0 .. MAX_CHECKPOINTS) { holders[j] = 0 }
    for (i : 0 .. SERVERS - 1) {
        sourceFiles = sourceFiles | (files[i] & confirmed);
        faultyServers = faultyServers | ((disk[i] != INTACT) << i);
        silentServers = silentServers | ((disk[i] == SILENT) << i);
        for (j : 0 .. heldPosition[i]) { holders[j] = holders[j] | (assigned & BIT(i)) }
    }
    assert(CAN_BUILD(checkpointCount, stablePosition));
    assert(historyStart == 0 || HAS(sourceFiles, historyStart));
    for (j : 1 .. MAX_CHECKPOINTS) {
        assert(!HAS(retained, j) || HAS(sourceFiles, j) || (j > stablePosition && CAN_BUILD(j, stablePosition)))
    }
    skip
}

/* `spin -t` prints the process and the action of each step. */
#define STEP(guard, action) d_step { guard -> action; printf("%d: ", _pid); printf(#action); printf("\n") }
#define FOR_EACH_POSITION(step) :: step(1) :: step(2) :: step(3) :: step(4)

inline erase_disk(s) {
    files[s] = 0; wrongFiles[s] = 0; unsyncedFiles[s] = 0
}

/* RegisterShard. The disk is unchanged, except that a power loss drops unsynced files. */
inline register_incarnation(s) {
    files[s] = files[s] & ~unsyncedFiles[s]; unsyncedFiles[s] = 0;
    disk[s] = (disk[s] == INTACT -> INTACT : REPAIRING);
#ifndef BUG_REGISTRATION_KEEPS_HELD
    heldPosition[s] = 0
#endif
}

/* The server restarts on an empty disk. An old or cloned disk is an empty one that then obtains files. */
inline lose_disk(s) {
    erase_disk(s);
#ifdef BUG_REPORT_OF_ANY_INCARNATION
    replacedServers = replacedServers | BIT(s);
#endif
    disk[s] = UNREGISTERED
}

inline write_file(s, p) {
#ifdef BUG_HELD_BEFORE_SYNC
    unsyncedFiles[s] = unsyncedFiles[s] | BIT(p);
#endif
    files[s] = files[s] | BIT(p); wrongFiles[s] = wrongFiles[s] & ~BIT(p)
}

inline record_held_position(s, p) {
    heldPosition[s] = (p > heldPosition[s] -> p : heldPosition[s])
}

inline report_held_position(s, p) {
    record_held_position(s, p);
    disk[s] = (p >= stablePosition -> INTACT : disk[s])
}

inline report_file(s, p) {
    if
    :: HAS(files[s], p) -> correctReporters[p] = correctReporters[p] | BIT(s)
    :: else ->
#ifdef BUG_SERVER_COUNTS_TWICE
        assert(wrongReporters[p] == 0);
#endif
        wrongReporters[p] = wrongReporters[p] | BIT(s)
    fi;
    assert(SIZE(wrongReporters[p]) < 2);
    if
    :: SIZE(correctReporters[p]) == 2 -> confirmed = confirmed | BIT(p); correctReporters[p] = 0; wrongReporters[p] = 0
    :: else
    fi
}

inline assign_copy(s) {
    assigned = assigned | BIT(s);
    for (i : 0 .. SERVERS - 1) {
#ifndef BUG_ASSIGNMENT_KEEPS_HELD
        heldPosition[i] = 0;
#endif
        disk[i] = (disk[i] == UNREGISTERED -> SILENT : disk[i])
    }
}

/* The server deletes the files at once, which is the worst case. */
inline remove_copy(s) {
#ifndef BUG_REMOVAL_COUNTS_ASSIGNED
    assert(stablePosition == 0 || IS_QUORUM(holders[stablePosition] & ~BIT(s) & ~silentServers));
#endif
#ifdef BUG_REPORT_OF_ANY_ASSIGNMENT
    lateReport[s] = heldPosition[s];
#endif
#ifdef BUG_REPLAYED_REMOVAL_DELETES
    removedServers = removedServers | BIT(s);
#endif
    assigned = assigned & ~BIT(s); heldPosition[s] = 0; disk[s] = INTACT;
    erase_disk(s)
}

#ifdef BUG_REMOVAL_COUNTS_ASSIGNED
#define MAY_REMOVE(s) IS_QUORUM(assigned & ~BIT(s))
#else
#define MAY_REMOVE(s) IS_QUORUM(holders[stablePosition] & ~BIT(s))
#endif

#ifdef BUG_PRUNE_HELD_FILE
#define MAY_PRUNE(s, p) (SIZE(VERIFIED_FILES(s) & ~UP_TO(p)) >= KEPT_FILES)
#else
#define MAY_PRUNE(s, p) (SIZE(VERIFIED_FILES(s) & ~UP_TO(p)) >= KEPT_FILES && HOLDS_LATER(s, p))
#endif

#define LACKS_FILE(p) (p <= checkpointCount && IS_RUNNING(_pid) && !HAS(files[_pid], p))
#define OBTAIN_FILE(p) STEP(LACKS_FILE(p) && (HAS(sourceFiles, p) || CAN_BUILD(p, historyStart) || disk[_pid] == REPAIRING), \
    write_file(_pid, p))
#define PRUNE_FILE(p) STEP(IS_RUNNING(_pid) && HAS(files[_pid] & ~retained, p) && MAY_PRUNE(_pid, p), \
    files[_pid] = files[_pid] & ~BIT(p))
#define REPORT_HELD(p) STEP(IS_RUNNING(_pid) && (p > heldPosition[_pid] || disk[_pid] == REPAIRING) && HAS(confirmed, p) && \
    (COVERS(VERIFIED_FILES(_pid), p) || HOLDS_LATER(_pid, p)), report_held_position(_pid, p))
#define REPORT_FROM_OTHER_DISK(p) STEP((disk[_pid] == UNREGISTERED || HAS(replacedServers & assigned, _pid)) && \
    p > heldPosition[_pid] && COVERS(confirmed, p), record_held_position(_pid, p))
#define WRITE_WRONG_FILE(p) STEP(LACKS_FILE(p) && MAY_WRITE_WRONG_FILE(p), wrongFiles[_pid] = wrongFiles[_pid] | BIT(p))
#define REPORT_FILE(p) STEP(IS_RUNNING(_pid) && HAS((files[_pid] | wrongFiles[_pid]) & ~confirmed, p), report_file(_pid, p))
#ifdef BUG_REPORT_OF_DOWNLOADED_FILE
#define MAY_WRITE_WRONG_FILE(p) (_pid == 0 || HAS(wrongFiles[0], p))
#else
#define MAY_WRITE_WRONG_FILE(p) (_pid == 0)
#endif

active [SERVERS] proctype shard_server() {
    do :: atomic { if
    FOR_EACH_POSITION(OBTAIN_FILE)
    FOR_EACH_POSITION(PRUNE_FILE)
    FOR_EACH_POSITION(REPORT_HELD)
    FOR_EACH_POSITION(REPORT_FROM_OTHER_DISK)
#ifdef WRONG_FILES
    FOR_EACH_POSITION(WRITE_WRONG_FILE)
    FOR_EACH_POSITION(REPORT_FILE)
#endif
    :: STEP(IS_RUNNING(_pid) && MAY_FAIL(_pid), lose_disk(_pid))
    :: STEP(HAS(assigned, _pid), register_incarnation(_pid))
    :: STEP(isStarted && !HAS(assigned, _pid), assign_copy(_pid))
    :: STEP(HAS(assigned, _pid) && MAY_REMOVE(_pid), remove_copy(_pid))
#ifdef BUG_REPORT_OF_ANY_ASSIGNMENT
    :: STEP(HAS(assigned, _pid) && lateReport[_pid] > heldPosition[_pid], record_held_position(_pid, lateReport[_pid]))
#endif
#ifdef BUG_REPLAYED_REMOVAL_DELETES
    :: STEP(IS_RUNNING(_pid) && HAS(removedServers, _pid), erase_disk(_pid))
#endif
    fi; d_step { check_invariants() } } od
}

inline start_cluster() {
    isStarted = true;
    assigned = 7 << (SERVERS - 3);
    checkpointCount = INITIAL_CHECKPOINTS; stablePosition = INITIAL_CHECKPOINTS;
    confirmed = UP_TO(INITIAL_CHECKPOINTS); retained = confirmed;
    for (i : SERVERS - 3 .. SERVERS - 1) { files[i] = confirmed; heldPosition[i] = stablePosition }
}

inline log_checkpoint(isRetained) {
    checkpointCount++;
    retained = retained | (isRetained << checkpointCount)
}

inline set_stable_position(p) {
    assert(p > stablePosition);
    stablePosition = p
}

#ifdef BUG_STABLE_IS_RECOMPUTED
#define MAY_BECOME_STABLE(p) (IS_QUORUM(holders[p]) && (p > stablePosition || !IS_QUORUM(holders[stablePosition])))
#else
#define MAY_BECOME_STABLE(p) (IS_QUORUM(holders[p]) && p > stablePosition)
#endif
#ifdef BUG_DELETE_TO_ANY_CHECKPOINT
#define MAY_DELETE_HISTORY(p) (p <= stablePosition)
#elif defined(BUG_DELETE_TO_CONFIRMED)
#define MAY_DELETE_HISTORY(p) HAS(retained & confirmed, p)
#else
#define MAY_DELETE_HISTORY(p) (HAS(retained, p) && p <= stablePosition)
#endif
#ifdef BUG_RELEASE_HISTORY_START
#define MAY_RELEASE(p) true
#else
#define MAY_RELEASE(p) (p != historyStart)
#endif

/* The stable position is a step of its own, because the other slices may delay it. */
#define ADVANCE_STABLE(p) STEP(p <= checkpointCount && MAY_BECOME_STABLE(p), set_stable_position(p))
#define DELETE_HISTORY(p) STEP(p > historyStart && MAY_DELETE_HISTORY(p), historyStart = p)
#define RELEASE_CHECKPOINT(p) STEP(HAS(retained, p) && MAY_RELEASE(p), retained = retained & ~BIT(p))
#define RETAIN_AFTER_MARKER(p) STEP(HAS(confirmed & ~retained, p), retained = retained | BIT(p))
#define CONFIRM_FILE(p) STEP(p <= checkpointCount && !HAS(confirmed | NEVER_CONFIRMED, p), confirmed = confirmed | BIT(p))

active proctype replicated_log() {
    d_step { start_cluster(); check_invariants() }
    do :: atomic { if
    :: STEP(checkpointCount < MAX_CHECKPOINTS, log_checkpoint(true))
    :: STEP(checkpointCount < MAX_CHECKPOINTS, log_checkpoint(false))
    FOR_EACH_POSITION(ADVANCE_STABLE)
    FOR_EACH_POSITION(DELETE_HISTORY)
    FOR_EACH_POSITION(RELEASE_CHECKPOINT)
#ifndef WRONG_FILES
    /* Without wrong files the reports are left out, and a confirmation may come at any time. */
    FOR_EACH_POSITION(CONFIRM_FILE)
#endif
#ifdef BUG_RETAIN_AFTER_MARKER
    FOR_EACH_POSITION(RETAIN_AFTER_MARKER)
#endif
    fi; d_step { check_invariants() } } od
}
