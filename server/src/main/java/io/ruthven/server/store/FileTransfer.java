package io.ruthven.server.store;

import io.ruthven.protocol.wire.Request;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.IoPacer;
import io.ruthven.storage.sealed.SealedFileInfo;
import io.ruthven.storage.sealed.SealedFileReceiver;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies sealed files from replicas into a directory. Runs, and calls back, on the single thread of its executor. */
record FileTransfer(
        DataDirectory directory,
        List<FileSource> sources,
        Executor executor,
        IoPacer pacer,
        int chunkBytes,
        Consumer<String> progressListener) {
    private static final Logger LOG = LoggerFactory.getLogger(FileTransfer.class);

    /** What one source offers. */
    record Offer(FileSource source, FileListing listing) {}

    /** Collects the offers of the sources that answer, the leader's last. */
    void collectOffers(Consumer<List<Offer>> callback) {
        List<CompletableFuture<Offer>> replies = sources.stream()
                .map(source -> source.sendRequest(new Request.ListFiles(0))
                        .thenApply(bytes -> new Offer(source, FileListing.decode(bytes))))
                .toList();
        var unused = CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .whenComplete((result, error) -> executor.execute(() -> callback.accept(sortOffers(replies))));
    }

    static Optional<CheckpointHeader> findNewestCheckpoint(List<Offer> offers) {
        return offers.stream()
                .map(offer -> offer.listing.checkpoint())
                .max(Comparator.comparingLong(CheckpointHeader::position));
    }

    /**
     * Downloads {@code names} in order and stops at the first that is unavailable, unless it is an index file. With the
     * checkpoint as the last name, a crash never leaves a checkpoint without its files.
     */
    void downloadFiles(List<String> names, List<Offer> offers, Consumer<Boolean> callback) {
        if (names.isEmpty()) {
            callback.accept(true);
            return;
        }
        String name = names.get(0);
        progressListener.accept("downloading " + name + " (" + (names.size() - 1) + " more files follow)");
        downloadFile(name, offers, succeeded -> {
            if (succeeded || CheckpointHeader.isIndexFile(name)) {
                executor.execute(() -> downloadFiles(names.subList(1, names.size()), offers, callback));
            } else {
                callback.accept(false);
            }
        });
    }

    private void downloadFile(String name, List<Offer> offers, Consumer<Boolean> callback) {
        SealedFileInfo file = offers.stream()
                .map(offer -> offer.listing.files().get(name))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (file == null) {
            callback.accept(false);
            return;
        }
        List<FileSource> holders = offers.stream()
                .filter(offer -> file.equals(offer.listing.files().get(name)))
                .map(Offer::source)
                .toList();
        new FileDownload(file, new SealedFileReceiver(directory, file, pacer), holders, chunkBytes, executor, callback)
                .requestChunks();
    }

    private static List<Offer> sortOffers(List<CompletableFuture<Offer>> replies) {
        List<Offer> offers = new ArrayList<>();
        for (CompletableFuture<Offer> reply : replies) {
            try {
                offers.add(reply.join());
            } catch (CompletionException e) {
                LOG.debug("A replica offers no files: {}", e.getMessage());
            }
        }
        offers.sort(Comparator.comparing(offer -> offer.listing.isLeader()));
        return offers;
    }
}
