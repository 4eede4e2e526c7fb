/*
 * Watches and deferral: rules that read rows on voters that hold none. journal/design/watches-and-deferral.md specifies the
 * rules. `model/check` runs it.
 *
 * Checked against an unsharded state machine that applies each command when the sharded one decides it: results and rows are
 * equal, each client's commands are decided once and in order, and a client receives exactly those results. When no step is
 * enabled, every command has its result and no watch is left. Deferrals and watches are bounded, which excludes a livelock.
 *
 * The log is a queue of entries that are admitted and not yet applied. A new leader keeps any prefix of it. A client sends
 * all its unanswered commands in each attempt, and the leader admits them one at a time, skipped ones again. A key stands for the scope of a
 * watch, such as an account. A fault is a leader change, a lost connection, an early release, a lost, late or repeated
 * answer, or a bulk change.
 */
#define CLIENTS 2
#define KEYS 2
#ifndef MAX_FAULTS
#define MAX_FAULTS 1
#endif
/* The leader admits a command while fewer entries than this are unapplied. */
#ifndef PIPELINE
#define PIPELINE 3
#endif
/* One decimal digit per command of each client, from the list below. 9 is any command. */
#ifndef FIRST
#define FIRST 31
#endif
#ifndef SECOND
#define SECOND 12
#endif

#define FILL 1        /* Adds 1 to row 0, which it may create. Reads nothing. */
#define CLOSE 2       /* Removes row 0 and returns its quantity. Rejected if the row is absent. */
#define MOVE 3        /* Like CLOSE, and then reads row 1 and adds that quantity to it. */
#define SHARED_FILL 4 /* A fill that has the same identity for both clients. */
#define ANY_COMMAND 9

#define LENGTH(program) ((program) > 99 -> 3 : ((program) > 9 -> 2 : 1))
#define COMMAND_COUNT(c) ((c) == 0 -> LENGTH(FIRST) : LENGTH(SECOND))
#define MAX_COMMANDS 3
#define SLOT(c, sequence) ((c) * MAX_COMMANDS + (sequence))
#define MAX_WATCHES (2 * (LENGTH(FIRST) + LENGTH(SECOND)) + 4 * MAX_FAULTS)
#define WATCH_IDS 24
#define QUEUE_CAPACITY 14

/* A row is ABSENT, or its quantity plus 1. A result is one of these, or RETURNED plus the rows that it read. */
#define ABSENT 0
#define ADD(row, quantity) (((row) == ABSENT -> 1 : (row)) + (quantity))
#define NO_RESULT 0
#define APPLIED 1
#define DUPLICATE 2
#define REJECTED 3
#define UNKNOWN 4
#define RETURNED 5
#define WRONG_VALUE 15

/* COMMAND and DEPENDENCY carry a sequence number, and the three watch commands a watch ID. */
mtype = { COMMAND, DEPENDENCY, WATCH_ROWS, ROW_VALUES, RELEASE_ROWS, RESUME_CLIENT, NEW_TERM, BULK_CHANGE, PENDING, LOADED };

typedef Entry { mtype kind; byte client; byte argument; byte value; bool isAwaited }
/* `row` is the value of a loaded watch. `isRemoved` and `addedQuantity` are the buffered changes, composed in order. */
typedef Watch { mtype state; byte key; byte row; bool isRemoved; byte addedQuantity; byte markerValue }

Entry queue[QUEUE_CAPACITY];
byte queueLength;

/* Replicated state. Watch IDs start at 1 and are never reused, like log positions. */
Watch watch[WATCH_IDS];
byte nextSequence[CLIENTS], recordedResult[CLIENTS * MAX_COMMANDS];
bool isDeferred[CLIENTS], isSharedFillBooked;

/* The rows of the shard servers, which apply the changes that the voters emit. */
byte shardRow[KEYS];

/* The leader's memory. A client's watches and required keys belong to its command `requiredSequence`. */
byte watchCount, ownWatch[CLIENTS * KEYS], requiredKeys[CLIENTS], requiredSequence[CLIENTS], admittedCount[CLIENTS];
byte valuesCount[CLIENTS * KEYS], correctAnswerCount[CLIENTS * KEYS], wrongAnswerCount[CLIENTS * KEYS];
bool isAnswerLost[CLIENTS * KEYS], isAttemptOpen[CLIENTS] = true, isFenced[CLIENTS], isReady = true;
/* A client is paused from its deferral until its ResumeClient has applied. Its attempt then continues at `requeuedSequence`. */
bool isPaused[CLIENTS], hasSkippedCommands[CLIENTS];
byte requeuedSequence[CLIENTS];

/* Clients. `isConnected` is false from a failure or a lost connection until the next attempt arrives. */
byte program[CLIENTS * MAX_COMMANDS], answeredCount[CLIENTS];
bool isConnected[CLIENTS] = true;

/* Known only to the model. */
byte oracleRow[KEYS], oracleResult[CLIENTS * MAX_COMMANDS], decidedCount[CLIENTS], deferralCount[CLIENTS], faultCount;
byte lateWatch;
bool isOracleFillBooked, isStarted;

/* Functions of the state, which summarize_state computes. Each but the first is a mask of keys or of clients. */
byte residentRow[KEYS], coveredKeys, clientsWithEntries, clientsWithOriginals;

/* Temporaries, which summarize_state clears. */
byte i, j, w, c, slot, result, missingKeys, movedQuantity;
Entry entry;

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
/* `spin -t` prints the process and the action of each step. */
#define STEP(guard, action) d_step { guard -> action; printf("%d: ", _pid); printf(#action); printf("\n") }

#define OWN(k) (_pid * KEYS + (k))

#ifdef BUG_LATER_COMMANDS_APPLY
#define IS_SKIPPED false
#elif defined(BUG_EARLY_RESULT_SURVIVES)
#define IS_SKIPPED (isDeferred[c] && entry.kind == COMMAND)
#else
#define IS_SKIPPED isDeferred[c]
#endif
/* A copy is left out of the log only while no ResumeClient can lie between its original and its dependency. */
#ifdef BUG_ORIGINAL_OF_FAILED_ATTEMPT
#define MAY_BE_ORIGINAL(n) true
#else
#define MAY_BE_ORIGINAL(n) !isPaused[queue[n].client]
#endif
#ifdef BUG_ONE_ANSWER
#define EQUAL_ANSWERS 1
#else
#define EQUAL_ANSWERS 2
#endif
#ifdef BUG_ANSWERS_COUNT_TWICE
#define MAX_WRONG_ANSWERS 2
#else
#define MAX_WRONG_ANSWERS 1
#endif

inline copy_entry(target, source) {
    target.kind = source.kind; target.client = source.client; target.argument = source.argument;
    target.value = source.value; target.isAwaited = source.isAwaited
}

inline clear_entry(target) {
    target.kind = 0; target.client = 0; target.argument = 0; target.value = 0; target.isAwaited = false
}

inline append_entry(entryKind, entryClient, entryArgument, entryValue) {
    queue[queueLength].kind = entryKind; queue[queueLength].client = entryClient;
    queue[queueLength].argument = entryArgument; queue[queueLength].value = entryValue;
    queueLength++
}

inline compute_covered_keys() {
    coveredKeys = 0; residentRow[0] = ABSENT; residentRow[1] = ABSENT;
    for (j : 1 .. watchCount) {
        if
        :: watch[j].state == LOADED && !HAS(coveredKeys, watch[j].key) ->
            coveredKeys = coveredKeys | BIT(watch[j].key); residentRow[watch[j].key] = watch[j].row
        :: else
        fi
    }
}

inline summarize_state() {
    compute_covered_keys();
    clientsWithEntries = 0; clientsWithOriginals = 0;
    for (i : 0 .. queueLength - 1) {
        c = queue[i].client;
        if
        :: queue[i].kind == COMMAND || queue[i].kind == DEPENDENCY ->
            clientsWithEntries = clientsWithEntries | BIT(c);
            if
            :: queue[i].kind == COMMAND && program[SLOT(c, queue[i].argument)] == SHARED_FILL && MAY_BE_ORIGINAL(i) ->
                clientsWithOriginals = clientsWithOriginals | BIT(c)
            :: else
            fi
        :: else
        fi
    }
    assert(shardRow[0] == oracleRow[0] && shardRow[1] == oracleRow[1]);
    i = 0; j = 0; w = 0; c = 0; slot = 0; result = 0; missingKeys = 0; movedQuantity = 0;
    clear_entry(entry)
}

#include "resident-rows.pml"

/* The leader. */

inline forget_watch(index) {
    ownWatch[index] = 0; valuesCount[index] = 0; correctAnswerCount[index] = 0; wrongAnswerCount[index] = 0;
    isAnswerLost[index] = false
}

inline release_watch(index) {
#ifdef BUG_ANSWER_OF_ANY_WATCH
    lateWatch = (index % KEYS == 0 && watch[ownWatch[index]].state != 0 -> ownWatch[index] : lateWatch);
#endif
    append_entry(RELEASE_ROWS, 0, ownWatch[index], 0);
    forget_watch(index)
}

inline release_client_watches(owner) {
    requiredKeys[owner] = 0; requiredSequence[owner] = 0;
    for (j : owner * KEYS .. owner * KEYS + KEYS - 1) {
        if :: ownWatch[j] != 0 -> release_watch(j) :: else fi
    }
}

inline drop_results(owner) {
    isConnected[owner] = false;
    for (j : 0 .. queueLength - 1) { queue[j].isAwaited = queue[j].isAwaited && queue[j].client != owner }
}

/* The leader reacts to a new mark of its own term. It admits the skipped commands again, unless a later attempt has arrived. */
inline handle_deferral() {
    isPaused[c] = true; requeuedSequence[c] = entry.argument;
#ifdef BUG_REQUEUES_SUPERSEDED_ATTEMPT
    hasSkippedCommands[c] = true;
#else
    hasSkippedCommands[c] = !isFenced[c];
#endif
    append_entry(RESUME_CLIENT, c, 0, 0);
#ifdef BUG_ONLY_LAST_MISSING_KEY
    release_client_watches(c);
#endif
    if
    :: missingKeys != 0 ->
        requiredKeys[c] = requiredKeys[c] | missingKeys; requiredSequence[c] = entry.argument;
        deferralCount[c]++;
        assert(deferralCount[c] <= KEYS + MAX_FAULTS)
    :: else
    fi
}

inline apply_command() {
    c = entry.client; slot = SLOT(c, entry.argument); result = NO_RESULT; missingKeys = 0;
    if
    :: entry.argument < nextSequence[c] && !IS_SKIPPED ->
        result = (recordedResult[slot] == NO_RESULT -> UNKNOWN : recordedResult[slot])
    :: IS_SKIPPED ->
#ifdef BUG_SKIPPED_SEQUENCE_IS_RECORDED
        nextSequence[c] = entry.argument + 1
#else
        skip
#endif
    :: else ->
        if
        :: entry.kind == COMMAND -> evaluate_command()
#ifdef BUG_COPY_IS_UNKNOWN
        :: else -> result = (isSharedFillBooked -> DUPLICATE : UNKNOWN)
#else
        :: else -> result = (isDeferred[1 - c] -> NO_RESULT : DUPLICATE)
#endif
        fi;
        if
        :: result == NO_RESULT ->
            isDeferred[c] = true;
            if :: isReady -> handle_deferral() :: else fi
        :: else ->
            apply_to_oracle();
            nextSequence[c] = entry.argument + 1; recordedResult[slot] = result; deferralCount[c] = 0;
            if :: requiredSequence[c] == entry.argument -> release_client_watches(c) :: else fi
        fi
    fi;
    if
    :: entry.isAwaited && result != NO_RESULT ->
        assert(entry.argument == answeredCount[c] && result == oracleResult[slot]);
        answeredCount[c]++; recordedResult[slot] = NO_RESULT; oracleResult[slot] = NO_RESULT
    :: else
    fi
}

inline apply_entry() {
    copy_entry(entry, queue[0]);
    queueLength--;
    for (i : 0 .. queueLength - 1) { copy_entry(queue[i], queue[i + 1]) }
    clear_entry(queue[queueLength]);
    printf("%d: %e client %d argument %d\n", _pid, entry.kind, entry.client, entry.argument);
    if
    :: entry.kind == COMMAND || entry.kind == DEPENDENCY -> apply_command()
    :: entry.kind == WATCH_ROWS ->
        w = entry.argument; watch[w].state = PENDING; watch[w].key = entry.value; watch[w].markerValue = shardRow[entry.value]
    :: entry.kind == ROW_VALUES -> apply_row_values()
    :: entry.kind == RELEASE_ROWS -> clear_watch(entry.argument)
    :: entry.kind == RESUME_CLIENT -> isDeferred[entry.client] = false
    :: entry.kind == BULK_CHANGE -> apply_bulk_change()
    :: entry.kind == NEW_TERM ->
#ifndef BUG_MARKS_SURVIVE_TERM
        isDeferred[0] = false; isDeferred[1] = false;
#endif
#ifndef BUG_WATCHES_SURVIVE_TERM
        for (w : 1 .. watchCount) { clear_watch(w) }
#endif
        isReady = true;
        for (i : 0 .. queueLength - 1) { isReady = isReady && queue[i].kind != NEW_TERM }
    fi;
    /* The leader learns of a watch that the state machine has released. */
    if
    :: entry.kind == BULK_CHANGE ->
        for (w : 0 .. CLIENTS - 1) {
            slot = w * KEYS; result = watch[ownWatch[slot]].state != 0;
            for (i : 0 .. queueLength - 1) { result = result || (queue[i].kind == WATCH_ROWS && queue[i].argument == ownWatch[slot]) }
            if :: !result -> forget_watch(slot) :: else fi
        }
    :: else
    fi
}

inline change_leader(keptLength) {
    faultCount++;
    for (i : keptLength .. queueLength - 1) { clear_entry(queue[i]) }
    queueLength = keptLength;
    append_entry(NEW_TERM, 0, 0, 0);
    isReady = false;
    for (i : 0 .. CLIENTS * KEYS - 1) { forget_watch(i) }
    for (i : 0 .. CLIENTS - 1) {
        drop_results(i);
        isAttemptOpen[i] = false; isFenced[i] = false; admittedCount[i] = 0; requiredKeys[i] = 0; requiredSequence[i] = 0;
        deferralCount[i] = 0; isPaused[i] = false; hasSkippedCommands[i] = false; requeuedSequence[i] = 0
    }
}

inline admit_command(kindOfEntry) {
    append_entry(kindOfEntry, _pid, admittedCount[_pid], 0);
    queue[queueLength - 1].isAwaited = isConnected[_pid];
    admittedCount[_pid]++
}

inline start_attempt() {
    isConnected[_pid] = true; isAttemptOpen[_pid] = true; admittedCount[_pid] = answeredCount[_pid];
#ifndef BUG_REQUEUES_SUPERSEDED_ATTEMPT
    hasSkippedCommands[_pid] = false;
#endif
#ifndef BUG_NO_ATTEMPT_FENCE
    isFenced[_pid] = HAS(clientsWithEntries, _pid)
#endif
}

inline requeue_commands() {
    admittedCount[_pid] = (hasSkippedCommands[_pid] -> requeuedSequence[_pid] : admittedCount[_pid]);
    isPaused[_pid] = false; hasSkippedCommands[_pid] = false; requeuedSequence[_pid] = 0
}

inline prefetch_rows() {
    requiredSequence[_pid] = admittedCount[_pid];
    requiredKeys[_pid] = BIT(0)
}

inline propose_watch(watchedKey) {
    watchCount++;
    assert(watchCount <= MAX_WATCHES);
    ownWatch[OWN(watchedKey)] = watchCount;
    append_entry(WATCH_ROWS, 0, watchCount, watchedKey)
}

inline propose_values(watchedKey, answer) {
    append_entry(ROW_VALUES, 0, ownWatch[OWN(watchedKey)], answer);
    valuesCount[OWN(watchedKey)]++
}

/* Copy 0 answers with a value that its digest does not cover, and a repeated answer is ignored. Copies 1 and 2 are correct. */
inline receive_wrong_answer() {
    wrongAnswerCount[OWN(0)]++;
    if :: wrongAnswerCount[OWN(0)] >= EQUAL_ANSWERS -> propose_values(0, WRONG_VALUE) :: else fi
}

inline lose_connection() { faultCount++; drop_results(_pid) }
inline release_early(watchedKey) { faultCount++; release_watch(OWN(watchedKey)) }
inline lose_answer(watchedKey) { faultCount++; isAnswerLost[OWN(watchedKey)] = true }
inline propose_bulk_change() { faultCount++; append_entry(BULK_CHANGE, 0, 0, 0) }

#define MAY_FAIL (faultCount < MAX_FAULTS)
#define NEXT_COMMAND program[SLOT(_pid, admittedCount[_pid])]
#define OWN_STATE(k) watch[ownWatch[OWN(k)]].state
#ifdef BUG_HOLD_ON_ANY_WATCH
#define IS_FETCHED(k) (!HAS(requiredKeys[_pid], k) || HAS(coveredKeys, k))
#else
#define IS_FETCHED(k) (!HAS(requiredKeys[_pid], k) || valuesCount[OWN(k)] > 0)
#endif
#ifdef BUG_NO_HOLD
#define IS_HELD false
#else
#define IS_HELD (admittedCount[_pid] == requiredSequence[_pid] && !(IS_FETCHED(0) && IS_FETCHED(1)))
#endif
#ifdef BUG_ADMITS_WHILE_DEFERRED
#define IS_OPEN (isAttemptOpen[_pid] && !isFenced[_pid])
#else
#define IS_OPEN (isAttemptOpen[_pid] && !isFenced[_pid] && !isPaused[_pid])
#endif
#define HAS_NEXT_COMMAND (isStarted && isReady && IS_OPEN && admittedCount[_pid] < COMMAND_COUNT(_pid))
#define MAY_ADMIT (HAS_NEXT_COMMAND && queueLength < PIPELINE && !IS_HELD)
#define MAY_ANSWER(k) (OWN_STATE(k) == PENDING && !isAnswerLost[OWN(k)])
#ifdef WRONG_COPY
#define HAS_EQUAL_ANSWERS(k) (k != 0 || correctAnswerCount[OWN(0)] >= EQUAL_ANSWERS)
#else
#define HAS_EQUAL_ANSWERS(k) true
#endif

#ifdef BUG_NO_REPLACEMENT
#define REPLACES_WATCHES false
#else
#define REPLACES_WATCHES true
#endif

/* RowValues may be logged twice, and behind the release of its watch. */
#define WATCH_STEPS(k) \
    :: STEP(HAS(requiredKeys[_pid], k) && ownWatch[OWN(k)] == 0, propose_watch(k)) \
    :: STEP(MAY_ANSWER(k) && HAS_EQUAL_ANSWERS(k) && valuesCount[OWN(k)] == 0, \
            propose_values(k, watch[ownWatch[OWN(k)]].markerValue)) \
    :: STEP(MAY_FAIL && OWN_STATE(k) != 0 && valuesCount[OWN(k)] == 1, \
            faultCount++; propose_values(k, watch[ownWatch[OWN(k)]].markerValue)) \
    :: STEP(MAY_FAIL && MAY_ANSWER(k) && valuesCount[OWN(k)] == 0, lose_answer(k)) \
    :: STEP(isAnswerLost[OWN(k)] && REPLACES_WATCHES, release_watch(OWN(k))) \
    :: STEP(MAY_FAIL && ownWatch[OWN(k)] != 0, release_early(k)) \
    :: STEP(MAY_FAIL && MAY_ANSWER(k), \
            w = ownWatch[OWN(k)]; release_early(k); append_entry(ROW_VALUES, 0, w, watch[w].markerValue))

/* One client, and the leader's work for it. */
active [CLIENTS] proctype session() {
    do :: atomic { if
    :: STEP(MAY_ADMIT, admit_command(COMMAND))
    :: STEP(MAY_ADMIT && NEXT_COMMAND == SHARED_FILL && HAS(clientsWithOriginals, 1 - _pid), admit_command(DEPENDENCY))
    :: STEP(HAS_NEXT_COMMAND && (NEXT_COMMAND == CLOSE || NEXT_COMMAND == MOVE) && requiredKeys[_pid] == 0 &&
            admittedCount[_pid] == nextSequence[_pid], prefetch_rows())
    :: STEP(isReady && !isConnected[_pid] && answeredCount[_pid] < COMMAND_COUNT(_pid), start_attempt())
    :: STEP(isPaused[_pid] && !isDeferred[_pid], requeue_commands())
    :: STEP(isFenced[_pid] && !HAS(clientsWithEntries, _pid), isFenced[_pid] = false)
    :: STEP(isStarted && MAY_FAIL && isConnected[_pid] && answeredCount[_pid] < COMMAND_COUNT(_pid), lose_connection())
    WATCH_STEPS(0)
    WATCH_STEPS(1)
#ifdef WRONG_COPY
    :: STEP(MAY_ANSWER(0) && valuesCount[OWN(0)] == 0 && correctAnswerCount[OWN(0)] < 2, correctAnswerCount[OWN(0)]++)
    :: STEP(MAY_ANSWER(0) && valuesCount[OWN(0)] == 0 && wrongAnswerCount[OWN(0)] < MAX_WRONG_ANSWERS, receive_wrong_answer())
#endif
#ifdef BUG_ANSWER_OF_ANY_WATCH
    :: STEP(MAY_ANSWER(0) && valuesCount[OWN(0)] == 0 && lateWatch != 0, propose_values(0, watch[lateWatch].markerValue))
#endif
    fi; d_step { summarize_state() } } od
}

inline choose_program(owner, digits) {
    index = 0;
    do
    :: index < LENGTH(digits) ->
        digit = digits / (LENGTH(digits) - index == 3 -> 100 : (LENGTH(digits) - index == 2 -> 10 : 1)) % 10;
        if :: digit == ANY_COMMAND -> select(digit : FILL .. SHARED_FILL) :: else fi;
        program[SLOT(owner, index)] = digit;
        index++
    :: else -> break
    od
}

active proctype replicated_log() {
    byte index, digit;
    atomic {
        choose_program(0, FIRST); choose_program(1, SECOND);
        if :: shardRow[0] = ABSENT :: shardRow[0] = ADD(ABSENT, 1) fi;
        oracleRow[0] = shardRow[0]; index = 0; digit = 0; isStarted = true
    }
    do
    :: atomic { if
        :: STEP(queueLength > 0, apply_entry())
        :: STEP(MAY_FAIL && isReady, propose_bulk_change())
        :: MAY_FAIL -> select(index : 0 .. queueLength); skip; STEP(true, change_leader(index); index = 0)
        fi; d_step { summarize_state() } }
    /* No step is enabled except faults, which need not happen. */
    :: d_step { MAY_FAIL -> faultCount = MAX_FAULTS }
    :: timeout -> break
    od;
    skip;
    d_step {
        assert(answeredCount[0] == COMMAND_COUNT(0) && answeredCount[1] == COMMAND_COUNT(1));
        for (w : 1 .. watchCount) { assert(watch[w].state == 0) }
        skip
    }
}
