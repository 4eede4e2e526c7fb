package io.ruthven.history;

import io.ruthven.history.ReaderPool.FileKey;
import io.ruthven.history.Segment.FileType;
import io.ruthven.history.index.StoredRun;
import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.BlockReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The retained segments, of which the last is open, and reads from their files. Only the owner changes the list. */
final class SegmentFiles {
    private final DataDirectory directory;
    private final ReaderPool readerPool;
    private final Consumer<String> onCorruptFile;
    private final Map<FileType, Long> durablePositions = new ConcurrentHashMap<>();
    private volatile List<Segment> segments = List.of(new Segment(0, Segment.OPEN, 0, Segment.OPEN));

    private volatile Set<Long> coldEndPositions = Set.of();
    private volatile StoredSegments stored = position -> Optional.empty();

    SegmentFiles(DataDirectory directory, ReaderPool readerPool, Consumer<String> onCorruptFile) {
        this.directory = directory;
        this.readerPool = readerPool;
        this.onCorruptFile = onCorruptFile;
    }

    Segment getOpenSegment() {
        List<Segment> snapshot = segments;
        return snapshot.get(snapshot.size() - 1);
    }

    /** Replaces the open segment with {@code sealed} and a new open segment. */
    void addSegments(List<Segment> sealed, long openStartPosition, long openFirstBlock) {
        List<Segment> updated = new ArrayList<>(segments);
        updated.remove(updated.size() - 1);
        updated.addAll(sealed);
        updated.add(new Segment(openStartPosition, Segment.OPEN, openFirstBlock, Segment.OPEN));
        segments = updated;
    }

    void removeSegment(long endPosition) {
        List<Segment> updated = new ArrayList<>(segments);
        updated.removeIf(segment -> segment.endPosition() == endPosition);
        segments = updated;
    }

    void setStoredSegments(StoredSegments storedSegments) {
        stored = storedSegments;
    }

    long getClosedPosition() {
        return stored.getClosedPosition();
    }

    void setColdSegments(Set<Long> endPositions) {
        coldEndPositions = endPositions;
    }

    /** Records that the files of this type up to {@code position} have their final names. */
    void markDurable(FileType type, long position) {
        durablePositions.put(type, position);
    }

    /** Returns the segment that holds {@code position}, or the next retained one. May block. */
    Segment findByPosition(long position) {
        Segment recent = findFirst(segment -> segment.endPosition() >= position);
        return recent.startPosition() < position
                ? recent
                : stored.findSegment(position)
                        .filter(file -> file.position() < recent.endPosition())
                        .map(Segment::describeStoredFile)
                        .orElse(recent);
    }

    /** Reads blocks of a segment that is not, or no longer, in memory. Returns false unless it is a stored one. */
    boolean readStoredBlocks(Segment segment, long firstBlock, int blockCount, byte[] target) {
        Segment current = findStoredSegment(segment.startPosition());
        if (current == null) {
            return false;
        }
        FileKey file = new FileKey(segment.startPosition(), FileType.HISTORY);
        BlockReader pooled = readerPool.takeReader(file);
        try {
            return useReader(
                    file,
                    pooled != null ? pooled : openReader(current, FileType.HISTORY),
                    segment,
                    createRead(firstBlock, blockCount, target));
        } catch (CorruptFileException e) {
            if (pooled != null || findStoredSegment(segment.startPosition()) == null) {
                return readStoredBlocks(segment, firstBlock, blockCount, target);
            }
            onCorruptFile.accept(e.getFileName());
            throw e;
        }
    }

    private @Nullable Segment findStoredSegment(long startPosition) {
        return stored.findSegment(startPosition + 1)
                .filter(file -> file.startPosition() == startPosition)
                .map(Segment::describeStoredFile)
                .orElse(null);
    }

    /** Reads written blocks of one segment for a lookup. Returns false if that segment is cold or no longer retained. */
    boolean readBlocks(long firstBlock, int blockCount, byte[] target) {
        return readBlocks(firstBlock, blockCount, target, this::isHot);
    }

    /** Reads written blocks of one segment for a cursor. Returns false if that segment is no longer retained. */
    boolean readRetainedBlocks(long firstBlock, int blockCount, byte[] target) {
        return readBlocks(firstBlock, blockCount, target, segment -> true);
    }

    /** Does {@link StoredRun#findBlocks}. Returns no blocks if the run's segment is cold or no longer retained. */
    long[] findBlocks(StoredRun run, long hash, byte[] buffer) {
        return readFile(
                FileType.INDEX,
                run.getFirstBlock(),
                this::isHot,
                new long[0],
                (reader, segment) -> run.findBlocks(hash, reader, buffer));
    }

    private boolean isHot(Segment segment) {
        return !coldEndPositions.contains(segment.endPosition());
    }

    private boolean readBlocks(long firstBlock, int blockCount, byte[] target, Predicate<Segment> filter) {
        return readFile(FileType.HISTORY, firstBlock, filter, false, createRead(firstBlock, blockCount, target));
    }

    private static BiFunction<BlockReader, Segment, Boolean> createRead(
            long firstBlock, int blockCount, byte[] target) {
        return (reader, segment) -> {
            reader.readBlocks(firstBlock - segment.firstBlock(), blockCount, target, 0);
            return true;
        };
    }

    /** Applies {@code read} to a file of the segment that holds {@code block}, if it is retained and passes {@code filter}. */
    private <T> T readFile(
            FileType type,
            long block,
            Predicate<Segment> filter,
            T resultIfSkipped,
            BiFunction<BlockReader, Segment, T> read) {
        Segment segment = findByBlock(block);
        if (segment.firstBlock() > block || !filter.test(segment)) {
            return resultIfSkipped;
        }
        FileKey file = new FileKey(segment.startPosition(), type);
        BlockReader pooled = readerPool.takeReader(file);
        try {
            return useReader(file, pooled != null ? pooled : openReader(segment, type), segment, read);
        } catch (CorruptFileException e) {
            if (pooled != null || findByBlock(block).firstBlock() > block || !filter.test(segment)) {
                // A repair may have replaced the file of a pooled handle, or the segment was released meanwhile.
                return readFile(type, block, filter, resultIfSkipped, read);
            }
            onCorruptFile.accept(e.getFileName());
            throw e;
        }
    }

    /** Returns {@code reader} to the pool afterwards, or closes it if the read fails. */
    private <T> T useReader(
            FileKey file, BlockReader reader, Segment segment, BiFunction<BlockReader, Segment, T> read) {
        try {
            T result = read.apply(reader, segment);
            readerPool.returnReader(file, reader);
            return result;
        } catch (RuntimeException e) {
            reader.close();
            throw e;
        }
    }

    private BlockReader openReader(Segment segment, FileType type) {
        if (segment.endPosition() <= durablePositions.getOrDefault(type, 0L)) {
            return new BlockReader(directory, segment.getFileName(type));
        }
        try {
            return new BlockReader(directory, segment.getScratchName(type));
        } catch (CorruptFileException e) {
            // The writer may have renamed the file since the segment was looked up.
            Segment current = findByBlock(segment.firstBlock());
            if (current.endPosition() == Segment.OPEN || current.firstBlock() != segment.firstBlock()) {
                throw e;
            }
            return new BlockReader(directory, current.getFileName(type));
        }
    }

    Segment findByBlock(long block) {
        return findFirst(segment -> segment.endBlock() > block);
    }

    /** Bisects for the first segment that meets {@code condition}, which is monotonic and true for the open one. */
    private Segment findFirst(Predicate<Segment> condition) {
        List<Segment> snapshot = segments;
        int low = 0;
        int high = snapshot.size() - 1;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (condition.test(snapshot.get(middle))) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return snapshot.get(low);
    }
}
