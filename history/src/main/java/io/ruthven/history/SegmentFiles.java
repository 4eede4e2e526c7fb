package io.ruthven.history;

import io.ruthven.storage.file.CorruptFileException;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.sealed.BlockReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The retained segments, of which the last is open, and reads from their files. Only the owner changes the list. */
final class SegmentFiles {
    private final DataDirectory directory;
    private final Consumer<String> onCorruptFile;
    private volatile List<Segment> segments = List.of(new Segment(0, Segment.OPEN, 0, Segment.OPEN));
    private volatile long durablePosition;

    SegmentFiles(DataDirectory directory, Consumer<String> onCorruptFile) {
        this.directory = directory;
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

    /** Records that the segments up to {@code position} have their final file names. */
    void markDurable(long position) {
        durablePosition = position;
    }

    /** Returns the segment that holds {@code position}, or the next retained one. */
    Segment findByPosition(long position) {
        return findFirst(segment -> segment.endPosition() >= position);
    }

    /** Reads written blocks of one segment. Returns false if that segment is no longer retained. */
    boolean readBlocks(long firstBlock, int blockCount, byte[] target) {
        Segment segment = findByBlock(firstBlock);
        if (segment.firstBlock() > firstBlock) {
            return false;
        }
        // A handle per read costs a few percent of the read, and stays correct when a repair replaces the file.
        try (BlockReader reader = openReader(segment)) {
            reader.readBlocks(firstBlock - segment.firstBlock(), blockCount, target, 0);
            return true;
        } catch (CorruptFileException e) {
            if (findByBlock(firstBlock).firstBlock() > firstBlock) {
                return false;
            }
            onCorruptFile.accept(e.getFileName());
            throw e;
        }
    }

    private BlockReader openReader(Segment segment) {
        if (segment.endPosition() <= durablePosition) {
            return new BlockReader(directory, segment.getFileName());
        }
        try {
            return new BlockReader(directory, segment.getScratchName());
        } catch (CorruptFileException e) {
            // The writer may have renamed the file since the segment was looked up.
            Segment current = findByBlock(segment.firstBlock());
            if (current.endPosition() == Segment.OPEN || current.firstBlock() != segment.firstBlock()) {
                throw e;
            }
            return new BlockReader(directory, current.getFileName());
        }
    }

    private Segment findByBlock(long block) {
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
