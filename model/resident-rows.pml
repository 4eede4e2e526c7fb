/* Part of watches-and-deferral.pml: the resident rows, the rules that read them, and the unsharded oracle. */

inline emit_change(changedKey, isRemoval, quantity) {
    for (j : 1 .. watchCount) {
        if
        :: watch[j].state == PENDING && watch[j].key == changedKey ->
#ifdef BUG_BUFFER_OMITS_REMOVAL
            watch[j].addedQuantity = watch[j].addedQuantity + quantity
#elif defined(BUG_NO_BUFFER)
            skip
#else
            watch[j].isRemoved = watch[j].isRemoved || isRemoval;
            watch[j].addedQuantity = (isRemoval -> 0 : watch[j].addedQuantity + quantity)
#endif
#ifdef BUG_NEW_ROW_IS_NOT_RESIDENT
        :: watch[j].state == LOADED && watch[j].key == changedKey && watch[j].row != ABSENT ->
#else
        :: watch[j].state == LOADED && watch[j].key == changedKey ->
#endif
            watch[j].row = (isRemoval -> ABSENT : ADD(watch[j].row, quantity))
        :: else
        fi
    }
    shardRow[changedKey] = (isRemoval -> ABSENT : ADD(shardRow[changedKey], quantity))
}

inline clear_watch(id) {
    watch[id].state = 0; watch[id].key = 0; watch[id].row = ABSENT; watch[id].isRemoved = false; watch[id].addedQuantity = 0;
#ifndef BUG_ANSWER_OF_ANY_WATCH
    watch[id].markerValue = 0
#endif
}

inline apply_row_values() {
    w = entry.argument;
    if
#ifdef BUG_REPEATED_VALUES
    :: watch[w].state != 0 ->
#else
    :: watch[w].state == PENDING ->
#endif
        result = (watch[w].isRemoved -> ABSENT : entry.value);
        result = (watch[w].addedQuantity > 0 -> ADD(result, watch[w].addedQuantity) : result);
        watch[w].row = result;
        watch[w].state = LOADED; watch[w].isRemoved = false; watch[w].addedQuantity = 0
    :: else
    fi
}

/* A staged plan changes row 0 on the shard servers without passing through the buffers. */
inline apply_bulk_change() {
    for (w : 1 .. watchCount) {
        if
#ifdef BUG_BULK_RELEASES_BY_ROWS
        :: watch[w].state != 0 && watch[w].key == 0 && (watch[w].state == PENDING || watch[w].row != ABSENT) -> clear_watch(w)
#else
        :: watch[w].state != 0 && watch[w].key == 0 -> clear_watch(w)
#endif
        :: else
        fi
    }
    shardRow[0] = ADD(shardRow[0], 1); oracleRow[0] = ADD(oracleRow[0], 1)
}

/* Sets `result`, or `missingKeys` to the first key that the rule needs and that is not resident. */
inline evaluate_command() {
    if
    :: program[slot] == SHARED_FILL && isSharedFillBooked -> result = DUPLICATE
    :: program[slot] == FILL || (program[slot] == SHARED_FILL && !isSharedFillBooked) ->
        isSharedFillBooked = isSharedFillBooked || program[slot] == SHARED_FILL;
        emit_change(0, false, 1); result = APPLIED
    :: else ->
        if
        :: !HAS(coveredKeys, 0) -> missingKeys = BIT(0)
        :: HAS(coveredKeys, 0) && residentRow[0] == ABSENT -> result = REJECTED
        :: else ->
            if
            :: program[slot] == MOVE && !HAS(coveredKeys, 1) ->
#ifdef BUG_EFFECT_BEFORE_READ
                emit_change(0, true, 0);
#endif
                missingKeys = BIT(1)
            :: else ->
                movedQuantity = residentRow[0] - 1;
                result = RETURNED + residentRow[0] + (program[slot] == MOVE -> 16 * residentRow[1] : 0);
                emit_change(0, true, 0);
                if :: program[slot] == MOVE -> emit_change(1, false, movedQuantity) :: else fi
            fi
        fi
    fi
}

inline apply_to_oracle() {
    assert(entry.argument == decidedCount[c]);
    decidedCount[c]++;
    if
    :: program[slot] == SHARED_FILL && isOracleFillBooked -> oracleResult[slot] = DUPLICATE
    :: program[slot] == FILL || (program[slot] == SHARED_FILL && !isOracleFillBooked) ->
        isOracleFillBooked = isOracleFillBooked || program[slot] == SHARED_FILL;
        oracleRow[0] = ADD(oracleRow[0], 1); oracleResult[slot] = APPLIED
    :: (program[slot] == CLOSE || program[slot] == MOVE) && oracleRow[0] == ABSENT -> oracleResult[slot] = REJECTED
    :: else ->
        oracleResult[slot] = RETURNED + oracleRow[0] + (program[slot] == MOVE -> 16 * oracleRow[1] : 0);
        oracleRow[1] = (program[slot] == MOVE -> ADD(oracleRow[1], oracleRow[0] - 1) : oracleRow[1]);
        oracleRow[0] = ABSENT
    fi;
    assert(result == oracleResult[slot])
}
