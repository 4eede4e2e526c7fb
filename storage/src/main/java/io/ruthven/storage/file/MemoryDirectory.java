package io.ruthven.storage.file;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A data directory in memory, with seeded fault injection, for tests and the simulator. It outlives the replicas that
 * use it: opening it again models a killed process, and {@link #losePower} before that models a crashed machine.
 */
public final class MemoryDirectory implements DataDirectory {
    private final TreeMap<String, MemoryFile> files = new TreeMap<>();
    private final SplittableRandom random;
    private long capacityBytes = 1L << 40;
    private long mutationCount;
    private long mutationLimit = Long.MAX_VALUE;

    public MemoryDirectory(long seed) {
        random = new SplittableRandom(seed);
    }

    @Override
    public synchronized DataFile createFile(String name) {
        beginMutation(0);
        MemoryFile file = new MemoryFile(this, name);
        files.put(name, file);
        return file;
    }

    @Override
    public synchronized DataFile openFile(String name) {
        return getFile(name);
    }

    @Override
    public synchronized boolean hasFile(String name) {
        return files.containsKey(name);
    }

    @Override
    public synchronized List<String> listFiles(String subdirectory) {
        String prefix = subdirectory + "/";
        return List.copyOf(files.subMap(prefix, prefix + Character.MAX_VALUE).keySet());
    }

    @Override
    public synchronized void renameFile(String sourceName, String targetName) {
        beginMutation(0);
        MemoryFile file = getFile(sourceName);
        files.remove(sourceName);
        files.put(targetName, file);
        file.setDurableName(targetName);
    }

    @Override
    public synchronized void deleteFile(String name) {
        beginMutation(0);
        files.remove(name);
    }

    @Override
    public synchronized long getFreeBytes() {
        long freeBytes = capacityBytes;
        for (MemoryFile file : files.values()) {
            freeBytes -= file.getSize();
        }
        return Math.max(0, freeBytes);
    }

    @Override
    public void close() {}

    public synchronized List<String> listAllFiles() {
        return List.copyOf(files.keySet());
    }

    /** Keeps a random subset of the unsynced sectors and file names. Returns whether any write was unsynced. */
    public synchronized boolean losePower() {
        files.values().removeIf(file -> !file.hasDurableName() && random.nextBoolean());
        boolean torn = false;
        for (MemoryFile file : files.values()) {
            torn |= file.tearUnsyncedWrites(random);
        }
        return torn;
    }

    /** Inverts one random bit of the file, unless it is empty. */
    public synchronized void flipRandomBit(String name) {
        long size = getFile(name).getSize();
        if (size > 0) {
            flipBit(name, random.nextLong(size * Byte.SIZE));
        }
    }

    public synchronized void flipBit(String name, long bitIndex) {
        getFile(name).flipBit(bitIndex);
    }

    /** Changes a block without a write. With null {@code contents} it is unreadable until it is written again. */
    public synchronized void replaceBlock(String name, int blockIndex, byte @Nullable [] contents) {
        getFile(name).replaceBlock(blockIndex, contents);
    }

    /** Sets the total size above which a write that extends a file fails with ENOSPC. */
    public synchronized void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    /** Lets {@code count} more mutations (create, write, sync, truncate, rename, delete) succeed; the rest get EIO. */
    public synchronized void failAfterMutations(long count) {
        mutationLimit = mutationCount + count;
    }

    public synchronized void clearFailure() {
        mutationLimit = Long.MAX_VALUE;
    }

    public synchronized long getMutationCount() {
        return mutationCount;
    }

    /** Returns an independent image of the disk, as a power loss at this instant would leave it. */
    public synchronized MemoryDirectory copyImage() {
        MemoryDirectory image = new MemoryDirectory(random.nextLong());
        files.forEach((name, file) -> image.files.put(name, file.copyTo(image)));
        image.losePower();
        return image;
    }

    synchronized void beginMutation(long addedBytes) {
        if (mutationCount >= mutationLimit) {
            throw new UncheckedIOException(new IOException("Input/output error (injected)"));
        }
        if (addedBytes > 0 && addedBytes > getFreeBytes()) {
            throw new UncheckedIOException(new IOException("No space left on device (injected)"));
        }
        mutationCount++;
    }

    private MemoryFile getFile(String name) {
        MemoryFile file = files.get(name);
        if (file == null) {
            throw new CorruptFileException(name, "is missing");
        }
        return file;
    }
}
