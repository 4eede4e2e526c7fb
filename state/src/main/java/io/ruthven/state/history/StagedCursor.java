package io.ruthven.state.history;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.history.StagedChange.Kind;
import java.util.List;

/** Merges the runs of a staged plan by account, and reads each account's {@link StagedChange}s from its last run. */
public final class StagedCursor {
    /** Above every account ID. */
    private static final long END = Long.MAX_VALUE;

    private static final Kind[] KINDS = Kind.values();

    private final RunReader[] runs;
    private final int ownEpochDay;
    private final ByteReader changes = new ByteReader(new byte[0]);

    /** The run of the previous account, which also has the next ones below {@link #otherAccountId}. */
    private int runIndex;

    private long otherAccountId;

    private Kind kind = Kind.OWN;
    private int epochDay;
    private int unitsEpochDay;
    private long actionPosition;
    private int bookingOffset;
    private int bookingLength;
    private int scales;
    private int changeOffset;

    /** Starts before the first account from {@code firstAccountId} on. */
    StagedCursor(List<List<byte[]>> partsByRun, int ownEpochDay, int firstAccountId) {
        this.ownEpochDay = ownEpochDay;
        runs = partsByRun.stream()
                .map(parts -> new RunReader(parts, firstAccountId))
                .toArray(RunReader[]::new);
    }

    /** Moves to the next account, which may have no change. Returns its ID, or 0 at the end. */
    public int advanceAccount() {
        if (runs.length == 0) {
            return 0;
        }
        if (runs[runIndex].accountId >= otherAccountId) {
            selectRun();
        }
        RunReader run = runs[runIndex];
        long accountId = run.accountId;
        if (accountId == END) {
            return 0;
        }
        changes.wrap(run.part.getArray(), run.changesOffset, run.part.getOffset() - run.changesOffset);
        run.advanceAccount();
        return (int) accountId;
    }

    /** Returns whether the current account has a further change. */
    public boolean hasChange() {
        return changes.hasRemaining();
    }

    /** Moves to the next change of the current account, and returns false if it has no more. */
    public boolean advanceChange() {
        if (!changes.hasRemaining()) {
            return false;
        }
        kind = changes.readEnum(KINDS);
        epochDay = ownEpochDay;
        if (kind != Kind.OWN) {
            epochDay = changes.readUnsignedShort();
            unitsEpochDay = (int) changes.readSignedVarLong();
            actionPosition = changes.readSignedVarLong();
            changes.readVarLong(); // The position of the split.
            bookingOffset = changes.getOffset();
            changes.skip(changes.readVarInt(changes.getRemaining()));
            bookingLength = changes.getOffset() - bookingOffset;
        }
        scales = changes.readUnsignedShort();
        changeOffset = changes.getOffset();
        RowChange.skip(changes);
        return true;
    }

    /** Moves to the next change of {@code expectedKind} in any account, and returns false if there is none. */
    boolean advanceTo(Kind expectedKind) {
        do {
            while (advanceChange()) {
                if (kind == expectedKind) {
                    return true;
                }
            }
        } while (advanceAccount() != 0);
        return false;
    }

    public int getEpochDay() {
        return epochDay;
    }

    public int getScales() {
        return scales;
    }

    public byte[] getArray() {
        return changes.getArray();
    }

    /** Returns the offset of the encoded {@link RowChange} in {@link #getArray}. */
    public int getChangeOffset() {
        return changeOffset;
    }

    public int getChangeLength() {
        return changes.getOffset() - changeOffset;
    }

    int getUnitsEpochDay() {
        return unitsEpochDay;
    }

    long getActionPosition() {
        return actionPosition;
    }

    int getBookingOffset() {
        return bookingOffset;
    }

    int getBookingLength() {
        return bookingLength;
    }

    /** Selects the last run with the lowest account, and skips that account in the others. */
    private void selectRun() {
        runIndex = 0;
        for (int index = 1; index < runs.length; index++) {
            runIndex = runs[index].accountId <= runs[runIndex].accountId ? index : runIndex;
        }
        otherAccountId = END;
        for (int index = 0; index < runs.length; index++) {
            if (index != runIndex) {
                if (runs[index].accountId == runs[runIndex].accountId) {
                    runs[index].advanceAccount();
                }
                otherAccountId = Math.min(otherAccountId, runs[index].accountId);
            }
        }
    }

    private static final class RunReader {
        private final List<byte[]> parts;
        private int nextPartIndex;

        /** Its offset is the end of the current account's changes. */
        final ByteReader part = new ByteReader(new byte[0]);

        long accountId;
        int changesOffset;

        RunReader(List<byte[]> parts, int firstAccountId) {
            this.parts = parts;
            int lastPartIndex = parts.size() - 1;
            while (nextPartIndex < lastPartIndex) {
                int middle = (nextPartIndex + lastPartIndex + 1) >>> 1;
                if (new ByteReader(parts.get(middle)).readVarLong() <= firstAccountId) {
                    nextPartIndex = middle;
                } else {
                    lastPartIndex = middle - 1;
                }
            }
            do {
                advanceAccount();
            } while (accountId < firstAccountId);
        }

        void advanceAccount() {
            if (!part.hasRemaining()) {
                if (nextPartIndex == parts.size()) {
                    accountId = END;
                    return;
                }
                byte[] bytes = parts.get(nextPartIndex++);
                part.wrap(bytes, 0, bytes.length);
            }
            accountId = part.readVarLong();
            changesOffset = part.skip(part.readVarInt(part.getRemaining()));
        }
    }
}
