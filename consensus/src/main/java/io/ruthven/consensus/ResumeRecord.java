package io.ruthven.consensus;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What an ACTIVE voter has promised its peers, in memory that outlives its process but not its machine's uptime. A
 * restore of the disk does not roll it back, so the next process can verify that its disk has kept every promise.
 *
 * <p>The memory holds a selector, its location and two slots. An update writes the unselected slot and then selects it,
 * so a process that is killed at any instruction leaves a whole record.
 */
public final class ResumeRecord {
    public static final int SIZE_BYTES = 384;

    private static final int SLOT_BYTES = 128;
    private static final int LOCATION_OFFSET = 16;

    // Within a slot.
    private static final int CLUSTER_ID_OFFSET = 16;
    private static final int ENTRY_INDEX_OFFSET = 56;

    private static final int NO_RECORD = 0;

    /** Added to the selector of a record whose promises a disk has broken. */
    private static final int BROKEN = 2;

    private static final UUID NO_ID = new UUID(0, 0);

    private final ByteBuffer memory;
    private final RaftLog log;

    /** The incarnation that the voter's committed JOIN names; null while nothing is recorded. */
    private @Nullable UUID joinId;

    private UUID clusterId = NO_ID;
    private long term;
    private UUID votedFor = NO_ID;
    private long entryIndex;
    private long entryTerm;

    /** Keeps the previous process's record if {@code log} has everything in it. Otherwise at most the evidence of the loss remains. */
    ResumeRecord(ByteBuffer memory, RaftLog log) {
        this.memory = memory;
        this.log = log;
        int selector = memory.get(0);
        int slot = getSelectedSlot(memory);
        if (slot != NO_RECORD) {
            memory.position(slot * SLOT_BYTES);
            joinId = readUuid();
            clusterId = readUuid();
            votedFor = readUuid();
            term = memory.getLong();
            entryIndex = memory.getLong();
            entryTerm = memory.getLong();
        }
        HardState state = log.getHardState();
        if (joinId == null || state == null || !clusterId.equals(state.clusterId())) {
            erase();
        } else if (selector > BROKEN || !hasRecordedVote(state) || !hasRecordedEntry()) {
            joinId = null;
            selectSlot(slot + BROKEN);
        }
    }

    /** Returns the index of the last entry that {@code memory} records as acknowledged in {@code clusterId}, or 0. */
    public static long readAcknowledgedIndex(ByteBuffer memory, UUID clusterId) {
        int offset = getSelectedSlot(memory) * SLOT_BYTES;
        UUID recordedId = new UUID(
                memory.getLong(offset + CLUSTER_ID_OFFSET), memory.getLong(offset + CLUSTER_ID_OFFSET + Long.BYTES));
        return offset > 0 && recordedId.equals(clusterId) ? memory.getLong(offset + ENTRY_INDEX_OFFSET) : 0;
    }

    private static int getSelectedSlot(ByteBuffer memory) {
        int selector = memory.get(0);
        int slot = selector > BROKEN ? selector - BROKEN : selector;
        return slot == 1 || slot == 2 ? slot : NO_RECORD;
    }

    /** Returns whether a process has found that the disk lacks a recorded vote or entry. It holds until {@link #erase}. */
    boolean hasProvedLoss() {
        return memory.get(0) > BROKEN;
    }

    /** Labels {@code memory} with an ID that no other such memory has, and that is the same after a reboot. */
    public static ByteBuffer setLocation(ByteBuffer memory, UUID location) {
        return memory.putLong(LOCATION_OFFSET, location.getMostSignificantBits())
                .putLong(LOCATION_OFFSET + Long.BYTES, location.getLeastSignificantBits());
    }

    /** Returns null for memory that ends with this process. */
    @Nullable
    UUID getLocation() {
        memory.position(LOCATION_OFFSET);
        UUID location = readUuid();
        return location.equals(NO_ID) ? null : location;
    }

    @Nullable
    UUID getJoinId() {
        return joinId;
    }

    /** Starts to record. The hard state must be durable. */
    void start(UUID committedJoinId) {
        entryIndex = Math.max(log.getDurableIndex(), log.getBaseIndex());
        entryTerm = log.getTermAt(entryIndex);
        joinId = committedJoinId;
        recordHardState();
    }

    /** Must precede each message or election that depends on a new hard state, which must be durable. */
    void recordHardState() {
        HardState state = log.getHardState();
        if (state != null && state.clusterId() != null) {
            clusterId = state.clusterId();
            term = state.term();
            votedFor = getVote(state);
            writeRecord();
        }
    }

    /** Must precede each acknowledgement of {@code durableIndex}, a leader's own included. The base is committed already, and the reset that sets it may not be durable. */
    void recordDurableIndex(long durableIndex) {
        if (durableIndex > Math.max(entryIndex, log.getBaseIndex())) {
            recordEntry(durableIndex);
        }
    }

    /** Withdraws the entries above {@code index}. A leader lacks them, so they were not committed. */
    void recordTruncation(long index) {
        if (index < entryIndex) {
            recordEntry(index);
        }
    }

    /** Makes the entry at {@code index} the one that the disk must hold. */
    private void recordEntry(long index) {
        entryIndex = index;
        entryTerm = log.getTermAt(index);
        writeRecord();
    }

    void erase() {
        joinId = null;
        selectSlot(NO_RECORD);
    }

    private boolean hasRecordedVote(HardState state) {
        if (state.damaged()) {
            return false;
        }
        return state.term() > term
                || (state.term() == term && (votedFor.equals(NO_ID) || votedFor.equals(getVote(state))));
    }

    private boolean hasRecordedEntry() {
        return entryIndex < log.getBaseIndex()
                || (entryIndex <= log.getLastIndex() && log.getTermAt(entryIndex) == entryTerm);
    }

    private void writeRecord() {
        if (joinId != null) {
            int slot = memory.get(0) == 1 ? 2 : 1;
            memory.position(slot * SLOT_BYTES);
            writeUuid(joinId);
            writeUuid(clusterId);
            writeUuid(votedFor);
            memory.putLong(term).putLong(entryIndex).putLong(entryTerm);
            selectSlot(slot);
        }
    }

    private void selectSlot(int slot) {
        VarHandle.storeStoreFence();
        memory.put(0, (byte) slot);
        VarHandle.storeStoreFence();
    }

    private UUID readUuid() {
        return new UUID(memory.getLong(), memory.getLong());
    }

    private void writeUuid(UUID id) {
        memory.putLong(id.getMostSignificantBits()).putLong(id.getLeastSignificantBits());
    }

    private static UUID getVote(HardState state) {
        return state.votedFor() == null ? NO_ID : state.votedFor().id();
    }
}
