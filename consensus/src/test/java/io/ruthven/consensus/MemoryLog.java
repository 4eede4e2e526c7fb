package io.ruthven.consensus;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** A log whose writes become durable one at a time, when the test says so. */
final class MemoryLog implements RaftLog {
    /** The contents of a disk. */
    static final class Image {
        HardState hardState;
        CheckpointMetadata checkpoint = CheckpointMetadata.INITIAL;
        long baseIndex;
        long baseTerm;
        final List<LogEntry> entries = new ArrayList<>();

        Image createCopy() {
            Image copy = new Image();
            copy.hardState = hardState;
            copy.checkpoint = checkpoint;
            copy.baseIndex = baseIndex;
            copy.baseTerm = baseTerm;
            copy.entries.addAll(entries);
            return copy;
        }

        long getLastIndex() {
            return baseIndex + entries.size();
        }

        long getTermAt(long index) {
            return index == baseIndex
                    ? baseTerm
                    : entries.get((int) (index - baseIndex - 1)).term();
        }
    }

    /** A write that changes the entries above {@code unchangedIndex}. */
    private record Write(long unchangedIndex, Consumer<Image> change) {}

    private static final long HARD_STATE_WRITE = Long.MAX_VALUE;

    final Image disk;
    private final Image memory;
    private final Queue<Write> pendingWrites = new ArrayDeque<>();

    MemoryLog(Image disk) {
        this.disk = disk;
        memory = disk.createCopy();
    }

    void completeWrites(int maxCount) {
        for (int i = 0; i < maxCount && !pendingWrites.isEmpty(); i++) {
            pendingWrites.remove().change().accept(disk);
        }
    }

    @Override
    public HardState getHardState() {
        return memory.hardState;
    }

    @Override
    public void saveHardState(HardState hardState) {
        submitWrite(HARD_STATE_WRITE, image -> image.hardState = hardState);
    }

    @Override
    public boolean isHardStateDurable() {
        return pendingWrites.isEmpty()
                || pendingWrites.stream().noneMatch(write -> write.unchangedIndex() == HARD_STATE_WRITE);
    }

    @Override
    public long getBaseIndex() {
        return memory.baseIndex;
    }

    @Override
    public long getLastIndex() {
        return memory.getLastIndex();
    }

    @Override
    public long getDurableIndex() {
        long durableIndex = memory.getLastIndex();
        for (Write write : pendingWrites) {
            durableIndex = Math.min(durableIndex, write.unchangedIndex());
        }
        return durableIndex;
    }

    @Override
    public long getTermAt(long index) {
        return memory.getTermAt(index);
    }

    @Override
    public List<LogEntry> getEntries(long firstIndex, long lastIndex, int maxBytes) {
        List<LogEntry> entries = new ArrayList<>();
        int byteCount = 0;
        for (long index = firstIndex; index <= lastIndex; index++) {
            LogEntry entry = memory.entries.get((int) (index - memory.baseIndex - 1));
            byteCount += entry.payload().length;
            if (byteCount > maxBytes && !entries.isEmpty()) {
                break;
            }
            entries.add(entry);
        }
        return entries;
    }

    @Override
    public LogEntry findLastVotersEntry() {
        return memory.entries.stream()
                .filter(entry -> entry.type() == EntryType.VOTERS)
                .reduce((first, second) -> second)
                .orElse(null);
    }

    @Override
    public void append(LogEntry entry) {
        if (entry.index() != getLastIndex() + 1) {
            throw new AssertionError("appended index " + entry.index() + " after index " + getLastIndex());
        }
        submitWrite(getLastIndex(), image -> image.entries.add(entry));
    }

    @Override
    public void truncateAfter(long index) {
        submitWrite(index, image -> image.entries.removeIf(entry -> entry.index() > index));
    }

    @Override
    public void compact(long index) {
        long term = getTermAt(index);
        submitWrite(HARD_STATE_WRITE - 1, image -> {
            image.entries.removeIf(entry -> entry.index() <= index);
            image.baseIndex = index;
            image.baseTerm = term;
        });
    }

    @Override
    public void reset(long index, long term) {
        submitWrite(0, image -> {
            image.entries.clear();
            image.baseIndex = index;
            image.baseTerm = term;
        });
    }

    private void submitWrite(long unchangedIndex, Consumer<Image> change) {
        change.accept(memory);
        pendingWrites.add(new Write(unchangedIndex, change));
    }
}
