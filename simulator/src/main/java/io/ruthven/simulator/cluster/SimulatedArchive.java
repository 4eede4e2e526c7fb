package io.ruthven.simulator.cluster;

import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.MemoryDirectory;
import java.util.List;

/** The archive directory that all replicas share. While it is unmounted, it has no files and accepts none. */
public final class SimulatedArchive implements DataDirectory {
    private final MemoryDirectory contents = new MemoryDirectory(0);
    private final MemoryDirectory mountPoint = new MemoryDirectory(0);
    private int outageCount;
    private boolean hasDamagedBlock;

    SimulatedArchive() {
        mountPoint.failAfterMutations(0);
    }

    /** Returns the action that ends the outage. */
    public Runnable startOutage() {
        outageCount++;
        return () -> outageCount--;
    }

    /** Returns the files, also during an outage. */
    public MemoryDirectory getContents() {
        return contents;
    }

    public boolean hasDamagedBlock() {
        return hasDamagedBlock;
    }

    public void setDamagedBlock(boolean isDamaged) {
        hasDamagedBlock = isDamaged;
    }

    @Override
    public DataFile createFile(String name) {
        return getMounted().createFile(name);
    }

    @Override
    public DataFile openFile(String name) {
        return getMounted().openFile(name);
    }

    @Override
    public boolean hasFile(String name) {
        return getMounted().hasFile(name);
    }

    @Override
    public List<String> listFiles(String subdirectory) {
        return getMounted().listFiles(subdirectory);
    }

    @Override
    public void renameFile(String sourceName, String targetName) {
        getMounted().renameFile(sourceName, targetName);
    }

    @Override
    public void deleteFile(String name) {
        getMounted().deleteFile(name);
    }

    @Override
    public boolean isMounted() {
        return outageCount == 0;
    }

    @Override
    public long getFreeBytes() {
        return getMounted().getFreeBytes();
    }

    @Override
    public void close() {}

    private MemoryDirectory getMounted() {
        return outageCount > 0 ? mountPoint : contents;
    }
}
