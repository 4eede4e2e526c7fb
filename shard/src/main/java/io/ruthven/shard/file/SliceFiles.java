package io.ruthven.shard.file;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.slice.SliceFile;
import io.ruthven.rows.slice.SliceImage;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.server.store.FileDownload;
import io.ruthven.server.store.FileSource;
import io.ruthven.server.store.StoreSettings;
import io.ruthven.storage.file.AveragingPacer;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFile;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileReceiver;
import io.ruthven.storage.sealed.SealedFileWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The inventory of one server's slice files, and all I/O on them. At most one operation at a time runs on a name. Methods
 * and callbacks run on the client's loop.
 */
public final class SliceFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SliceFiles.class);
    private static final int MAX_TRANSFER_COUNT = 4;

    /** {@code file} is intact and synced. {@code isComputed} if it has the contents of the running copy. */
    private record VerifiedFile(SliceFile file, boolean isComputed) {}

    private final RuthvenClient client;
    private final EventLoop loop;
    private final DataDirectory directory;
    private final StoreSettings settings;
    private final PeerSources peers;
    private final Executor writer;
    private final Executor transferrer;
    private final Executor scrubber;
    private final IoPacer writePacer;
    private final IoPacer transferPacer;
    private final IntConsumer onFileLost;

    private final NavigableSet<SliceFileName> storedNames;
    private final NavigableMap<SliceFileName, VerifiedFile> verifiedFiles = new TreeMap<>();
    private final Set<SliceFileName> damagedNames = new HashSet<>();
    private final Set<SliceFileName> unwrittenNames = new HashSet<>();

    /** The names with a running operation, and the tasks that wait for its end. */
    private final Map<SliceFileName, List<Runnable>> busyNames = new HashMap<>();

    private final Queue<Runnable> waitingTransfers = new ArrayDeque<>();
    private int transferCount;
    private volatile long freeBytes = Long.MAX_VALUE;

    /** {@code onFileLost} receives the slice of a verified file that has turned out to be corrupt or missing. */
    public SliceFiles(
            RuthvenClient client,
            DataDirectory directory,
            List<SliceFileName> names,
            StoreSettings settings,
            IntConsumer onFileLost) {
        Platform platform = client.getPlatform();
        this.client = client;
        this.directory = directory;
        this.settings = settings;
        this.onFileLost = onFileLost;
        loop = client.getLoop();
        storedNames = new TreeSet<>(names);
        peers = new PeerSources(client);
        writer = platform.startWorkerPool("slice-writer", 1);
        transferrer = platform.startWorkerPool("slice-transfer", 1);
        scrubber = platform.startWorkerPool("slice-scrub", 1);
        writePacer = new AveragingPacer(platform.getClock(), settings.writePercent());
        transferPacer = new AveragingPacer(platform.getClock(), settings.transferPercent());
        scheduleScrub();
    }

    /** Returns the names on the disk, in ascending order. */
    public List<SliceFileName> listNames() {
        return List.copyOf(storedNames);
    }

    /** Returns whether the file is on the disk, and not known to be damaged. */
    public boolean isPresent(SliceFileName name) {
        return storedNames.contains(name) && !damagedNames.contains(name);
    }

    /** Returns whether the write of the file has failed since its copy was loaded. */
    public boolean hasFailedWrite(SliceFileName name) {
        return unwrittenNames.contains(name);
    }

    public boolean isBusy(SliceFileName name) {
        return busyNames.containsKey(name);
    }

    /** Returns whether the file equals {@code expected}, and is synced with its directory. */
    public boolean isVerified(SliceFileName name, SliceFile expected) {
        VerifiedFile verified = verifiedFiles.get(name);
        return verified != null && verified.file.equals(expected);
    }

    /** Returns whether the running copy has computed a file other than {@code confirmed}. */
    public boolean contradictsConfirmed(SliceFileName name, SliceFile confirmed) {
        VerifiedFile verified = verifiedFiles.get(name);
        return verified != null && verified.isComputed && !verified.file.equals(confirmed);
    }

    /** Records that the copy of {@code slice} is discarded, so its files say nothing about the next one. */
    public void disownFiles(int slice) {
        unwrittenNames.removeIf(name -> name.slice() == slice);
        verifiedFiles.replaceAll((name, verified) ->
                name.slice() == slice && verified.isComputed ? new VerifiedFile(verified.file, false) : verified);
    }

    /** Returns the free space at the previous call, and measures it again in the background. */
    public long pollFreeBytes() {
        transferrer.execute(() -> freeBytes = directory.getFreeBytes());
        return freeBytes;
    }

    /**
     * Writes {@code image} under {@code name}, which is not busy. {@code onWritten} receives null after an I/O error.
     *
     * @param isUrgent whether to write without pauses; it is asked on another thread
     */
    public void writeFile(
            SliceFileName name, SliceImage image, BooleanSupplier isUrgent, Consumer<@Nullable SliceFile> onWritten) {
        busyNames.put(name, new ArrayList<>());
        verifiedFiles.remove(name);
        writer.execute(() -> {
            SliceFile file = writeImage(
                    name, image, step -> (isUrgent.getAsBoolean() ? IoPacer.UNPACED : writePacer).runStep(step));
            loop.execute(() -> {
                if (file != null) {
                    recordVerified(name, file, true);
                } else {
                    unwrittenNames.add(name);
                }
                onWritten.accept(file);
                releaseName(name);
            });
        });
    }

    /** Verifies the file on the disk or, if that is not {@code expected}, downloads it from one of {@code peerIds}. */
    public void obtainFile(SliceFileName name, SliceFile expected, List<Integer> peerIds, Consumer<Boolean> onDone) {
        List<Runnable> waiters = busyNames.get(name);
        if (waiters != null) {
            waiters.add(() -> obtainFile(name, expected, peerIds, onDone));
            return;
        }
        if (isVerified(name, expected)) {
            loop.execute(() -> onDone.accept(true));
            return;
        }
        busyNames.put(name, new ArrayList<>());
        waitingTransfers.add(() -> transferFile(name, expected, peerIds, isObtained -> {
            transferCount--;
            if (isObtained) {
                recordVerified(name, expected, false);
            }
            onDone.accept(isObtained);
            releaseName(name);
            startTransfers();
        }));
        startTransfers();
    }

    /** Blocks, on any thread. The reader must verify the contents by reading to the end. */
    public SealedFile openFile(SliceFileName name, SliceFile expected) {
        SealedFile file = SealedFile.open(directory, name.toString());
        if (!file.getInfo().equals(name.describeFile(expected))) {
            file.close();
            throw new CorruptFileException(name.toString(), "differs from the file that the log has confirmed");
        }
        return file;
    }

    /** Keeps the file on the disk until a correct one replaces it. */
    public void recordDamage(SliceFileName name, String cause) {
        if (storedNames.contains(name) && damagedNames.add(name)) {
            LOG.warn("A slice file is unusable: {}", cause);
        }
        if (verifiedFiles.remove(name) != null) {
            onFileLost.accept(name.slice());
        }
    }

    /** Does nothing while {@code name} is busy. */
    public void deleteFile(SliceFileName name) {
        if (busyNames.putIfAbsent(name, new ArrayList<>()) != null) {
            return;
        }
        storedNames.remove(name);
        verifiedFiles.remove(name);
        damagedNames.remove(name);
        writer.execute(() -> {
            if (directory.hasFile(name.toString())) {
                directory.deleteFileGradually(name.toString(), writePacer);
            }
            loop.execute(() -> releaseName(name));
        });
    }

    private @Nullable SliceFile writeImage(SliceFileName name, SliceImage image, IoPacer pacer) {
        try (SealedFileWriter output = new SealedFileWriter(directory, name.getScratchName(), pacer)) {
            image.writeTo(output);
            SealedFileInfo info = output.seal(name.toString());
            return new SliceFile(name.slice(), info.size(), info.checksum(), image.getSummary());
        } catch (IOException | UncheckedIOException e) {
            LOG.error("Cannot write {}: {}", name, e.getMessage());
            directory.deleteFile(name.getScratchName());
            return null;
        }
    }

    private void startTransfers() {
        while (transferCount < MAX_TRANSFER_COUNT && !waitingTransfers.isEmpty()) {
            transferCount++;
            waitingTransfers.remove().run();
        }
    }

    private void transferFile(SliceFileName name, SliceFile expected, List<Integer> peerIds, Consumer<Boolean> onDone) {
        if (!isPresent(name)) {
            downloadFile(name, expected, peerIds, onDone);
            return;
        }
        transferrer.execute(() -> {
            String defect = findDefect(name, expected, transferPacer);
            loop.execute(() -> {
                if (defect == null) {
                    onDone.accept(true);
                } else {
                    // No held position can rest on a file that this process has not verified as the confirmed one.
                    verifiedFiles.remove(name);
                    recordDamage(name, defect);
                    downloadFile(name, expected, peerIds, onDone);
                }
            });
        });
    }

    private void downloadFile(SliceFileName name, SliceFile expected, List<Integer> peerIds, Consumer<Boolean> onDone) {
        SealedFileInfo info = name.describeFile(expected);
        List<FileSource> sources = peers.listSources(peerIds);
        Consumer<Boolean> onEnded = isPublished -> loop.execute(() -> onDone.accept(isPublished));
        Executor executor = step -> transferrer.execute(() -> {
            try {
                step.run();
            } catch (UncheckedIOException e) {
                LOG.error("Cannot download {}: {}", name, e.getMessage());
                directory.deleteFile(name.getScratchName());
                onEnded.accept(false);
            }
        });
        executor.execute(() -> new FileDownload(
                        info,
                        new SealedFileReceiver(directory, info, name.getScratchName(), info.name(), transferPacer),
                        sources,
                        settings.chunkBytes(),
                        executor,
                        onEnded)
                .requestChunks());
    }

    /** Blocks. Returns null if the file is {@code expected}, and then its name is durable. */
    private @Nullable String findDefect(SliceFileName name, SliceFile expected, IoPacer pacer) {
        try (SealedFile file = openFile(name, expected)) {
            file.verifyContents(pacer);
            directory.syncName(name.toString());
            return null;
        } catch (CorruptFileException | UncheckedIOException e) {
            return String.valueOf(e.getMessage());
        }
    }

    private void recordVerified(SliceFileName name, SliceFile file, boolean isComputed) {
        storedNames.add(name);
        damagedNames.remove(name);
        unwrittenNames.remove(name);
        verifiedFiles.put(name, new VerifiedFile(file, isComputed));
    }

    private void releaseName(SliceFileName name) {
        Objects.requireNonNull(busyNames.remove(name)).forEach(Runnable::run);
    }

    private void scheduleScrub() {
        loop.schedule(settings.scrubIntervalNs(), () -> scrubFiles(new ArrayDeque<>(verifiedFiles.keySet())));
    }

    private void scrubFiles(Queue<SliceFileName> remainingNames) {
        SliceFileName name = remainingNames.poll();
        if (name == null) {
            scheduleScrub();
            return;
        }
        VerifiedFile verified = verifiedFiles.get(name);
        IoPacer pacer = IoPacer.withDutyCycle(client.getPlatform().getClock(), settings.scrubPercent());
        scrubber.execute(() -> {
            String defect = verified == null ? null : findDefect(name, verified.file, pacer);
            loop.execute(() -> {
                if (defect != null && verified != null && isVerified(name, verified.file)) {
                    recordDamage(name, defect);
                }
                scrubFiles(remainingNames);
            });
        });
    }
}
