package io.ruthven.state.booking;

import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.FillView;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers retries of applied bookings before they enter the log, without blocking for the disk. Applied state is
 * committed, so these answers are final. Every other command is logged, and apply checks its identity again.
 */
public final class RepeatFinder {
    private static final CompletableFuture<Void> COMPLETED = CompletableFuture.allOf();

    private final FillHistory history;
    private final Catalogs catalogs;
    private final CommandBatch batch;

    public RepeatFinder(FillHistory history, Catalogs catalogs) {
        this.history = history;
        this.catalogs = catalogs;
        this.batch = new CommandBatch(history);
    }

    /**
     * Passes the result of each repeat to {@code handler}. The future completes on the sequencer, perhaps at once, after
     * the last. It fails if a lookup did, which leaves that command to apply. {@code buffer} must not change until then.
     */
    public CompletableFuture<Void> findRepeats(byte[] buffer, int offset, int length, RepeatHandler handler) {
        return joinLookups(searchRange(null, buffer, offset, length, 0, handler));
    }

    /** Does the same, but parses only the commands that {@code screened} and the newest keys leave in doubt. */
    public CompletableFuture<Void> findRepeats(
            byte[] buffer, int offset, int length, @Nullable ScreenedRun screened, RepeatHandler handler) {
        if (screened == null || screened.uncheckedKeys != history.getNewKeyFilter()) {
            return findRepeats(buffer, offset, length, handler);
        }
        int commandCount = screened.hashes.length;
        screened.uncheckedKeys.prefetch(screened.hashes, commandCount);
        Search search = null;
        int firstIndex = 0;
        for (int index = 0; index <= commandCount; index++) {
            if (index == commandCount || !screened.mayRepeat(index)) {
                if (firstIndex < index) {
                    int start = firstIndex == 0 ? offset : screened.endOffsets[firstIndex - 1];
                    search = searchRange(
                            search, buffer, start, screened.endOffsets[index - 1] - start, firstIndex, handler);
                }
                firstIndex = index + 1;
            }
        }
        return joinLookups(search);
    }

    /** Returns the extended search, which stays null, and so costs no allocation, while every command is a new fill. */
    private @Nullable Search searchRange(
            @Nullable Search previous, byte[] buffer, int offset, int length, int firstIndex, RepeatHandler handler) {
        batch.beginRun(buffer, offset, length, history);
        Search search = previous;
        int commandIndex = firstIndex;
        for (int count = batch.parseNext(true); count > 0; count = batch.parseNext(true)) {
            for (int index = 0; index < count; index++, commandIndex++) {
                if (!batch.isNewFill(index)) {
                    search = search == null ? new Search(buffer, handler) : search;
                    search.addCommand(commandIndex, index);
                }
            }
        }
        return search;
    }

    private static CompletableFuture<Void> joinLookups(@Nullable Search search) {
        return search == null || search.lookups.isEmpty()
                ? COMPLETED
                : CompletableFuture.allOf(search.lookups.toArray(CompletableFuture<?>[]::new));
    }

    /** An encoded fill whose hash is in the index. Its body starts with its key. */
    private record Candidate(int commandIndex, long hash, int keyOffset, int keyLength, int endOffset) {}

    /** The lookups of one run. */
    private final class Search {
        private final byte[] buffer;
        private final RepeatHandler handler;
        private final List<CompletableFuture<Void>> lookups = new ArrayList<>();

        /** Consecutive candidates that wait for the same read share one callback, which keeps them in order. */
        private List<Candidate> lastReadCandidates = List.of();

        private @Nullable CompletableFuture<?> lastRead;

        Search(byte[] buffer, RepeatHandler handler) {
            this.buffer = buffer;
            this.handler = handler;
        }

        void addCommand(int commandIndex, int batchIndex) {
            if (batch.isFill(batchIndex)) {
                FillView fill = batch.getFill(batchIndex);
                addCandidate(new Candidate(
                        commandIndex,
                        batch.getHash(batchIndex),
                        fill.getKeyOffset(),
                        fill.getKeyLength(),
                        batch.getEndOffset(batchIndex)));
            } else {
                addLookup(resolveCommand(commandIndex, batch.decodeCommand(batchIndex)));
            }
        }

        private void addCandidate(Candidate candidate) {
            CompletableFuture<?> read = history.loadIntoCache(candidate.hash());
            if (read.isDone()) {
                addLookup(resolveCandidate(candidate));
                return;
            }
            if (read != lastRead) {
                List<Candidate> candidates = new ArrayList<>();
                lastRead = read;
                lastReadCandidates = candidates;
                addLookup(read.thenCompose(unused -> resolveCandidates(candidates)));
            }
            lastReadCandidates.add(candidate);
        }

        private void addLookup(CompletableFuture<Void> lookup) {
            if (lookup != COMPLETED) {
                lookups.add(lookup);
            }
        }

        private CompletableFuture<Void> resolveCandidates(List<Candidate> candidates) {
            Search continuation = new Search(buffer, handler);
            candidates.forEach(candidate -> continuation.addLookup(resolveCandidate(candidate)));
            return joinLookups(continuation);
        }

        /** A retry normally has the bytes of its original, so neither is decoded. */
        private CompletableFuture<Void> resolveCandidate(Candidate fill) {
            HistoryRecord original = history.findCached(fill.hash(), buffer, fill.keyOffset(), fill.keyLength());
            if (original != null && isOriginalOf(original, fill)) {
                handler.onRepeat(fill.commandIndex(), Result.ofDuplicate(original.getPosition()));
                return COMPLETED;
            }
            int typeOffset = fill.keyOffset() - 1;
            return resolveCommand(
                    fill.commandIndex(), CommandBatch.decodeCommand(buffer, typeOffset, fill.endOffset()));
        }

        private boolean isOriginalOf(HistoryRecord record, Candidate fill) {
            int termsOffset = fill.keyOffset() + fill.keyLength();
            int termsLength = fill.endOffset() - termsOffset;
            int valueOffset = record.getValueOffset();
            // The account ID of a well-formed fill does not start with the zero tag of other records.
            return termsLength <= record.getValueLength()
                    && Arrays.equals(
                            buffer,
                            termsOffset,
                            fill.endOffset(),
                            record.getBuffer(),
                            valueOffset,
                            valueOffset + termsLength)
                    && batch.isWellFormedFill(buffer, fill.keyOffset() - 1, fill.endOffset());
        }

        private CompletableFuture<Void> resolveCommand(int commandIndex, @Nullable Command command) {
            if (!(command instanceof Booking || command instanceof Group)) {
                return COMPLETED;
            }
            return findResult(command)
                    .thenAccept(found -> found.ifPresent(result -> handler.onRepeat(commandIndex, result)));
        }
    }

    private CompletableFuture<Optional<Result>> findResult(Command command) {
        List<? extends Booking> bookings = IdentityCheck.getBookings(command);
        List<CompletableFuture<Optional<HistoryRecord>>> lookups = new ArrayList<>();
        for (Booking booking : bookings) {
            lookups.add(findRecord(booking.id()));
        }
        for (Booking booking : bookings) {
            if (booking instanceof Amendment amendment) {
                // Loads the original into the cache, so that the leader's apply does not wait for the disk.
                lookups.add(findRecord(amendment.originalId()));
            }
        }
        return CompletableFuture.allOf(lookups.toArray(CompletableFuture<?>[]::new))
                .thenApply(unused -> {
                    List<Optional<HistoryEntry>> originals = new ArrayList<>();
                    for (int index = 0; index < bookings.size(); index++) {
                        originals.add(lookups.get(index).join().map(HistoryRecorder::decodeEntry));
                    }
                    return Optional.ofNullable(IdentityCheck.findResult(bookings, originals, catalogs.getClosure()));
                });
    }

    private CompletableFuture<Optional<HistoryRecord>> findRecord(FillId id) {
        byte[] key = id.toBytes();
        return history.findAsync(history.hashKey(key, 0, key.length), key, 0, key.length);
    }
}
