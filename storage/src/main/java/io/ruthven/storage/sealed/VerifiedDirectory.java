package io.ruthven.storage.sealed;

import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A view of a directory in which a read of a sealed or scratch file returns the expected blocks or throws {@link
 * CorruptFileException}. A file is expected to be what {@link #expectFile} names, or else what this process wrote, or
 * else what its footer states. A sealed file that the disk lacks is read from the archive, if there is one.
 */
public final class VerifiedDirectory implements DataDirectory {
    private static final int MAX_COLD_TABLE_COUNT = 16;

    private final DataDirectory disk;
    private final @Nullable Archive archive;
    private final long maxScannedBytes;
    private final NavigableMap<String, SealedFileInfo> expectedFiles = new ConcurrentSkipListMap<>();
    private final Map<String, CheckedFile.WrittenBlocks> scratchFiles = new ConcurrentHashMap<>();
    private final Map<String, CheckedFile.SealedBlocks> tables = new ConcurrentHashMap<>();
    private final AtomicLong coldTableCount = new AtomicLong();
    private final AtomicLong savedTableCount = new AtomicLong();
    private volatile @Nullable ColdFileLookup coldFiles;

    /** A file of up to {@code maxScannedBytes} gets no table on disk, because reading the file itself is as fast. */
    public VerifiedDirectory(DataDirectory disk, @Nullable Archive archive, long maxScannedBytes) {
        this.disk = disk;
        this.archive = archive;
        this.maxScannedBytes = maxScannedBytes;
    }

    /** Returns the underlying directory, whose reads are not compared with any expectation. */
    public DataDirectory getDisk() {
        return disk;
    }

    public @Nullable Archive getArchive() {
        return archive;
    }

    public void expectFile(SealedFileInfo file) {
        expectedFiles.put(file.name(), file);
    }

    /** Does I/O only for a cold file. Returns null for any other that has not been expected, written or opened. */
    public @Nullable SealedFileInfo findExpectedFile(String name) {
        SealedFileInfo expected = expectedFiles.get(name);
        ColdFileLookup lookup = coldFiles;
        return expected != null || lookup == null ? expected : lookup.findFile(name);
    }

    /** Does {@link #findExpectedFile}, and reads the footer if that finds nothing. */
    public SealedFileInfo resolveExpectedFile(String name) {
        SealedFileInfo expected = findExpectedFile(name);
        return expected != null
                ? expected
                : expectedFiles.computeIfAbsent(name, unused -> SealedFile.readInfo(disk, name));
    }

    /** Returns a live view of the expected files that are not cold. */
    public NavigableSet<String> listExpectedNames() {
        return Collections.unmodifiableNavigableSet(expectedFiles.navigableKeySet());
    }

    /** Returns the files that have a table of checksums on the disk, which archived files keep. */
    public List<String> listFilesWithTables() {
        return BlockChecksums.listFileNames(disk);
    }

    /** Reads the whole file, and writes its table again if that is damaged. */
    public boolean isIntact(String name, IoPacer pacer) {
        SealedFileInfo info;
        try (SealedFile file = SealedFile.open(this, name)) {
            file.verifyContents(pacer);
            info = file.getInfo();
        } catch (CorruptFileException | UncheckedIOException e) {
            return false;
        }
        repairTable(info);
        return true;
    }

    public boolean isColdFile(String name) {
        ColdFileLookup lookup = coldFiles;
        return lookup != null && lookup.isColdFile(name);
    }

    /** Selects the files that the archive may supply, and whose tables stay in memory only briefly. */
    public void setColdFiles(ColdFileLookup lookup) {
        coldFiles = lookup;
        expectedFiles.keySet().removeIf(lookup::isColdFile);
        tables.keySet().removeIf(lookup::isColdFile);
    }

    /**
     * Returns intact blocks, also of a file that is damaged elsewhere. Without a table they may belong to another file,
     * so they are only for a {@link SealedFileReceiver}.
     */
    public byte[] readChunk(String name, long fileOffset, int length) {
        SealedFileInfo expected = findExpectedFile(name);
        CheckedFile.SealedBlocks blocks = expected == null ? null : findTable(expected);
        try (DataFile file = expected == null ? disk.openFile(name) : openAnyCopy(expected)) {
            return SealedFile.readChunk(
                    blocks == null ? file : new CheckedFile(file, name, blocks), name, fileOffset, length);
        }
    }

    @Override
    public DataFile createFile(String name) {
        CheckedFile.WrittenBlocks blocks = new CheckedFile.WrittenBlocks();
        scratchFiles.put(name, blocks);
        return new CheckedFile(disk.createFile(name), name, blocks);
    }

    /** Reads the whole of a sealed file that has no valid table, such as one that release 0.1.0 wrote. */
    @Override
    public DataFile openFile(String name) {
        if (!SealedFileNames.isSealedName(name)) {
            CheckedFile.WrittenBlocks blocks = scratchFiles.get(name);
            return blocks == null ? disk.openFile(name) : new CheckedFile(disk.openFile(name), name, blocks);
        }
        SealedFileInfo expected = resolveExpectedFile(name);
        DataFile file = openAnyCopy(expected);
        try {
            CheckedFile.SealedBlocks blocks = findTable(expected);
            return new CheckedFile(file, name, blocks != null ? blocks : rebuildTable(file, expected));
        } catch (RuntimeException e) {
            file.close();
            throw e;
        }
    }

    @Override
    public void renameFile(String sourceName, String targetName) {
        CheckedFile.WrittenBlocks written = scratchFiles.get(sourceName);
        if (written != null && SealedFileNames.isSealedName(targetName)) {
            BlockChecksums table = written.toTable();
            expectFile(saveTable(table.describeFile(targetName), table).info());
        }
        disk.renameFile(sourceName, targetName);
        forgetFile(sourceName);
    }

    @Override
    public void deleteFile(String name) {
        disk.deleteFile(name);
        forgetFile(name);
    }

    @Override
    public boolean hasFile(String name) {
        return disk.hasFile(name);
    }

    @Override
    public List<String> listFiles(String subdirectory) {
        return disk.listFiles(subdirectory);
    }

    @Override
    public long getFreeBytes() {
        return disk.getFreeBytes();
    }

    @Override
    public void close() {
        disk.close();
    }

    private void repairTable(SealedFileInfo file) {
        if (file.size() > maxScannedBytes && BlockChecksums.loadTable(disk, file) == null) {
            CheckedFile.SealedBlocks cached = tables.get(file.name());
            if (cached != null) {
                saveTable(cached.info(), cached.table());
            }
        }
    }

    private DataFile openAnyCopy(SealedFileInfo file) {
        try {
            return disk.openFile(file.name());
        } catch (CorruptFileException e) {
            if (archive == null || !isColdFile(file.name())) {
                throw e;
            }
            return archive.openFile(file);
        }
    }

    private CheckedFile.@Nullable SealedBlocks findTable(SealedFileInfo file) {
        CheckedFile.SealedBlocks cached = tables.get(file.name());
        if (cached != null && cached.info().equals(file)) {
            return cached;
        }
        BlockChecksums table = file.size() > maxScannedBytes ? BlockChecksums.loadTable(disk, file) : null;
        return table == null ? null : cacheTable(file, table);
    }

    /** A disk that cannot store the table does not make the file unreadable. The scrub saves it later. */
    private CheckedFile.SealedBlocks rebuildTable(DataFile file, SealedFileInfo expected) {
        BlockChecksums table = BlockChecksums.scanFile(file, expected);
        try {
            return saveTable(expected, table);
        } catch (UncheckedIOException e) {
            return cacheTable(expected, table);
        }
    }

    private CheckedFile.SealedBlocks saveTable(SealedFileInfo file, BlockChecksums table) {
        if (file.size() > maxScannedBytes) {
            table.saveTable(disk, file.name(), SCRATCH + "/checksums-" + savedTableCount.incrementAndGet());
        }
        return cacheTable(file, table);
    }

    private CheckedFile.SealedBlocks cacheTable(SealedFileInfo file, BlockChecksums table) {
        if (isColdFile(file.name()) && coldTableCount.incrementAndGet() % MAX_COLD_TABLE_COUNT == 0) {
            tables.keySet().removeIf(this::isColdFile);
        }
        CheckedFile.SealedBlocks blocks = new CheckedFile.SealedBlocks(file, table);
        tables.put(file.name(), blocks);
        return blocks;
    }

    private void forgetFile(String name) {
        scratchFiles.remove(name);
        if (SealedFileNames.isSealedName(name)) {
            expectedFiles.remove(name);
            tables.remove(name);
            disk.deleteFile(BlockChecksums.formatTableName(name));
        }
    }
}
