package io.ruthven.server.store;

import io.ruthven.protocol.wire.Request;
import io.ruthven.storage.sealed.SealedFileInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The listings of the replicas that answered, the busy ones last.
 *
 * @param failedSources those of {@link #listSources} that have supplied nothing of a file
 */
record Offers(List<Offer> offers, Set<FileSource> failedSources) {
    private static final Logger LOG = LoggerFactory.getLogger(Offers.class);

    /** What one replica offers. */
    record Offer(FileSource source, FileListing listing) {}

    static void collectOffers(List<FileSource> sources, Executor executor, Consumer<Offers> callback) {
        List<CompletableFuture<Offer>> replies = sources.stream()
                .map(source -> source.sendRequest(new Request.ListFiles(0))
                        .thenApply(bytes -> new Offer(source, FileListing.decode(bytes))))
                .toList();
        var unused = CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .whenComplete((result, error) -> executor.execute(() -> callback.accept(sortReplies(replies))));
    }

    /** Returns the sources for one file. A failed one comes last, because it could otherwise cost a timeout for each file. */
    List<FileSource> listSources() {
        return offers.stream()
                .map(Offer::source)
                .sorted(Comparator.comparing(List.copyOf(failedSources)::contains))
                .map(this::trackFailures)
                .toList();
    }

    private FileSource trackFailures(FileSource source) {
        AtomicBoolean hasSupplied = new AtomicBoolean();
        return request -> {
            CompletableFuture<byte[]> response = new CompletableFuture<>();
            var unused = source.sendRequest(request).whenComplete((bytes, error) -> {
                if (error == null) {
                    hasSupplied.set(true);
                    failedSources.remove(source);
                    response.complete(bytes);
                } else {
                    if (!hasSupplied.get()) {
                        failedSources.add(source);
                    }
                    response.completeExceptionally(error);
                }
            });
            return response;
        };
    }

    /** Returns the newest checkpoint whose file {@link #findFile} identifies, or the empty one. */
    CheckpointHeader findNewestCheckpoint(int minCopyCount) {
        return listCheckpoints(minCopyCount).findFirst().orElse(CheckpointHeader.EMPTY);
    }

    /** Returns all such checkpoints, newest first. */
    Stream<CheckpointHeader> listCheckpoints(int minCopyCount) {
        return offers.stream()
                .map(offer -> offer.listing.checkpoint())
                .filter(header -> findFile(header.getFileName(), minCopyCount) != null)
                .distinct()
                .sorted(Comparator.comparingLong(CheckpointHeader::position).reversed());
    }

    /** Returns the contents that most of the replicas that list {@code name} have, and at least {@code minCopyCount}. */
    @Nullable
    SealedFileInfo findFile(String name, int minCopyCount) {
        List<SealedFileInfo> copies = offers.stream()
                .map(offer -> offer.listing.files().get(name))
                .filter(Objects::nonNull)
                .toList();
        int requiredCount = Math.max(minCopyCount, copies.size() / 2 + 1);
        return copies.stream()
                .filter(copy -> Collections.frequency(copies, copy) >= requiredCount)
                .findFirst()
                .orElse(null);
    }

    private static Offers sortReplies(List<CompletableFuture<Offer>> replies) {
        List<Offer> offers = new ArrayList<>();
        for (CompletableFuture<Offer> reply : replies) {
            try {
                offers.add(reply.join());
            } catch (CompletionException e) {
                LOG.debug("A replica offers no files: {}", e.getMessage());
            }
        }
        offers.sort(Comparator.comparing(offer -> offer.listing.isBusy()));
        return new Offers(offers, new CopyOnWriteArraySet<>());
    }
}
