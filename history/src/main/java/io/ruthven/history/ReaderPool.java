package io.ruthven.history;

import io.ruthven.history.Segment.FileType;
import io.ruthven.storage.sealed.BlockReader;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** A bounded, lock-free pool of idle file handles. Opening a file for direct I/O takes half as much CPU as a read. */
final class ReaderPool {
    private static final int SLOT_COUNT = 509;

    /** The handles of one file are in this many consecutive slots. */
    private static final int PROBE_COUNT = 16;

    /** Names a file across its renaming. */
    record FileKey(long startPosition, FileType type) {}

    private record IdleReader(FileKey file, BlockReader reader) {}

    private final AtomicReferenceArray<@Nullable IdleReader> slots = new AtomicReferenceArray<>(SLOT_COUNT);
    private volatile boolean closed;

    /** Removes and returns a handle of {@code file}, or null if none is idle. */
    @Nullable
    BlockReader takeReader(FileKey file) {
        for (int probe = 0; probe < PROBE_COUNT; probe++) {
            int slot = getSlot(file, probe);
            IdleReader idle = slots.get(slot);
            if (idle != null && idle.file().equals(file) && slots.compareAndSet(slot, idle, null)) {
                return idle.reader();
            }
        }
        return null;
    }

    /** Takes ownership of {@code reader}. Closes another handle if all slots for the file are occupied. */
    void returnReader(FileKey file, BlockReader reader) {
        int probe = 0;
        while (probe < PROBE_COUNT - 1 && slots.get(getSlot(file, probe)) != null) {
            probe++;
        }
        replaceSlot(getSlot(file, probe), new IdleReader(file, reader));
        if (closed) {
            closeIdleReaders();
        }
    }

    void closeIdleReaders() {
        for (int slot = 0; slot < SLOT_COUNT; slot++) {
            replaceSlot(slot, null);
        }
    }

    /** Also closes the handles that are returned later. */
    void close() {
        closed = true;
        closeIdleReaders();
    }

    private void replaceSlot(int slot, @Nullable IdleReader idle) {
        IdleReader evicted = slots.getAndSet(slot, idle);
        if (evicted != null) {
            evicted.reader().close();
        }
    }

    private static int getSlot(FileKey file, int probe) {
        return (int) ((file.startPosition() + probe) % SLOT_COUNT);
    }
}
