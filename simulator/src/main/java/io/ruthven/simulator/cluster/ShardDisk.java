package io.ruthven.simulator.cluster;

import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.shard.file.SliceFileName;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.file.MemoryDirectory;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The disk of a shard server. It remembers which slice files it has published, and which of them a fault has damaged. */
public final class ShardDisk implements DataDirectory {
    private final MemoryDirectory files;
    private final Consumer<SliceFileName> onPublished;
    private final Set<String> damagedNames = new HashSet<>();

    ShardDisk(MemoryDirectory files, Consumer<SliceFileName> onPublished) {
        this.files = files;
        this.onPublished = onPublished;
    }

    /** Returns an independent disk, as a power loss at this instant would leave this one. */
    ShardDisk copyImage() {
        ShardDisk image = new ShardDisk(files.copyImage(), onPublished);
        image.damagedNames.addAll(damagedNames);
        return image;
    }

    void losePower() {
        var unused = files.losePower();
    }

    public void setCapacityBytes(long byteCount) {
        files.setCapacityBytes(byteCount);
    }

    public List<SliceFileName> listSliceFiles() {
        return SliceFileName.listNames(files);
    }

    /** Deletes the file if {@code isDeleted}, and otherwise inverts one of its bits. */
    public void damageFile(SliceFileName name, boolean isDeleted) {
        damagedNames.add(name.toString());
        if (isDeleted) {
            files.deleteFile(name.toString());
        } else {
            files.flipRandomBit(name.toString());
        }
    }

    /** Inverts a bit of the first block. A download does not need the footer, where a random bit may lie. */
    public void corruptPayload(SliceFileName name) {
        damagedNames.add(name.toString());
        files.flipBit(name.toString(), 0);
    }

    /** Returns whether a fault has damaged the file, and the server has not replaced it. */
    public boolean isDamaged(SliceFileName name) {
        return damagedNames.contains(name.toString());
    }

    /** Returns whether {@code slice} has a file above {@code position}, or had one until a fault. */
    public boolean hasFileAfter(int slice, long position) {
        return Stream.concat(listSliceFiles().stream(), damagedNames.stream().map(SliceFileName::parseName))
                .anyMatch(name -> name != null && name.slice() == slice && name.position() > position);
    }

    /** Returns whether the file is intact and is {@code expected}. */
    public boolean hasIntactFile(SliceFileName name, SliceFile expected) {
        try (SealedFile file = SealedFile.open(files, name.toString())) {
            file.verifyContents(
                    new SealedFileInfo(name.toString(), expected.size(), expected.checksum()), IoPacer.UNPACED);
            return true;
        } catch (CorruptFileException e) {
            return false;
        }
    }

    @Override
    public DataFile createFile(String name) {
        return files.createFile(name);
    }

    @Override
    public DataFile openFile(String name) {
        return files.openFile(name);
    }

    @Override
    public boolean hasFile(String name) {
        return files.hasFile(name);
    }

    @Override
    public List<String> listFiles(String subdirectory) {
        return files.listFiles(subdirectory);
    }

    @Override
    public void renameFile(String sourceName, String targetName) {
        files.renameFile(sourceName, targetName);
        SliceFileName published = SliceFileName.parseName(targetName);
        if (published != null) {
            damagedNames.remove(targetName);
            onPublished.accept(published);
        }
    }

    @Override
    public void deleteFile(String name) {
        files.deleteFile(name);
    }

    @Override
    public long getFreeBytes() {
        return files.getFreeBytes();
    }

    @Override
    public void close() {}
}
