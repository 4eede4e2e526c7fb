package io.ruthven.shard.file;

import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.protocol.wire.RetainedSlices;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.server.store.Backup;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DataFile;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileNames;
import io.ruthven.storage.sealed.SealedFileReceiver;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The slice files of a backup. Every method blocks, while {@code workers} process one file each, a block at a time.
 *
 * @param files what the backup's checkpoint has confirmed
 * @param progressListener receives a description of each step, on any thread
 */
public record SliceBackup(
        DataDirectory directory,
        SortedMap<SliceFileName, SliceFile> files,
        Executor workers,
        Consumer<String> progressListener) {
    public SliceBackup(
            DataDirectory directory, RetainedSlices retained, Executor workers, Consumer<String> progressListener) {
        this(directory, listFiles(retained), workers, progressListener);
    }

    /** Returns the part that one shard server needs. */
    public SliceBackup selectSlices(Collection<Integer> slices) {
        SortedMap<SliceFileName, SliceFile> selected = new TreeMap<>(files);
        selected.keySet().removeIf(name -> !slices.contains(name.slice()));
        return new SliceBackup(directory, selected, workers, progressListener);
    }

    /** Reads every byte back. */
    public void verifyFiles() {
        processFiles(this::verifyFile);
    }

    /** Reads all files back, and deletes those that are corrupt. Returns whether all were intact. */
    public boolean deleteCorruptFiles() {
        AtomicBoolean areAllIntact = new AtomicBoolean(true);
        processFiles(name -> {
            try {
                verifyFile(name);
            } catch (CorruptFileException e) {
                progressListener.accept("discarding a copy: " + e.getMessage());
                directory.deleteFile(name.toString());
                areAllIntact.set(false);
            }
        });
        return areAllIntact.get();
    }

    /** Deletes what an earlier backup or an interrupted run has left. */
    public void deleteUnlistedFiles() {
        SliceFileName.listNames(directory).stream()
                .filter(name -> !files.containsKey(name))
                .forEach(name -> directory.deleteFile(name.toString()));
    }

    /** Copies each file from the first of {@code sources} that has it intact. Returns the names of the others, in ascending order. */
    public List<SliceFileName> collectFiles(List<DataDirectory> sources) {
        Set<SliceFileName> missingNames = new ConcurrentSkipListSet<>();
        processFiles(name -> {
            if (sources.stream().noneMatch(source -> tryCopyFile(name, source))) {
                missingNames.add(name);
            }
        });
        return List.copyOf(missingNames);
    }

    /**
     * Makes {@code target} the data directory of a shard server of the new cluster {@code clusterId}, in place of any
     * interrupted restore. Its identity is written last, and no server starts on slice files without one.
     */
    public void restoreServer(DataDirectory target, int shardId, UUID clusterId) {
        clearDirectory(target);
        Backup.clearDirectory(target);
        processFiles(name -> copyFile(name, directory, target));
        new ShardIdentity(clusterId, shardId).writeFile(target);
    }

    /** Deletes what {@link #restoreServer} has written. */
    public static void clearDirectory(DataDirectory target) {
        if (target.hasFile(SealedFileNames.SHARD_IDENTITY)) {
            target.deleteFile(SealedFileNames.SHARD_IDENTITY);
        }
        SliceFileName.listNames(target).forEach(name -> target.deleteFile(name.toString()));
    }

    SealedFileInfo describeFile(SliceFileName name) {
        return name.describeFile(Objects.requireNonNull(files.get(name)));
    }

    private static SortedMap<SliceFileName, SliceFile> listFiles(RetainedSlices retained) {
        SortedMap<SliceFileName, SliceFile> files = new TreeMap<>();
        for (SliceStatus.Checkpoint checkpoint : retained.checkpoints()) {
            checkpoint
                    .files()
                    .forEach(file -> files.put(new SliceFileName(checkpoint.watermark(), file.slice()), file));
        }
        return files;
    }

    private void verifyFile(SliceFileName name) {
        progressListener.accept("verifying " + name);
        try (SealedFile file = SealedFile.open(directory, name.toString())) {
            file.verifyContents(describeFile(name), IoPacer.UNPACED);
        }
    }

    private boolean tryCopyFile(SliceFileName name, DataDirectory source) {
        if (!source.hasFile(name.toString())) {
            return false;
        }
        try {
            copyFile(name, source, directory);
            return true;
        } catch (CorruptFileException e) {
            progressListener.accept("skipping a copy: " + e.getMessage());
            return false;
        }
    }

    private void copyFile(SliceFileName name, DataDirectory source, DataDirectory target) {
        progressListener.accept("copying " + name);
        try (DataFile input = source.openFile(name.toString());
                SealedFileReceiver receiver = new SealedFileReceiver(
                        target, describeFile(name), name.getScratchName(), name.toString(), IoPacer.UNPACED)) {
            receiver.copyFrom(input);
        }
    }

    /** Throws the failure of a task only once all have ended. */
    private void processFiles(Consumer<SliceFileName> task) {
        try {
            CompletableFuture.allOf(files.keySet().stream()
                            .map(name -> CompletableFuture.runAsync(() -> task.accept(name), workers))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
